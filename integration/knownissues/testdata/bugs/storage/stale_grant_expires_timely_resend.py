#!/usr/bin/env python3
"""A resend gets resend_expired only once elapsed_ms has reached half of the retention (api.md, Resends).

The gateway pauses for longer than the retention of 4 s with an unread grant, and new resends arrive just before it continues.
The leader pauses for 0.1 s around both moments, as if its link were slow. --control pauses the gateway for 1 s.
"""
import concurrent.futures, signal, time, uuid
from log_cluster import IS_CONTROL, LogCluster, count_answers, run_case

SETTINGS = """stages: [{name: model, effect: none}]
streams: [{name: s, deadline: 10s, reserved_rate: 100, retention: 4s}]"""


def check_resend_expires_early() -> bool:
    with LogCluster(SETTINGS) as cluster, concurrent.futures.ThreadPoolExecutor(10) as pool:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(lambda items: [{"output": ""} for _ in items])

        def signal_gateway(signal_number: int) -> None:
            leader.send_signal(signal.SIGSTOP)
            time.sleep(0.05)
            cluster.processes["gateway"].send_signal(signal_number)
            time.sleep(0.05)
            leader.send_signal(signal.SIGCONT)

        for _ in range(6):
            cluster.wait_until_serving()
            leader = cluster.processes[cluster.find_leader()]
            signal_gateway(signal.SIGSTOP)
            time.sleep(1 if IS_CONTROL else 4.5)
            started_at = time.monotonic()
            calls = [pool.submit(cluster.call, "POST", uuid.uuid4().hex, b"x", "elapsed_ms=1") for _ in range(10)]
            signal_gateway(signal.SIGCONT)
            counts = count_answers(call.result() for call in calls)
            print(f"after {(elapsed_seconds := time.monotonic() - started_at):.2f} s: expected no resend_expired, got {counts}")
            if "resend_expired" in counts and elapsed_seconds < 2:
                return True
    return False


run_case(check_resend_expires_early)
