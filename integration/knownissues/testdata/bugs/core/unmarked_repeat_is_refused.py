#!/usr/bin/env python3
"""A proxy repeats an accepted submission unchanged, while the stream is above its max_rate. The repeat must not be refused."""
from core_cluster import Cluster, echo, require, run_case, wait_until


def check_case() -> tuple[bool, str]:
    with Cluster([{"name": "ocr", "effect": "none"}], [{"name": "scans", "deadline": "60s", "max_rate": 0.2}]) as cluster:
        def submit_unmarked(key: str) -> dict:
            return cluster.send("POST", "/v1/streams/scans/requests?wait=accept", "x", {"Idempotency-Key": key})

        cluster.start_worker("worker", {"ocr": echo})
        require(wait_until(lambda: submit_unmarked("target").get("request_id"), 60), "the first attempt was not accepted")
        require(any(submit_unmarked(f"other-{index}").get("reason") == "rate_limited" for index in range(100)), "max_rate was not reached")
        repeats = [submit_unmarked("target")["status"] for _ in range(5)]
        status = cluster.wait_for_outcome("scans", "target", 60)["status"]
        require(status == "succeeded", f"the request has the status {status}")
        return "refused" in repeats, f"the request succeeded, and its repeats got {repeats}"


run_case(check_case)
