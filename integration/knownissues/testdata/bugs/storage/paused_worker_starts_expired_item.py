#!/usr/bin/env python3
"""With fail_late, a request whose deadline has passed starts no stage (configuration.md, streams).

A batch waits in the socket of a paused worker until the deadline has passed. --control omits the pause.
"""
import signal, time
from log_cluster import IS_CONTROL, LogCluster, describe_answer, run_case, wait_until

DEADLINE_SECONDS, ROUND_COUNT = 2, 5
SETTINGS = f"""stages: [{{name: model, effect: at_most_once}}]
streams: [{{name: s, deadline: {DEADLINE_SECONDS}s, fail_late: true, reserved_rate: 10}}]"""


def check_stage_starts_late() -> bool:
    called_at = dict[str, float]()

    def handle_batch(items: list[dict]) -> list[dict]:
        called_at.update((item["key"], time.monotonic()) for item in items)
        return [{"output": ""} for _ in items]

    with LogCluster(SETTINGS) as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(handle_batch)
        for key in map(str, range(ROUND_COUNT)):  # the dispatcher may notice the pause before it sends the batch
            cluster.wait_until_serving()
            cluster.processes["model0"].send_signal(signal.SIGCONT if IS_CONTROL else signal.SIGSTOP)
            wait_until(lambda: cluster.call("POST", key, b"x", "wait=accept")["http_status"] in (200, 202))
            due_at = time.monotonic() + DEADLINE_SECONDS
            time.sleep(DEADLINE_SECONDS + 1)
            cluster.processes["model0"].send_signal(signal.SIGCONT)
            status = describe_answer(cluster.call("GET", key, query="wait=outcome"))
            if called_at.get(key, 0) > due_at:
                print(f"expected no call after the deadline, got one {called_at[key] - due_at:.1f} s after it; outcome: {status}")
                return True
    return False


run_case(check_stage_starts_late)
