#!/usr/bin/env python3
"""Stopping only the log nodes that "vireo status --safe-to-stop" has approved must leave a quorum (REP7).

Two operators each check one node of three, and then each stops theirs. --control stops the first before the second check.
"""
from deployment import *

with Deployment([{"name": "model", "effect": "none"}], [{"name": "s", "deadline": "10s"}]) as cluster:
    cluster.wait_for_voters(0)
    wait_until(lambda: cluster.run_command("status", "--safe-to-stop", "log-0-1")[0] == 0)
    if IS_CONTROL:
        cluster.processes["log-0-1"].terminate()
    for _ in range(5):  # a busy machine can fail a check for another reason
        status, output = cluster.run_command("status", "--safe-to-stop", "log-0-2")
        if status == 0:
            break
    print(output)
    cluster.stop_processes("log-0-1", *(["log-0-2"] if status == 0 else []), stop_signal=signal.SIGTERM)
    time.sleep(3)
    code = cluster.read_with_token(cluster.token)
print(f"a read of an absent key: expected not_found, got {code}")
sys.exit(status == 0 and code != "not_found")
