#!/usr/bin/env python3
"""NLS3 (STG9, ACC10): with a deadline under 2 s, documents that are always deferred make those that are deferred once late.

Four idle workers, documents of 10 ms, a deadline of 1.9 s. Five documents per second are deferred once, for 20 ms.
Trigger: four documents per second are always deferred for 200 ms. --control leaves them out.
"""
import time
from typing import Any
from workers_cluster import IS_CONTROL, Cluster, Load, decode, run_case

LOAD_SECONDS, MAX_MISSED_COUNT = 15, 5


def check_requests() -> tuple[bool, str]:
    seen_keys = set[str]()

    def handle_batch(items: list[dict[str, Any]]) -> list[dict[str, Any]]:
        time.sleep(0.01)
        item, = items
        kind, is_first_call = decode(item["payload"]), item["key"] not in seen_keys
        seen_keys.add(item["key"])
        if kind == "always" or kind == "once" and is_first_call:
            return [{"error": {"message": "locked", "retry_after_ms": 200 if kind == "always" else 20}}]
        return [{"output": item["payload"]}]

    with Cluster([{"name": "ocr", "effect": "none", "max_batch": 1}], [{"name": "s", "deadline": "1900ms"}]) as cluster:
        for index in range(4):
            cluster.start_worker(f"w{index}", {"ocr": handle_batch})
        cluster.submit_until_accepted("s", "first")
        Load(cluster, "s", 20, 3).wait_for_answers()
        loads = [Load(cluster, "s", rate, LOAD_SECONDS, kind) for rate, kind in ((5, "once"), (20, "never"), (0 if IS_CONTROL else 4, "always"))]
        for load in loads:
            load.wait_for_answers()
    counts = loads[0].count_answers()
    return counts["late"] + counts["attempts_exhausted"] > MAX_MISSED_COUNT, f"deferred once: {loads[0].describe_answers()}; never: {loads[1].describe_answers()}"


run_case(check_requests)
