#!/usr/bin/env python3
"""While one partition has no leader, no token can be revoked and no stage held, although the other partition serves (PAR1, SEC4, GEN10).

Two of the three members of cell 1 are killed. --control kills one.
"""
from deployment import *

cells = [create_cell(0, partition=0), create_cell(1, partition=1)]
with Deployment([{"name": "ocr", "effect": "none"}], [{"name": "scans", "deadline": "10s"}], cells=cells) as cluster:
    cluster.start_workers(2)
    cluster.token = cluster.check_command("token", "create", "leaked", "--stream", "scans")
    for index in range(10):
        cluster.submit("scans", f"before-{index}", query="wait=outcome")
    cluster.wait_for_voters(1)
    cluster.stop_processes(*["log-1-0", "log-1-1"][:1 if IS_CONTROL else 2])
    time.sleep(2)
    commands = ["token revoke leaked", "stage hold ocr"]
    for command, (status, output) in zip(commands, map_concurrently(lambda command: cluster.run_command(*command.split()), commands)):
        print(f"vireo {command}: exit status {status}: {output}")
    codes = count_codes([cluster.post_request("scans", f"after-{index}", query="wait=outcome") for index in range(20)])
    finish("succeeded" in codes, f"after the revocation and the hold, that token's submissions got {codes}")
