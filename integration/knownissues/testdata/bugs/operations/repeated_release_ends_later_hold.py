#!/usr/bin/env python3
"""NLT1 (GEN10): a release that has already taken effect is repeated, and ends a later hold that has succeeded.

While cell 1 has no leader, `vireo stage release` takes effect in cell 0 and waits. It is paused, and a restart of the gateway loses its answer.
Cell 1 returns, `vireo stage hold` succeeds, and the release resumes. --control omits the restart of the gateway.
"""
import signal

from deployment import IS_CONTROL, Deployment, count_codes, create_cell, fail_setup, finish, wait_until

cells = [create_cell(0, partition=0), create_cell(1, partition=1)]
with Deployment([{"name": "ocr", "effect": "none"}], [{"name": "scans", "deadline": "10s"}], cells=cells) as cluster:
    def read_hold() -> dict[str, object]:
        return cluster.call_gateway("GET", "/v1/stages/ocr/hold", headers={"Authorization": f"Bearer {cluster.admin_token}"})

    cluster.start_workers()
    cluster.wait_for_voters(1)
    cluster.check_command("stage", "hold", "ocr")
    cluster.stop_processes("log-1-0", "log-1-1", "log-1-2")
    release = cluster.start_process("release", "stage", "release", "ocr")
    wait_until(lambda: read_hold().get("held") is False)
    release.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        cluster.stop_processes("gateway")
        cluster.start_gateway()
    for member in cells[1]["members"]:
        cluster.start_log_node(member["name"])
    cluster.wait_for_leaders()
    wait_until(lambda: read_hold().get("is_partial", False) is False)
    cluster.check_command("stage", "hold", "ocr")
    release.send_signal(signal.SIGCONT)
    status, output = release.wait(), cluster.read_process_log("release").strip()
    if "deadline exceeded" in output:
        fail_setup(f"the release timed out: {output}")
    state, keys = read_hold(), [f"key-{index}" for index in range(10)]
    for key in keys:
        cluster.post_request("scans", key)
    codes = count_codes(cluster.wait_for_outcomes("scans", keys, 2).values())
    finish(state["held"] is False, f"the release had exit status {status} ({output}), held is {state['held']}, and later requests are {codes}")
