#!/usr/bin/env python3
"""NCA5 (ACC12, KN12): one batch that was running when an outage began makes the outage use up the attempts of the overdue requests.

A service without a readiness check declines new items for 30 s, as during a graceful restart. Ten healthy requests with a deadline of 2 s wait.
Trigger: a document of another stream, which started before the outage, finishes 3 s into it. --control has no such document.
"""
import collections, threading, time
from typing import Any
from workers_cluster import IS_CONTROL, Cluster, classify_answer, echo, run_case


def check_requests() -> tuple[bool, str]:
    outage, keys = threading.Event(), [f"k-{index}" for index in range(10)]

    def handle_batch(items: list[dict[str, Any]]) -> list[dict[str, Any]]:
        if outage.is_set():
            return [{"error": {"message": "restarting", "not_started": True}} for _ in items]
        return echo(items, 3.5 if items[0]["key"] == "long" else 0.005)

    with Cluster([{"name": "ocr", "effect": "none", "max_batch": 1}], [{"name": "s", "deadline": "2s"}, {"name": "other", "deadline": "60s"}]) as cluster:
        cluster.start_worker("w0", {"ocr": handle_batch}, "--slots", "4", "--shared-service")
        for index in range(20):
            cluster.submit_until_accepted("s", f"warm-{index}")
        if not IS_CONTROL:
            cluster.submit_until_accepted("other", "long", query="wait=accept")
        time.sleep(0.5)
        outage.set()
        for key in keys:
            cluster.submit_until_accepted("s", key, query="wait=accept")
        time.sleep(30)
        outage.clear()
        counts = collections.Counter(classify_answer(cluster.wait_for_outcome("s", key, 20)) for key in keys)
    return counts["late"] < len(keys), f"10 healthy requests: {dict(counts)}"


run_case(check_requests)
