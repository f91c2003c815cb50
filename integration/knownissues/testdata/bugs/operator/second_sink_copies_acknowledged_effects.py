#!/usr/bin/env python3
"""After "sink unbind", an empty database must get only the effects from the last acknowledgement on, also with two sinks (docs/effects.md).

The log nodes of cells 1 to 3 restart while two sinks start 1 s apart. --control starts one sink. Needs PostgreSQL.
"""
from deployment import *
from sink_database import start_database, query_database, handle_batch, complete_requests, list_missing_keys, streams

with Deployment([{"name": "index", "effect": "transactional"}], streams, cell_count=4) as cluster:
    old_url, new_url = start_database(cluster), start_database(cluster)
    cluster.start_stage_worker("index", cluster.serve_batches(handle_batch))
    cluster.start_process("sink", "sink", "postgres", "--database-url", old_url)
    if list_missing_keys(old_url, complete_requests(cluster, "acknowledged", 60)):
        fail_setup("the sink did not copy the first effects")
    time.sleep(4)
    cluster.stop_processes("sink")
    cluster.check_command("sink", "unbind", "postgres")
    names = [member["name"] for cell in cluster.cells[1:] for member in cell["members"]]
    cluster.stop_processes(*names)
    sinks = []
    for index in range(1 if IS_CONTROL else 2):
        sinks.append(cluster.start_process(f"sink{index}", "sink", "postgres", "--database-url", new_url))
        time.sleep(1)
    for name in names:
        cluster.start_log_node(name)
    if list_missing_keys(new_url, complete_requests(cluster, "later", 40), 20) or any(sink.poll() is not None for sink in sinks):
        fail_setup(cluster.read_process_log("sink0"))
    repeated_count = len(query_database(new_url, "SELECT key FROM vireo_effects WHERE key LIKE 'acknowledged%'"))
print(f"acknowledged effects in the new database: expected 0, got {repeated_count} of 60")
sys.exit(repeated_count > 0)
