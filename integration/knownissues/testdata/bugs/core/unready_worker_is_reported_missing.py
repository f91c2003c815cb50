#!/usr/bin/env python3
"""A worker's handler becomes unavailable, and the worker then gets SIGTERM. A worker that was stopped must not be listed as missing.

--control leaves the handler ready.
"""
import signal

from core_cluster import IS_CONTROL, Cluster, echo, require, run_case, wait_until


def check_case() -> tuple[bool, str]:
    with Cluster([{"name": "ocr", "effect": "none"}], [{"name": "scans", "deadline": "60s"}]) as cluster:
        def get_state() -> str | None:
            return next((node.get("state") for node in cluster.get_status()["cells"][0]["nodes"] if node["name"] == "worker"), None)

        def handle_batch(items: list) -> list:
            return echo(items)

        cluster.start_worker("worker", {"ocr": handle_batch})
        cluster.submit_until_accepted("scans", "first")
        require(wait_until(lambda: get_state() == "STATE_PRESENT", 60), f"the worker has the state {get_state()}")
        handle_batch.is_ready = IS_CONTROL
        wait_until(lambda: get_state() == "STATE_MISSING", 30)
        running_state = get_state()
        require(cluster.processes["worker"].poll() is None, "the worker has exited")
        cluster.stop("worker", signal.SIGTERM)
        is_removed = wait_until(lambda: get_state() in (None, "STATE_DRAINED"), 10)
        return running_state == "STATE_MISSING" or not is_removed, f"the running worker was {running_state}, and the stopped one is {get_state()}"


run_case(check_case)
