#!/usr/bin/env python3
"""NFN1: a delayed release ends a later hold that succeeded, because two cells assign the same hold_version.

A hold times out while cell 1 is down. Cell 1 returns. A release reads hold_version, and its DELETE is delayed.
`vireo stage hold` starts while cell 0 has no leader, and succeeds. --control omits the outage of cell 0.
"""
from deployment import *

cells = [create_cell(0, partition=0), create_cell(1, partition=1)]
with Deployment([{"name": "ocr", "effect": "none"}], [{"name": "scans", "deadline": "10s"}], cells=cells) as cluster:
    def call_hold(method, query=""):
        answer = cluster.call_gateway(method, "/v1/stages/ocr/hold" + query, headers={"Authorization": f"Bearer {cluster.admin_token}"})
        print(method, query, answer, flush=True)
        return answer
    cluster.start_workers()
    cluster.wait_for_voters(1)
    cluster.stop_processes("log-1-0", "log-1-1")
    time.sleep(2)
    call_hold("PUT", "?hold_version=0")
    for name in ("log-1-0", "log-1-1"):
        cluster.start_log_node(name)
    cluster.wait_for_leaders()
    cluster.wait_for_voters(0)
    version = call_hold("GET")["hold_version"]
    members = [] if IS_CONTROL else [cluster.processes[name] for name in ("log-0-0", "log-0-1")]
    for process in members:
        process.send_signal(signal.SIGSTOP)
    time.sleep(2)
    command = cluster.start_process("command", "stage", "hold", "ocr")
    time.sleep(4)
    for process in members:
        process.send_signal(signal.SIGCONT)
    if command.wait():
        fail_setup(cluster.read_process_log("command"))
    call_hold("GET")
    call_hold("DELETE", f"?hold_version={version}")
    is_held, keys = call_hold("GET")["held"], [f"key-{index}" for index in range(10)]
    for key in keys:
        cluster.post_request("scans", key)
    finish(not is_held, f"the hold had exit status 0, held is {is_held}, later requests are {count_codes(cluster.wait_for_outcomes('scans', keys, 2).values())}")
