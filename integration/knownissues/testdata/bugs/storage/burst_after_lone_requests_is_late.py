#!/usr/bin/env python3
"""Admission refuses the part of a burst that would end late. Every document takes 0.4 s of a deadline of 3 s.

The model has only seen lone requests. --control warms it with small bursts.
"""
import concurrent.futures, time
from backlog import send_paced
from log_cluster import IS_CONTROL, LogCluster, count_answers, run_case

SETTINGS = """stages: [{name: model, effect: none}]
streams: [{name: s, deadline: 2s}, {name: bulk, deadline: 3s}]"""


def check_burst_fails() -> bool:
    batch_sizes = []

    def handle_batch(items: list[dict]) -> list[dict]:
        batch_sizes.append(len(items))
        time.sleep(0.4 * len(items))
        return [{"output": ""} for _ in items]

    with LogCluster(SETTINGS) as cluster, concurrent.futures.ThreadPoolExecutor(150) as pool:
        def send_burst(prefix: str, request_count: int) -> list[dict]:
            batch_sizes.clear()
            return list(pool.map(lambda index: cluster.call("POST", f"{prefix}-{index}", b"x", stream="bulk"), range(request_count)))

        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(handle_batch, 8)
        cluster.wait_until_serving("bulk")
        time.sleep(2)
        if IS_CONTROL:
            for index in range(8):
                send_burst(f"warm{index}", 24)
        else:
            send_paced(cluster, "bulk", 10, 12)
        answers = send_burst("burst", 150)
        late_count = sum(answer.get("completed_late", False) for answer in answers)
        print(f"{count_answers(answers)}; {late_count} completed late; the largest batch had {max(batch_sizes)} items")
        return late_count > 0


run_case(check_burst_fails)
