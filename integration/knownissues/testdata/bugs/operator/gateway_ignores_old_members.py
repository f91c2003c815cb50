#!/usr/bin/env python3
"""After a return from a discarded recovery to the old members, a running gateway must serve again (replication.md, API8).

--control discards the recovered node without starting it.
"""
from deployment import *

recovered_name = "log-0-0"
with Deployment([{"name": "model", "effect": "none"}], [{"name": "s", "deadline": "10s"}]) as cluster:
    cluster.start_stage_worker("model", cluster.serve_batches(echo))
    cluster.complete_request("first")
    cluster.wait_for_voters(0)
    names = [member["name"] for member in cluster.cells[0]["members"]]
    cluster.stop_processes(*names)
    cluster.check_command("recover", "--data-dir", str(cluster.get_data_directory(recovered_name)), "--accept-data-loss")
    if not IS_CONTROL:
        cluster.start_log_node(recovered_name)
        cluster.wait_for_leaders()
        cluster.stop_processes(recovered_name)
    shutil.rmtree(cluster.get_data_directory(recovered_name))
    for name in names:
        cluster.start_log_node(name)
    wait_until(lambda: cluster.run_command("member", "status", "--gateway-dir", "c/gateway")[1].count("follower") == 2)
    end, code = time.monotonic() + 20, ""
    while code != "succeeded" and time.monotonic() < end:
        time.sleep(0.2)
        code = get_code(cluster.call_gateway("GET", "/v1/streams/s/requests/first"))
    cluster.stop_processes("gateway")
    cluster.start_gateway()
    cluster.complete_request("after-restart")
print(f"before the gateway's restart: expected succeeded, got {code}")
sys.exit(code != "succeeded")
