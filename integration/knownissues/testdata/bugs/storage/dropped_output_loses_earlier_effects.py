#!/usr/bin/env python3
"""With fail_late, the effects of a request's earlier stages remain (configuration.md, streams).

The disks fill up after the accepts, so large results, which follow a transactional stage, are dropped until the deadline. --control leaves the disks empty.
"""
from clock_cluster import *
import shutil

DEADLINE_SECONDS, FREE_BYTES = 25, 12 << 20
SETTINGS = f"""stages: [{{name: bill, effect: transactional, max_batch: 8}}, {{name: model, effect: none, max_batch: 8}}]
streams: [{{name: s, deadline: {DEADLINE_SECONDS}s, fail_late: true, reserved_rate: 100}}]"""
OUTPUT = base64.b64encode(os.urandom(log_cluster.MAX_PAYLOAD_BYTES)).decode()


def check_effects_are_missing() -> bool:
    is_released, billed_keys = threading.Event(), set[str]()
    keys = [f"document-{index}" for index in range(60)]

    def bill_batch(items: list[dict]) -> list[dict]:
        if items[0]["key"] in keys:
            is_released.wait()
        billed_keys.update(item["key"] for item in items)
        return [{"output": "", "effect": "AAAA"} for _ in items]

    with ClockCluster(SETTINGS) as cluster:
        cluster.initialize()
        for name in cluster.addresses:
            mount_disk(cluster, name, 128)
        cluster.start_nodes()
        cluster.start_workers(bill_batch, stage="bill")
        cluster.start_workers(lambda items: [{"output": OUTPUT * (item["key"] in keys)} for item in items])
        cluster.wait_until_serving()
        for key in keys:
            wait_until(lambda: cluster.call("POST", key, b"x", "wait=accept")["http_status"] == 202)
        for directory in [] if IS_CONTROL else map(cluster.get_data_directory, cluster.addresses):
            (directory / "other-file").write_bytes(bytes(shutil.disk_usage(directory).free - FREE_BYTES))
        is_released.set()
        errors = {key: cluster.call("GET", key, query="wait=outcome").get("error") or {} for key in keys}
    missing_count = sum(key in billed_keys and error.get("code") == "deadline_exceeded" and error["message"].startswith('stage "bill"') for key, error in errors.items())
    print(f"of {len(keys)} requests, ran bill and failed without its effect: expected 0, got {missing_count}")
    return missing_count > 0


enter_mount_namespace()
run_case(check_effects_are_missing)
