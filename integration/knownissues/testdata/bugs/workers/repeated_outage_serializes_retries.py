#!/usr/bin/env python3
"""NCA3 (ACC11, STG5): after a shared service has dropped its connections twice, the lost requests run one at a time beside idle slots.

Four workers of eight slots, documents of 2 s, 10 requests/s, a deadline of 20 s. No document is bad.
Trigger: the service closes all open calls twice, 1.5 s apart. --control does so once.
"""
import time
from typing import Any
from workers_cluster import IS_CONTROL, Cluster, Load, run_case


def check_requests() -> tuple[bool, str]:
    reset_times = list[float]()

    def handle_batch(items: list[dict[str, Any]]) -> list[dict[str, Any]]:
        started_at = time.monotonic()
        while time.monotonic() < started_at + 2:
            time.sleep(0.02)
            if reset_times and reset_times[-1] > started_at:
                raise ConnectionAbortedError
        return [{"output": item["payload"]} for item in items]

    with Cluster([{"name": "ocr", "effect": "none", "max_batch": 1}], [{"name": "s", "deadline": "20s"}]) as cluster:
        for index in range(4):
            cluster.start_worker(f"w{index}", {"ocr": handle_batch}, "--slots", "8", "--shared-service")
        cluster.submit_until_accepted("s", "first")
        Load(cluster, "s", 8, 8).wait_for_answers()
        load = Load(cluster, "s", 10, 20)
        time.sleep(6)
        for _ in range(1 if IS_CONTROL else 2):
            reset_times.append(time.monotonic())
            time.sleep(1.5)
        load.wait_for_answers()
    return load.count_answers()["late"] > 4, load.describe_answers()


run_case(check_requests)
