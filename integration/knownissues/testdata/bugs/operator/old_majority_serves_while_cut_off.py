#!/usr/bin/env python3
"""After "vireo recover", two old members that cannot reach the recovered node must accept no request."""
from deployment import *

survivor, others = "log-0-0", ["log-0-1", "log-0-2"]
with Deployment([{"name": "model", "effect": "none"}], [{"name": "s", "deadline": "5s"}]) as cluster:
    handler_url = cluster.serve_batches(echo)
    cluster.start_stage_worker("model", handler_url)
    cluster.complete_request("first")
    cluster.wait_for_voters(0)
    cluster.stop_processes(survivor, *others)
    cluster.check_command("recover", "--data-dir", str(cluster.get_data_directory(survivor)), "--accept-data-loss")
    cluster.start_log_node(survivor)
    cluster.complete_request("after-recovery")
    read_code = lambda key: get_code(cluster.call_gateway("GET", f"/v1/streams/s/requests/{key}"))

    cluster.stop_processes(survivor, "gateway")
    for name in others:
        cluster.start_log_node(name)
    cluster.start_gateway()
    time.sleep(10)
    stale_code = read_code("after-recovery")
print(f"a succeeded key: expected no not_found, got {stale_code}")
sys.exit(stale_code == "not_found")
