#!/usr/bin/env python3
"""One stream's backlog, for which the handler returns retryable errors, does not delay a stream with a later deadline (HF5).

The stage is at_most_once, or with --repeatable has no effect. --control returns permanent errors.
"""
import collections, concurrent.futures, sys, threading, time
from backlog import send_paced
from log_cluster import IS_CONTROL, LogCluster, run_case

EFFECT = "none" if "--repeatable" in sys.argv else "at_most_once"
SETTINGS = f"""stages: [{{name: model, effect: {EFFECT}, max_batch: 8}}]
streams: [{{name: s, deadline: 20m, reserved_rate: 100}}, {{name: bulk, deadline: 10m}}]"""


def check_reserved_stream_is_delayed() -> bool:
    is_failing, failed_keys = threading.Event(), []

    def handle_batch(items: list[dict]) -> list[dict]:
        time.sleep(0.03 * len(items))
        if any(item["stream"] == "bulk" for item in items):
            is_failing.wait(0.5)
        failing = [item["key"] for item in items if item["stream"] == "bulk" and is_failing.is_set()]
        failed_keys.extend(failing)
        error = {"error": {"message": "the tenant's database is down", "retryable": not IS_CONTROL}}
        return [error if item["key"] in failing else {"output": ""} for item in items]

    with LogCluster(SETTINGS) as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(handle_batch, 6)
        cluster.wait_until_serving()
        print("before:", dict(collections.Counter(send_paced(cluster, "s", 80, 3))))
        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            answers = list(pool.map(lambda index: cluster.call("POST", f"bulk-{index}", b"x", "wait=accept", stream="bulk"), range(800)))
        is_failing.set()
        assert sum(answer["http_status"] == 202 for answer in answers) > 400, "fewer than 400 requests of the backlog were accepted"
        time.sleep(12)
        # The workers need 1.2 s for these requests, and send_paced has a timeout of 10 s.
        counts = collections.Counter(send_paced(cluster, "s", 80, 3))
        print(dict(counts), "after", len(failed_keys), "failed attempts of the backlog")
        return counts["on_time"] < 0.9 * counts.total()


run_case(check_reserved_stream_is_delayed)
