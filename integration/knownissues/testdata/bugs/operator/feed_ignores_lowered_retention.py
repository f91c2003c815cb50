#!/usr/bin/env python3
"""An outcome must leave the files of an outcome feed without sinks after its own retention (SEC11).

The retention is lowered from 24h to 1s after one request. --control sends no request before the change.
"""
from deployment import *

RESULT, ERASURE_TIMEOUT_SECONDS = os.urandom(4096), 100  # a feed's compaction starts within about a minute
streams = [{"name": "s", "deadline": "1s", "outcome_feed": True}]


def is_result_stored() -> bool:
    for path in cluster.directory.glob("**/ledger/store/*.sst"):
        try:
            if RESULT[100:132] in path.read_bytes():
                return True
        except FileNotFoundError:  # a compaction has replaced the file
            return is_result_stored()
    return False


with Deployment([{"name": "model", "effect": "none"}], streams) as cluster:
    cluster.start_stage_worker("model", cluster.serve_batches(
        lambda items: [{"output": base64.b64encode(RESULT).decode() if item["key"] == "short" else ""} for item in items]))
    if not IS_CONTROL:
        cluster.complete_request("long")
    streams[0]["retention"] = "1s"
    wait_until(lambda: cluster.apply_config()[0] == 0)
    cluster.complete_request("short")
    if not IS_CONTROL:
        wait_until(is_result_stored)
    time.sleep(ERASURE_TIMEOUT_SECONDS)
    is_stored = is_result_stored()
print(f"the expired result is on disk: expected False, got {is_stored}")
sys.exit(is_stored)
