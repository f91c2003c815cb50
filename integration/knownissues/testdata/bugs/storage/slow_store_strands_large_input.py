#!/usr/bin/env python3
"""A request whose download pauses for under 10 s gets an outcome (uploads.md, Failures).

A stage with a timeout of 2 s needs the previous stage's large output, whose first byte takes 2 s. --control omits that latency.
"""
import base64, time
from log_cluster import IS_CONTROL, LogCluster, describe_answer, run_case, wait_until
from mock_store import MockStore

MAX_RUN_COUNT = 9


def check_request_has_no_outcome() -> bool:
    store, keys = MockStore(), list[str]()

    def decode_batch(items: list[dict]) -> list[dict]:
        keys.extend(item["key"] for item in items)
        return [{"output": base64.b64encode(bytes(300_000)).decode()} for _ in items]

    with LogCluster(f"""stages: [{{name: decode, effect: none}}, {{name: model, effect: none, timeout: 2s}}]
streams: [{{name: s, deadline: 10m, reserved_rate: 5}}]
{store.settings}""") as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(decode_batch, stage="decode")
        cluster.start_workers(lambda items: [{"output": ""} for _ in items])
        cluster.wait_until_serving()
        store.latency_seconds = 0 if IS_CONTROL else 2
        wait_until(lambda: cluster.call("POST", "document", b"x", "wait=accept")["http_status"] in (200, 202))
        ends_at = time.monotonic() + 20
        wait_until(lambda: cluster.call("GET", "document")["http_status"] == 200 or keys.count("document") >= MAX_RUN_COUNT and time.monotonic() > ends_at, 180)
        status = describe_answer(cluster.call("GET", "document"))
    print(f"after {keys.count('document')} runs of the first stage: expected succeeded, got {status}")
    return status != "succeeded"


run_case(check_request_has_no_outcome)
