#!/usr/bin/env python3
"""After an abandoned "vireo recover", the old members must remove expired objects again (SEC11).

The recovered node runs alone and is then discarded. The two old members restart, and it rejoins with an empty data directory.
--control discards it without starting it, so it writes no generation marker.
"""
from deployment import *

REMOVAL_TIMEOUT_SECONDS = 20
recovered_name = "log-0-0"


def count_objects() -> int:
    return sum(len(file_names) for path, _, file_names in os.walk(store_directory) if "generations-" not in path)


def count_unremoved_objects(key: str) -> int:
    """Complete a large request, and wait until the store has no object or the timeout has passed."""
    cluster.complete_request(key, b"x" * 300_000)
    if not count_objects():
        fail_setup(f"the request {key} stored no object")
    deadline = time.monotonic() + REMOVAL_TIMEOUT_SECONDS
    while (object_count := count_objects()) and time.monotonic() < deadline:
        time.sleep(0.2)
    wait_until(lambda: get_code(cluster.call_gateway("GET", f"/v1/streams/s/requests/{key}")) == "not_found", 5)
    return object_count


stages, streams = [{"name": "model", "effect": "none"}], [{"name": "s", "deadline": "10s", "retention": "3s"}]
with (tempfile.TemporaryDirectory() as store_directory,
      Deployment(stages, streams, object_store={"url": f"file://{store_directory}", "sweep_interval": "500ms"}) as cluster):
    handler_url = cluster.serve_batches(echo)
    cluster.start_stage_worker("model", handler_url)
    if count_unremoved_objects("before"):
        fail_setup("the objects were not removed before the recovery")
    cluster.wait_for_voters(0)
    cluster.stop_processes()

    cluster.check_command("recover", "--data-dir", str(cluster.get_data_directory(recovered_name)), "--accept-data-loss")
    if not IS_CONTROL:
        cluster.start_log_node(recovered_name)
        cluster.start_gateway()
        cluster.start_stage_worker("model", handler_url)
        if count_unremoved_objects("recovered"):
            fail_setup("the recovered node removed no object")
        cluster.stop_processes()
    shutil.rmtree(cluster.get_data_directory(recovered_name))

    cluster.start_nodes("c")
    cluster.wait_for_voters(0)
    cluster.start_stage_worker("model", handler_url)
    remaining_count = count_unremoved_objects("after")
print(f"objects {REMOVAL_TIMEOUT_SECONDS} s after an outcome with a retention of 3 s: expected 0, got {remaining_count}")
sys.exit(remaining_count > 0)
