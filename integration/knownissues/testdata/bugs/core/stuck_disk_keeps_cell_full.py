"""NCO4: one follower's disk gets stuck while the cell is full, and the cell then stays full, although the other four disks empty.

Needs root. --control leaves the disk running, and --kill kills that follower instead, which is a second control.
"""

import collections
import concurrent.futures
import itertools
import os
import re
import shutil
import subprocess
import sys
import time

from disk_cluster import IS_CONTROL, Cluster, Json, describe_answer, encode_base64, enter_mount_namespace, require, run_case, wait_until

DISK_MIB, FREE_MIB, RETENTION_S, RESULT_BYTES = 160, 10, 25, 200_000


def return_result(items: list[Json]) -> list[Json]:
    return [{"output": encode_base64(os.urandom(RESULT_BYTES))} for _ in items]


def check_case() -> tuple[bool, str]:
    config = {"stages": [{"name": "scan", "effect": "none", "max_batch": 2}], "streams": [{"name": "docs", "deadline": "10s", "retention": f"{RETENTION_S}s"}]}
    with Cluster(config, member_count=5, disk_mib=[DISK_MIB] * 5) as cluster:
        def list_free_mib() -> dict[str, int]:
            return {name: shutil.disk_usage(cluster.get_disk(name)).free >> 20 for name in cluster.member_names}

        def submit_document(number: int) -> Json:
            return cluster.submit_request("docs", f"fill-{number}", query="", timeout_s=2)

        cluster.start_worker("worker", {"scan": return_result}, "--slots", "2", "--shared-service")
        cluster.submit_until_accepted("docs", "first", query="")
        numbers, end_time = itertools.count(), time.monotonic() + RETENTION_S
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            while "storage_full" not in map(describe_answer, list(pool.map(submit_document, itertools.islice(numbers, 16)))):
                require(time.monotonic() < end_time, f"the disks did not fill within the retention: {list_free_mib()}")
        time.sleep(1)
        followers = re.findall(r"^(log\d) .* follower", cluster.run_command("status").stdout, re.MULTILINE)
        follower = min(followers, key=list_free_mib().__getitem__)
        # The members' free space differs by some MiB with their logs' segments. A small file makes that of follower repeatable.
        (cluster.get_disk(follower) / "other-file").write_bytes(bytes(max(list_free_mib()[follower] - FREE_MIB, 0) << 20))
        time.sleep(0.3)
        print(f"free MiB at the fault of {follower}: {list_free_mib()}", flush=True)
        if "--kill" in sys.argv:
            cluster.stop_node(follower)
        elif not IS_CONTROL:
            subprocess.run(["fsfreeze", "--freeze", cluster.get_disk(follower)], check=True)
            cluster.callback(subprocess.call, ["fsfreeze", "--unfreeze", str(cluster.get_disk(follower))])
        require(wait_until(lambda: sum(free_mib > DISK_MIB / 2 for free_mib in list_free_mib().values()) >= 4, RETENTION_S + 20), f"expiry freed no space: {list_free_mib()}")
        keys = [f"probe-{index}" for index in range(100)]
        time.sleep(5)
        answers = []
        for key in keys:
            answers.append(cluster.submit_request("docs", key))
            time.sleep(0.1)
        time.sleep(10)
        counts = collections.Counter(describe_answer(cluster.get_request("docs", key) if answer.get("request_id") else answer) for key, answer in zip(keys, answers))
        return counts["succeeded"] < len(keys) / 2, f"10 s after {len(keys)} submissions: {dict(counts)}; free MiB of {DISK_MIB}: {list_free_mib()}"


enter_mount_namespace()
run_case(check_case)
