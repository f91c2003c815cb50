#!/usr/bin/env python3
"""A stage without workers refuses only the streams that use it.

One stream's payloads of 256 KiB wait at a stage whose worker has been killed. Another stream, without a reservation and on
another route, then sends such payloads. --control gives that stream a reservation.
"""
import threading, time
from log_cluster import IS_CONTROL, MAX_PAYLOAD_BYTES, LogCluster, count_answers, run_case

SETTINGS = f"""stages: [{{name: model, effect: none}}, {{name: scan, effect: none, timeout: 5m}}]
streams: [{{name: s, deadline: 10m, route: [model], reserved_rate: {10 * IS_CONTROL}}}, {{name: bulk, deadline: 10m, route: [scan]}}]"""


def check_stream_is_refused() -> bool:
    is_blocked = threading.Event()

    def scan_batch(items: list[dict]) -> list[dict]:
        time.sleep(300 * is_blocked.is_set())
        return [{"output": ""} for _ in items]

    with LogCluster(SETTINGS) as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(lambda items: [{"output": ""} for _ in items])
        cluster.start_workers(scan_batch, stage="scan")
        cluster.wait_until_serving()
        cluster.wait_until_serving("bulk")
        is_blocked.set()
        payload = bytes(MAX_PAYLOAD_BYTES)
        print("bulk:", count_answers(cluster.call("POST", str(index), payload, "wait=accept", "bulk") for index in range(200)))
        cluster.stop_node("scan0")
        time.sleep(5)
        counts = count_answers((time.sleep(0.25), cluster.call("POST", str(index), payload))[1] for index in range(20))
        print("the other stream: expected 20 succeeded, got", counts)
        return "overloaded" in counts


run_case(check_stream_is_refused)
