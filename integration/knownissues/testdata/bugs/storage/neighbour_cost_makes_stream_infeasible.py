#!/usr/bin/env python3
"""Requests of 10 ms with a deadline of 500 ms are not deadline_infeasible after another stream has run documents of 1 s.

Stream s has run before those documents, and stream new has not. With --control the other stream's documents take 10 ms.
"""
import collections, concurrent.futures, time
from backlog import send_paced
from log_cluster import IS_CONTROL, LogCluster, count_answers, run_case

SETTINGS = """stages: [{name: model, effect: none, max_batch: 4}]
streams: [{name: s, deadline: 500ms, reserved_rate: 40}, {name: new, deadline: 500ms, reserved_rate: 40}, {name: bulk, deadline: 10m}]"""


def handle_batch(items: list[dict]) -> list[dict]:
    time.sleep(sum(1 if item["stream"] == "bulk" and not IS_CONTROL else 0.01 for item in items))
    return [{"output": ""} for _ in items]


def check_reserved_requests_are_refused() -> bool:
    with LogCluster(SETTINGS) as cluster, concurrent.futures.ThreadPoolExecutor(12) as pool:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(handle_batch, 12)
        cluster.wait_until_serving()
        print("before:", dict(collections.Counter(send_paced(cluster, "s", 30, 4))))
        print("bulk:", count_answers(pool.map(lambda index: cluster.call("POST", f"bulk{index}", b"x", stream="bulk"), range(240))))
        refused_count = 0
        for stream in ("new", "s"):
            answers = collections.Counter(send_paced(cluster, stream, 8, 5))
            print(f"stream {stream} on the idle cluster: {dict(answers)}")
            refused_count += answers["deadline_infeasible"]
        return refused_count > 0


run_case(check_reserved_requests_are_refused)
