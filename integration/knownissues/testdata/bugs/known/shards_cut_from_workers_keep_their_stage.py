#!/usr/bin/env python3
"""PS2: if the active shard and the standby are both cut off from a stage's workers, another host takes over within MAX_OUTAGE_SECONDS.

--control cuts off only the active shard.
"""
from fixtures import *

MAX_OUTAGE_SECONDS = 3.5


def handle_request(method, path, body):
    results = echo(json.loads(body)["items"], 0) if method == "POST" else []
    return 200, json.dumps({"results": results}).encode(), {"Content-Type": "application/json"}


def read_stage():
    return json.loads(cluster.check_command("status", "--json"))["cells"][0]["stages"][0]


with Deployment([{"name": "model", "effect": "none"}], [{"name": "s", "deadline": "5m", "reserved_rate": 5}], uses_proxy=True) as cluster:
    for index in range(4):
        cluster.start_dispatcher(f"dispatcher-{index}")
    cluster.start_stage_worker("model", serve_http(handle_request), "worker")
    cluster.complete_request("first")
    time.sleep(8)  # the worker closes the links that it does not need
    stage = read_stage()
    hosts = [stage["dispatcher"]] if IS_CONTROL else [shard["name"] for shard in stage["shards"]]
    cluster.partition_nodes(["worker"], hosts)
    start_time = time.monotonic()
    cluster.complete_request("second")
    outage_seconds = time.monotonic() - start_time
    print(f"with {hosts} cut off, the next result took {outage_seconds:.1f} s")
    sys.exit(outage_seconds > MAX_OUTAGE_SECONDS)
