#!/usr/bin/env python3
"""Items that fail at once leave the cost model unchanged. Every other item takes 0.1 s, and the deadline is 2 s.

After a period of permanent errors, a burst has 7.5 s of work for each worker. --control omits that period.
"""
import concurrent.futures, threading, time
from backlog import send_paced
from log_cluster import IS_CONTROL, LogCluster, count_answers, run_case

SETTINGS = """stages: [{name: model, effect: none}]
streams: [{name: s, deadline: 2s}]"""


def check_burst_is_late() -> bool:
    is_broken = threading.Event()

    def handle_batch(items: list[dict]) -> list[dict]:
        if is_broken.is_set():
            return [{"error": {"message": "bad deploy"}} for _ in items]
        time.sleep(0.1 * len(items))
        return [{"output": ""} for _ in items]

    with LogCluster(SETTINGS) as cluster, concurrent.futures.ThreadPoolExecutor(150) as pool:
        def send_burst(prefix: str, request_count: int) -> list[dict]:
            return list(pool.map(lambda index: cluster.call("POST", f"{prefix}-{index}", b"x", stream="s"), range(request_count)))

        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(handle_batch, 2)
        cluster.wait_until_serving("s")
        for index in range(10):
            send_burst(f"warm{index}", 12)
        if not IS_CONTROL:
            is_broken.set()
            send_paced(cluster, "s", 60, 8)
            is_broken.clear()
        answers = send_burst("burst", 150)
        late_count = sum(answer.get("completed_late", False) for answer in answers)
        print(f"{count_answers(answers)}; {late_count} completed late")
        return late_count > 60


run_case(check_burst_is_late)
