#!/usr/bin/env python3
"""A reserved stream is served by the worker that the scheduler keeps idle for it while large documents run.

Four workers get five documents of 20 s each. The reserved stream is silent for 4 s, and then sends again.
--control has three documents, so none waits; --steady has no silence.
"""
import collections, concurrent.futures, sys, time
from backlog import send_paced
from log_cluster import IS_CONTROL, LogCluster, count_answers, run_case

SETTINGS = """stages: [{name: model, effect: none, max_batch: 4, timeout: 2m}]
streams: [{name: s, deadline: 1s, reserved_rate: 20}, {name: bulk, deadline: 10m}]"""
BYTES_PER_SECOND = 1_000_000


def check_reserved_requests_are_refused() -> bool:
    running_keys = set()

    def handle_batch(items: list[dict]) -> list[dict]:
        keys = {item["key"] for item in items if item["key"].startswith("large")}
        running_keys.update(keys)
        time.sleep(sum(item["size_bytes"] for item in items) / BYTES_PER_SECOND)
        running_keys.difference_update(keys)
        return [{"output": ""} for _ in items]

    with LogCluster(SETTINGS) as cluster, concurrent.futures.ThreadPoolExecutor(3) as pool:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(handle_batch, 4)
        cluster.wait_until_serving()
        sizes = [10_000, 30_000, 100_000, 20_000, 300_000] * 40
        print("usual documents:", count_answers(pool.map(
            lambda index: cluster.call("POST", f"usual{index}", b"x", f"size_bytes={sizes[index]}", "bulk"), range(len(sizes)))))
        print("before:", dict(collections.Counter(send_paced(cluster, "s", 10, 4, query="size_bytes=10000"))))
        print("large documents:", count_answers(
            cluster.call("POST", f"large{index}", b"x", f"size_bytes={20 * BYTES_PER_SECOND}&wait=accept", "bulk") for index in range(3 if IS_CONTROL else 5)))
        time.sleep(0 if "--steady" in sys.argv else 4)
        answers = collections.Counter(send_paced(cluster, "s", 10, 10, query="size_bytes=10000"))
        print(f"with {len(running_keys)} of 4 workers busy: {dict(answers)}")
        return len(running_keys) == 3 and answers["overloaded"] > answers.total() / 2


run_case(check_reserved_requests_are_refused)
