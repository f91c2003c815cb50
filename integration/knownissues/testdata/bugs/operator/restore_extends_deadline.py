#!/usr/bin/env python3
"""After a restore, a fail_late request whose deadline has passed must run no further stage (CAN6).

The backup gets the boot ID of another machine. --control keeps the boot ID.
"""
from deployment import *

DEADLINE_SECONDS, OUTAGE_SECONDS = 15, 18
is_released = threading.Event()


def run_first_stage(items: list[dict]) -> list[dict]:
    if any(item["key"] == "expired" for item in items):
        is_released.wait()
    return echo(items)


stages = [{"name": "first", "effect": "none", "timeout": "2m"}, {"name": "second", "effect": "none"}]
with Deployment(stages, [{"name": "s", "deadline": f"{DEADLINE_SECONDS}s", "reserved_rate": 5, "fail_late": True}]) as cluster:
    urls = {"first": cluster.serve_batches(run_first_stage), "second": cluster.serve_batches(echo)}
    for name, url in urls.items():
        cluster.start_stage_worker(name, url)
    cluster.complete_request("warmup")
    wait_until(lambda: get_code(cluster.post_request(query="wait=accept", key="expired")) == "accepted")
    cluster.check_command("backup", "--output-dir", "backup")
    cluster.stop_processes()
    is_released.set()
    time.sleep(OUTAGE_SECONDS)
    if not IS_CONTROL:
        manifest_path = cluster.directory / "backup/manifest.json"
        manifest_path.write_text(manifest_path.read_text().replace('"boot_id": "', '"boot_id": "another-'))
    cluster.check_command("restore", "--backup", "backup", "--config", "vireo.yaml", "--output-dir", "restored")
    cluster.start_nodes("restored")
    for name, url in urls.items():
        cluster.start_stage_worker(name, url)
    code = get_code(cluster.call_gateway("GET", "/v1/streams/s/requests/expired?wait=outcome"))
if code not in ("succeeded", "deadline_exceeded"):
    fail_setup(f"the request ended as {code}")
print(f"expected deadline_exceeded, got {code}")
sys.exit(code == "succeeded")
