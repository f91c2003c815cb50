#!/usr/bin/env python3
"""A dispatcher that stops on SIGTERM delivers the results of its at_most_once batches.

The log nodes are down while the batch ends, until the dispatcher exits, for at most 40 s (--short: 5 s). --control has no outage.
"""
import contextlib, subprocess, sys, threading, time
from log_cluster import IS_CONTROL, LogCluster, describe_answer, find_port, run_case, wait_until

SETTINGS = """stages: [{name: model, effect: at_most_once, timeout: 20s}]
streams: [{name: s, deadline: 10m, reserved_rate: 10}]"""


def check_result_is_dropped() -> bool:
    has_started, may_finish = threading.Event(), threading.Event()

    def handle_batch(items: list[dict]) -> list[dict]:
        if items[0]["key"] == "held":
            has_started.set()
            may_finish.wait()
        return [{"output": ""} for _ in items]

    with LogCluster(SETTINGS) as cluster:
        cluster.initialize()
        cluster.start_node("dispatcher", "dispatcher", "--advertise", f"127.0.0.1:{find_port()}")
        cluster.start_nodes()
        cluster.start_workers(handle_batch)
        wait_until(lambda: any(line.startswith("vireo_stage_dispatcher{") and 'dispatcher="dispatcher"' in line
                               for port in cluster.metrics_port_by_name.values() for line in cluster.read_metrics(port)))
        time.sleep(3)
        cluster.wait_until_serving()
        cluster.call("POST", "held", b"x", "wait=accept")
        assert has_started.wait(30)
        dispatcher = cluster.processes["dispatcher"]
        dispatcher.terminate()
        time.sleep(1)
        assert cluster.is_running("dispatcher"), "the dispatcher does not have the batch"
        for name in [] if IS_CONTROL else cluster.addresses:
            cluster.stop_node(name)
        may_finish.set()
        with contextlib.suppress(subprocess.TimeoutExpired):
            dispatcher.wait(5 if "--short" in sys.argv else 40)
        for name in [] if IS_CONTROL else cluster.addresses:
            cluster.start_log_node(name)
        wait_until(lambda: cluster.call("GET", "held").get("status") in ("succeeded", "failed"), 90)
        outcome = describe_answer(cluster.call("GET", "held"))
        print("expected succeeded, got", outcome)
        return outcome != "succeeded"


run_case(check_result_is_dropped)
