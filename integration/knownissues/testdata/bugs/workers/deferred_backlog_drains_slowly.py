#!/usr/bin/env python3
"""NCA1 (STG9, ACC13): after a service has answered 429 for 15 s, a backlog drains on a quarter of the slots, in batches of 1 or 2.

Eight slots, max_batch 16, 0.2 s per batch, and 3,000 background requests, which need about 6 s.
Trigger: the service defers every item for 0.1 s during 15 s. --not-started declines them instead. --control holds the stage for that time.
"""
import sys, threading, time
from typing import Any
from workers_cluster import IS_CONTROL, Cluster, require, run_case, wait_until

WARM_COUNT, BACKLOG_COUNT, OUTAGE_SECONDS, MAX_DRAIN_SECONDS = 200, 3000, 15, 20
ERROR = {"message": "overloaded", **({"not_started": True} if "--not-started" in sys.argv else {"retry_after_ms": 100})}


def check_backlog() -> tuple[bool, str]:
    outage, finished_keys, rejected_keys, batch_sizes = threading.Event(), set[str](), set[str](), list[int]()

    def handle_batch(items: list[dict[str, Any]]) -> list[dict[str, Any]]:
        if outage.is_set():
            rejected_keys.update(item["key"] for item in items)
            return [{"error": ERROR} for _ in items]
        time.sleep(0.2 + 0.002 * len(items))
        finished_keys.update(item["key"] for item in items)
        batch_sizes.append(len(items))
        return [{"output": item["payload"]} for item in items]

    with Cluster([{"name": "index", "effect": "none", "max_batch": 16}], [{"name": "import", "class": "background", "deadline": "3d"}]) as cluster:
        for name in "w0", "w1":
            cluster.start_worker(name, {"index": handle_batch}, "--slots", "4", "--shared-service")
        for index in range(WARM_COUNT):
            cluster.submit_until_accepted("import", f"warm-{index}", query="wait=accept")
        require(wait_until(lambda: len(finished_keys) == WARM_COUNT, 30), "the first requests did not finish")
        require(cluster.run_command("stage", "hold", "index").returncode == 0, "no hold")
        for index in range(BACKLOG_COUNT):
            cluster.submit_until_accepted("import", f"k-{index}", query="wait=accept")
        time.sleep(OUTAGE_SECONDS * IS_CONTROL)
        if not IS_CONTROL:
            outage.set()
        batch_sizes.clear()
        require(cluster.run_command("stage", "release", "index").returncode == 0, "no release")
        time.sleep(OUTAGE_SECONDS * (not IS_CONTROL))
        outage.clear()
        started_at = time.monotonic()
        wait_until(lambda: len(finished_keys) == WARM_COUNT + BACKLOG_COUNT, 180)
        seconds = time.monotonic() - started_at
    return seconds > MAX_DRAIN_SECONDS, (f"{len(finished_keys) - WARM_COUNT} of {BACKLOG_COUNT} requests finished {seconds:.1f} s after the outage, in {len(batch_sizes)} batches, "
                                         f"{sum(size <= 2 for size in batch_sizes)} of them of 1 or 2; the outage had rejected {len(rejected_keys)} documents")


run_case(check_backlog)
