#!/usr/bin/env python3
"""The stage of a running backlog is held. The status, which the dashboard shows, must then report no rate and no finish."""
import time

from core_cluster import Cluster, echo, require, run_case, wait_until

REQUEST_COUNT, IDLE_SECONDS = 100, 3


def check_case() -> tuple[bool, str]:
    with Cluster([{"name": "ocr", "effect": "none", "max_batch": 1}], [{"name": "scans", "class": "background", "deadline": "1h"}]) as cluster:
        def get_backlog() -> dict:
            return cluster.get_status()["cells"][0]["streams"][0]["backlog"]

        for index in range(REQUEST_COUNT):
            cluster.submit_until_accepted("scans", f"k{index}", query="wait=accept")
        cluster.start_worker("worker", {"ocr": lambda items: echo(items, 0.5)})
        require(wait_until(lambda: int(get_backlog()["count"]) <= REQUEST_COUNT - 5, 60), "the backlog did not start")
        require(cluster.run_command("stage", "hold", "ocr").returncode == 0, "the hold failed")
        time.sleep(IDLE_SECONDS)
        first = get_backlog()
        time.sleep(IDLE_SECONDS)
        last = get_backlog()
        require(first["count"] == last["count"], f"the held backlog changed from {first} to {last}")
        return int(last.get("estimated_remaining_us", 0)) > 0, f"{2 * IDLE_SECONDS} s into the hold, the backlog is {last}"


run_case(check_case)
