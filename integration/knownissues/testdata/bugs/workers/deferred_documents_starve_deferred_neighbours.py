#!/usr/bin/env python3
"""NCA2 (ACC4, ACC12): documents that are always deferred starve every later background request of their stream that is deferred once.

Two workers, a deadline of 3 days. The service defers each of 20 documents once, for 10 ms.
Trigger: 16 earlier documents are always deferred for 5 s. --control fails those instead. --batch has a max_batch of 16 instead of 1.
"""
import collections, sys, time
from typing import Any
from workers_cluster import IS_CONTROL, Cluster, run_case, wait_until

GOOD_KEYS = [f"good-{index}" for index in range(20)]


def check_requests() -> tuple[bool, str]:
    call_counts = collections.Counter[str]()

    def handle_item(item: dict[str, Any]) -> dict[str, Any]:
        key = item["key"]
        call_counts[key] += 1
        if key.startswith("bad"):
            return {"error": {"message": "this tenant is over its quota", **({} if IS_CONTROL else {"retry_after_ms": 5000})}}
        if key in GOOD_KEYS and call_counts[key] == 1:
            return {"error": {"message": "busy", "retry_after_ms": 10}}
        return {"output": item["payload"]}

    stage = {"name": "index", "effect": "none", "max_batch": 16 if "--batch" in sys.argv else 1}
    with Cluster([stage], [{"name": "import", "class": "background", "deadline": "3d"}]) as cluster:
        for name in "w0", "w1":
            cluster.start_worker(name, {"index": lambda items: [handle_item(item) for item in items]})
        for keys, pause_seconds in ([f"warm-{index}" for index in range(50)], 2), ([f"bad-{index}" for index in range(16)], 50), (GOOD_KEYS, 0):
            for key in keys:
                cluster.submit_until_accepted("import", key, query="wait=accept")
            time.sleep(pause_seconds)
        wait_until(lambda: all(call_counts[key] > 1 for key in GOOD_KEYS), 90)
        time.sleep(1)
        unfinished = [answer for key in GOOD_KEYS if (answer := cluster.get("import", key))["status"] == "accepted"]
    detail = unfinished[0]["progress"]["detail"] if unfinished else ""
    return bool(unfinished), f"{len(unfinished)} of 20 documents have no outcome, after {sum(call_counts[key] for key in GOOD_KEYS)} calls in all; {detail}"


run_case(check_requests)
