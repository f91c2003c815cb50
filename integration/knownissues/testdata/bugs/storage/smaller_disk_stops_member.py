#!/usr/bin/env python3
"""A full disk must cause refusals, and must not stop a member (REF4).

One member of three has a disk of 256 MiB, and the cell is offered 375 MiB of results. --control gives all members that disk.
"""
from clock_cluster import *

MAX_REFUSAL_COUNT = 1000  # about 15 s of storage_full, which a short pause of another member also causes
SETTINGS = """stages: [{name: model, effect: none, max_batch: 4}]
streams: [{name: s, deadline: 1m, reserved_rate: 5}]"""


def check_smaller_disk() -> bool:
    payload = os.urandom(log_cluster.MAX_PAYLOAD_BYTES)
    full_indexes: list[int] = []

    def submit_request(index: int) -> None:
        def has_ended() -> bool:
            if len(full_indexes) >= MAX_REFUSAL_COUNT or not cluster.is_running("log2"):
                return True
            if (code := describe_answer(cluster.call("POST", f"key-{index}", payload))) == "storage_full":
                full_indexes.append(index)
            return code == "succeeded"
        wait_until(has_ended)

    with ClockCluster(SETTINGS) as cluster:
        cluster.initialize()
        for name in cluster.addresses if IS_CONTROL else ["log2"]:
            mount_disk(cluster, name, 256)
        cluster.start_nodes()
        cluster.start_workers(echo_items, worker_count=2)
        cluster.wait_until_serving()
        cluster.wait_until_healthy()
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            list(pool.map(submit_request, range(1500)))
        has_stopped = not cluster.is_running("log2")
        print("log2 has stopped:" if has_stopped else "log2 is running:", cluster.read_log("log2").splitlines()[-1])
    return has_stopped


enter_mount_namespace()
run_case(check_smaller_disk)
