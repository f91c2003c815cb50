#!/usr/bin/env python3
"""A sink that is bound to one table must refuse another database's (EFF12). Needs PostgreSQL.

The second database is a physical copy of the first, which keeps running. --control uses a new database.
"""
from deployment import *
from sink_database import start_database, handle_batch, complete_requests, list_missing_keys, streams

with Deployment([{"name": "index", "effect": "transactional"}], streams) as cluster:
    original_url = start_database(cluster)
    second_url = start_database(cluster, None if IS_CONTROL else original_url)
    cluster.start_stage_worker("index", cluster.serve_batches(handle_batch))
    cluster.start_process("sink", "sink", "postgres", "--database-url", original_url)
    if list_missing_keys(original_url, complete_requests(cluster, "first", 3), 60):
        fail_setup("the sink did not copy the first effects")
    second_sink = cluster.start_process("second-sink", "sink", "postgres", "--database-url", second_url)
    wait_until(lambda: second_sink.poll() is not None or "copying effects" in cluster.read_process_log("second-sink"))
    log = cluster.read_process_log("second-sink")
is_refused = "is bound to the destination" in log
if not is_refused and "copying effects" not in log:
    fail_setup(log)
print(f"the second database is refused: expected True, got {is_refused}")
sys.exit(not is_refused)
