#!/usr/bin/env python3
"""With fail_late, no stage may start after the deadline, also during a rolling upgrade (CAN6, LATE5, UPG2).

One follower runs 05b570c. Both followers are paused for 8 s under load, and then the leadership moves to that follower.
The first stage ends 3 s after the deadline. --control runs only VIREO.
"""
from deployment import *

OLD_VIREO = subprocess.check_output(["scripts/build-previous-release"], text=True).strip()
DEADLINE_SECONDS, is_released, is_done = 35, threading.Event(), threading.Event()
stages = [{"name": "first", "effect": "none", "timeout": "2m"}, {"name": "second", "effect": "idempotent"}]
streams = [{"name": "s", "deadline": f"{DEADLINE_SECONDS}s", "fail_late": True}, {"name": "load", "deadline": "10s", "route": ["second"]}]


def run_first_stage(items):
    if items[0]["key"] == "key":
        is_released.wait()
    return echo(items)


def send_load():
    while not is_done.is_set():
        cluster.post_request(query="wait=accept", stream="load")


def commit_request() -> None:
    wait_until(lambda: cluster.post_request(query="wait=accept", stream="load").get("request_id"))


with Deployment(stages, streams) as cluster:
    cluster.start_stage_worker("first", cluster.serve_batches(run_first_stage))
    cluster.start_stage_worker("second", cluster.serve_batches(echo))
    cluster.complete_request("warm")
    cluster.wait_for_voters(0)
    old_name, other_name = (member["name"] for member in cluster.list_members(0, False))
    cluster.stop_processes(old_name, stop_signal=signal.SIGTERM)
    cluster.binary = VIREO if IS_CONTROL else OLD_VIREO
    cluster.start_log_node(old_name)
    cluster.binary = VIREO
    cluster.wait_for_voters(0)
    wait_until(lambda: cluster.post_request(query="wait=accept", key="key").get("request_id"))
    due_at = time.monotonic() + DEADLINE_SECONDS
    for _ in range(8):
        threading.Thread(target=send_load, daemon=True).start()
    time.sleep(1)
    for name in (old_name, other_name):
        cluster.processes[name].send_signal(signal.SIGSTOP)
    time.sleep(8)
    cluster.processes[other_name].send_signal(signal.SIGCONT)
    commit_request()
    cluster.processes[old_name].send_signal(signal.SIGCONT)
    is_done.set()
    cluster.wait_for_voters(0)
    while (leader := cluster.list_members(0, True)[0]["name"]) != old_name:
        # The other follower misses an entry, so only old_name can win the election.
        follower = next(member["name"] for member in cluster.cells[0]["members"] if member["name"] not in (leader, old_name))
        cluster.stop_processes(follower)
        commit_request()
        cluster.stop_processes(leader)
        cluster.start_log_node(follower)
        commit_request()
        cluster.start_log_node(leader)
        cluster.wait_for_leaders()
    time.sleep(max(due_at + 3 - time.monotonic(), 0))
    is_released.set()
    answer = cluster.call_gateway("GET", "/v1/streams/s/requests/key?wait=outcome")
print(f"expected deadline_exceeded, got {get_code(answer)} with completed_late {answer.get('completed_late')}")
sys.exit(get_code(answer) == "succeeded")
