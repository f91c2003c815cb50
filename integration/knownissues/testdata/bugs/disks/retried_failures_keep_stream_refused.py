#!/usr/bin/env python3
"""A stream stays refused for its kept failures after every one of them was retried and has succeeded.

A backlog of small documents fails with error messages of 1,000 bytes, on disks of 128 MiB. --control uses a message of 3 bytes
and moves the 1,000 bytes to the payload, so the failures take the same space.
"""
import sys
from typing import Any
sys.dont_write_bytecode = True
from background_cluster import *

DISK_MIB, DOCUMENT_COUNT, TEXT_BYTES, TIMEOUT_S = 128, 22_000, 1000, 130


def create_text() -> str:
    return encode_base64(os.urandom(TEXT_BYTES * 3 // 4))


def check_case() -> tuple[bool, str]:
    is_repaired = threading.Event()

    def handle_item(item: dict[str, Any]) -> dict[str, Any]:
        return return_ok(item) if is_repaired.is_set() else {"error": {"message": "bad" if IS_CONTROL else create_text()}}

    streams = [{"name": "import", "class": "background", "deadline": "3d", "keep_failed": "7d"}]
    with Cluster([{"name": "extract", "handler": handle_item, "worker_count": 2}], streams, disk_mib=DISK_MIB) as cluster:
        def submit_probe() -> dict[str, Any]:
            return cluster.submit_request("import", f"probe-{time.monotonic_ns()}")

        def count_failures() -> int:
            return cluster.require_command("requests", "list", "--stream", "import", "--json").count('"key"')

        keys = [f"key-{index}" for index in range(DOCUMENT_COUNT)]
        cluster.require_command("stage", "hold", "extract")
        cluster.accept_backlog("import", keys, lambda key: create_text().encode() if IS_CONTROL else key.encode())
        cluster.require_command("stage", "release", "extract")
        wait_until(lambda: count_failures() == DOCUMENT_COUNT, 120)
        wait_until(lambda: "kept failures" in str(submit_probe()) or time.sleep(1))
        is_repaired.set()
        require(f"Retried {DOCUMENT_COUNT} " in cluster.run_command("requests", "retry", "--stream", "import", timeout_s=120)[1], "not all failures were retried")
        start_time = time.monotonic()
        answers = count_answers(cluster.get_request("import", key, "generation=2&wait=outcome") for key in keys[::100])
        require(list(answers) == ["succeeded"], f"the retries have answers={answers}")
        is_accepted = poll_until(lambda: submit_probe().get("status") == "accepted" or time.sleep(1), TIMEOUT_S)
        list_time = time.monotonic()
        cluster.run_command("requests", "list", "--stream", "import")
        print(f"the listing took {time.monotonic() - list_time:.1f} s")
        free_mib = [cluster.get_free_mib(name) for name in cluster.list_members()]
        return not is_accepted, (f"{time.monotonic() - start_time:.0f} s after all {DOCUMENT_COUNT} retries, "
                                 f"{free_mib} of {DISK_MIB} MiB are free, and a new request gets {submit_probe().get('error') or 'accepted'}")


enter_mount_namespace()
run_case(check_case)
