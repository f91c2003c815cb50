#!/usr/bin/env python3
"""A per-item handler starts no item in the second half of the timeout (stages.md, Timeouts).

At an at_most_once stage with a timeout of 12 s, a document's download takes 8 s and its call 5 s. --control leaves the store fast.
"""
import time
from log_cluster import IS_CONTROL, LogCluster, describe_answer, run_case, wait_until
from chain import serve_http
from mock_store import MockStore

PAYLOAD = bytes(300_000)


def handle_document(method: str, path: str, body: bytes) -> tuple[int, bytes, dict]:
    time.sleep(5 * (body == PAYLOAD))
    return 200, b"sent", {}


def check_request_ends_in_doubt() -> bool:
    store = MockStore()
    with LogCluster(f"""stages: [{{name: model, effect: at_most_once, timeout: 12s}}]
streams: [{{name: s, deadline: 5m, reserved_rate: 5}}]
{store.settings}""") as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_node("worker", "model0", "--stage", "model", "--handler-url", serve_http(handle_document), "--protocol", "document", "--send", "payload")
        cluster.wait_until_serving()
        store.transfer_seconds = 0 if IS_CONTROL else 8
        wait_until(lambda: cluster.call("POST", "document", PAYLOAD, "wait=accept")["http_status"] in (200, 202))
        wait_until(lambda: cluster.call("GET", "document")["http_status"] == 200)
        status = describe_answer(cluster.call("GET", "document"))
    print(f"expected succeeded, got {status}")
    return status != "succeeded"


run_case(check_request_ends_in_doubt)
