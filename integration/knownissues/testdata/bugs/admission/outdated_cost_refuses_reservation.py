#!/usr/bin/env python3
"""UW1: once a stage is fast again, `vireo config apply` must accept a reserved_rate that needs about a tenth of its worker.

The first 60 requests take 100 ms each, and the next 300 take 1 ms. --control has no slow requests.
--restart kills the gateway and the leader before the change, which is the workaround.
"""
from traffic import *

STREAMS = [{"name": "s", "deadline": "1m", "reserved_rate": 5}]


def complete_requests(count):
    for _ in range(count):
        cluster.complete_request(uuid.uuid4().hex)


with LoadedChain([{"name": "model", "effect": "none", "max_batch": 1}], STREAMS) as cluster:
    item_seconds = 0.001 if IS_CONTROL else 0.1
    cluster.start_workers("model", 1, lambda item: item_seconds)
    cluster.wait_for_workers(1)
    complete_requests(60)
    item_seconds = 0.001
    complete_requests(300)
    if "--restart" in sys.argv:
        leader_index = cluster.find_leader_index()
        for process in (cluster.gateway, cluster.log_nodes[leader_index]):
            process.kill()
            process.wait()
        cluster.restart_log_node(leader_index)
        cluster.port = cluster.start_gateway("gateway")
        complete_requests(60)
    cluster.streams[0]["reserved_rate"] = 50
    cluster.write_config()
    exit_code = cluster.start_admin_command("config", "apply", "vireo.yaml").wait()
    refusals = [line for line in cluster.read_log().splitlines() if "of the fleet's capacity" in line]
    if exit_code and not refusals:
        fail_setup("vireo config apply: " + cluster.read_log()[-500:])
print(refusals)
sys.exit(bool(refusals))
