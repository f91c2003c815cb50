#!/usr/bin/env python3
"""An outcome that commits after its deadline, because the quorum was lost, must have completed_late (LATE5).

Both followers are paused just before the stage answers, for 4 s; the deadline is 2 s. --control lets the stage take the 4 s.
"""
from clock_cluster import *

OUTAGE_SECONDS = 4
SETTINGS = """stages: [{name: model, effect: none}]
streams: [{name: s, deadline: 2s, reserved_rate: 5}]"""


def check_quorum_loss() -> bool:
    pending_keys: set[str] = set()

    def handle_batch(items: list[dict]) -> list[dict]:
        if any(item["key"] in pending_keys for item in items):
            pending_keys.clear()
            time.sleep(OUTAGE_SECONDS if IS_CONTROL else 0.2)  # the accept commits meanwhile
            for name in set() if IS_CONTROL else set(cluster.addresses) - {cluster.find_leader()}:
                cluster.processes[name].send_signal(signal.SIGSTOP)
                threading.Timer(OUTAGE_SECONDS, cluster.processes[name].send_signal, [signal.SIGCONT]).start()
        return echo_items(items)

    with ClockCluster(SETTINGS) as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_node("dispatcher", "dispatcher", "--advertise", f"127.0.0.1:{log_cluster.find_port()}")
        cluster.start_workers(handle_batch)
        flags = []
        for key in ("key-0", "key-1", "key-2"):
            cluster.wait_until_serving()
            cluster.wait_until_healthy()
            pending_keys.add(key)
            wait_until(lambda: cluster.call("POST", key, b"x", "wait=accept")["http_status"] in (200, 202))
            accepted_at = time.monotonic()
            wait_until(lambda: cluster.call("GET", key)["http_status"] == 200)
            if time.monotonic() - accepted_at > OUTAGE_SECONDS - 1:
                flags.append(cluster.call("GET", key)["completed_late"])
    print(f"completed_late of the outcomes that committed after their deadline: {flags}")
    assert flags, "no commit was delayed"
    return not all(flags)


run_case(check_quorum_loss)
