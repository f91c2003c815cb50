#!/usr/bin/env python3
"""A cell that was recovered by force must serve every key beside a cell that was prepared but never added (CELL2).

The prepared cell is in topology.json, and is down when cell 0 restarts. --control omits the recovery.
"""
from deployment import *

names = [f"log-0-{index}" for index in range(3)]
with Deployment([{"name": "model", "effect": "none"}], [{"name": "s", "deadline": "10s"}]) as cluster:
    cluster.wait_for_voters(0)
    cluster.start_new_cell()
    cluster.stop_processes(*[name for name in cluster.processes if name.startswith("log-")])
    if IS_CONTROL:
        for name in names:
            cluster.start_log_node(name)
    else:
        cluster.recover_cell(0, names[0])
    cluster.wait_for_leaders()
    time.sleep(6)  # a recovered cell waits 5 s for unlisted cells
    answers = [cluster.call_gateway("GET", f"/v1/streams/s/requests/key-{index}") for index in range(30)]
if not any(get_code(answer) == "not_found" for answer in answers):
    fail_setup("cell 0 answered no read")
blocked_count = sum("may have lost the addition" in answer["error"]["message"] for answer in answers)
print(f"keys that cell 0 does not serve: expected 0, got {blocked_count} of {len(answers)}")
sys.exit(blocked_count > 0)
