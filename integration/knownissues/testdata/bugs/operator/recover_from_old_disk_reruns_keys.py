#!/usr/bin/env python3
"""After "vireo recover" of cell 0, a key that the added cell 1 holds must not run again (B4, KEY1).

The survivor's disk and the topology.json of the log nodes and the gateway are copies from before the addition, and cell 1 is down. --control leaves cell 1 running.
"""
from deployment import *

survivor, keys = "log-0-0", [f"key-{index}" for index in range(30)]
run_counts: collections.Counter[str] = collections.Counter()


def handle_batch(items: list[dict]) -> list[dict]:
    run_counts.update(item["key"] for item in items)
    return echo(items)


with Deployment([{"name": "charge", "effect": "idempotent"}], [{"name": "s", "deadline": "10s"}]) as cluster:
    cluster.start_stage_worker("charge", cluster.serve_batches(handle_batch))
    cluster.complete_request("first")
    cluster.wait_for_voters(0)
    cluster.stop_processes(survivor)
    old_disk = shutil.copytree(cluster.get_data_directory(survivor), cluster.directory / "old-disk")
    topology_path = cluster.directory / "c/log/topology.json"
    old_topology = topology_path.read_text()
    cluster.start_log_node(survivor)
    cluster.wait_for_voters(0)
    cluster.add_cell()
    for key in keys:
        cluster.complete_request(key)
    moved_keys = [key for key in keys if cluster.post_request(key=key).get("request_id", "").startswith("1-")]
    if not moved_keys:
        fail_setup("cell 1 got no key")

    cluster.stop_processes(*[name for name in cluster.processes if name.startswith(("gateway", "log-0-" if IS_CONTROL else "log-"))])
    shutil.rmtree(cluster.get_data_directory(survivor))
    shutil.move(old_disk, cluster.get_data_directory(survivor))
    topology_path.write_text(old_topology)
    (cluster.directory / "c/gateway/topology.json").write_text(old_topology)
    cluster.start_gateway()
    cluster.recover_cell(0, survivor)
    time.sleep(6)  # a recovered cell waits 5 s for unlisted cells
    wait_until(lambda: cluster.submit() == "succeeded")
    run_counts.clear()
    for _ in range(5):
        print("marked resends:", dict(collections.Counter(get_code(cluster.post_request(query="elapsed_ms=5000", key=key)) for key in moved_keys)))
        time.sleep(1)
repeated_count = sum(key in run_counts for key in moved_keys)
print(f"succeeded keys of cell 1 that ran again: expected 0, got {repeated_count} of {len(moved_keys)}")
sys.exit(repeated_count > 0)
