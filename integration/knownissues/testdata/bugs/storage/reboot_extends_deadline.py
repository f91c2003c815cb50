#!/usr/bin/env python3
"""With fail_late, no stage may start after the deadline has passed in an outage of the whole cell (CAN6).

The deadline is 15 s. All log nodes are down for 16 s, and then see a new boot ID. --control keeps the boot ID.
"""
from clock_cluster import *

DEADLINE_SECONDS, OUTAGE_SECONDS = 15, 16
SETTINGS = f"""stages: [{{name: first, effect: none, timeout: 2m}}, {{name: second, effect: none}}]
streams: [{{name: s, deadline: {DEADLINE_SECONDS}s, reserved_rate: 5, fail_late: true}}]"""


def check_reboot() -> bool:
    is_released = threading.Event()

    def run_first_stage(items: list[dict]) -> list[dict]:
        if any(item["key"] == "key" for item in items):
            is_released.wait()
        return echo_items(items)

    with ClockCluster(SETTINGS) as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(run_first_stage, stage="first")
        cluster.start_workers(echo_items, stage="second")
        cluster.wait_until_serving()
        cluster.wait_until_healthy()
        started_at = time.monotonic()
        wait_until(lambda: cluster.call("POST", "key", b"x", "wait=accept")["http_status"] == 202)
        for name in cluster.addresses:
            cluster.stop_node(name)
        time.sleep(OUTAGE_SECONDS)
        is_released.set()
        for name in cluster.addresses:
            if not IS_CONTROL:
                cluster.reboot_machine(name)
            cluster.start_log_node(name)
        wait_until(lambda: cluster.call("GET", "key")["http_status"] == 200)
        code = describe_answer(cluster.call("GET", "key"))
        uptime_seconds = time.monotonic() - started_at - OUTAGE_SECONDS
    print(f"expected deadline_exceeded, got {code}")
    assert code == "succeeded" or code == "deadline_exceeded" and uptime_seconds < DEADLINE_SECONDS
    return code == "succeeded"


run_case(check_reboot)
