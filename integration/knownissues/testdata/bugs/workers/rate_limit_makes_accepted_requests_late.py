#!/usr/bin/env python3
"""NCA7 (STG9, ACC10): while a service's rate limit is below a stream's rate, many accepted requests end late or fail instead of being refused.

Eight slots, documents of 30 ms, 35 requests/s, a deadline of 500 ms.
Trigger: the service defers the calls beyond 25/s for 0.1 s. --control has a limit of 1,000/s.
"""
import threading, time
from typing import Any
from workers_cluster import IS_CONTROL, Cluster, Load, echo, run_case

CALL_RATE, MAX_TOKENS, MAX_MISSED_COUNT = 1000 if IS_CONTROL else 25, 5, 40


def check_requests() -> tuple[bool, str]:
    lock, token_count, refilled_at = threading.Lock(), float(MAX_TOKENS), time.monotonic()

    def handle_batch(items: list[dict[str, Any]]) -> list[dict[str, Any]]:
        nonlocal token_count, refilled_at
        with lock:
            now = time.monotonic()
            token_count, refilled_at = min(MAX_TOKENS, token_count + (now - refilled_at) * CALL_RATE), now
            if token_count < 1:
                return [{"error": {"message": "rate limited", "retry_after_ms": 100}} for _ in items]
            token_count -= 1
        return echo(items, 0.03)

    with Cluster([{"name": "ocr", "effect": "none", "max_batch": 1}], [{"name": "s", "deadline": "500ms"}]) as cluster:
        for name in "w0", "w1":
            cluster.start_worker(name, {"ocr": handle_batch}, "--slots", "4", "--shared-service")
        cluster.submit_until_accepted("s", "first")
        Load(cluster, "s", 20, 4).wait_for_answers()
        load = Load(cluster, "s", 35, 12, is_random=True).wait_for_answers()
    counts = load.count_answers()
    return counts["late"] + counts["attempts_exhausted"] > MAX_MISSED_COUNT, load.describe_answers()


run_case(check_requests)
