#!/usr/bin/env python3
"""The kept failures of one backlog take the disk down to the reserve. All streams are then refused.

The backlog is as large as the cell accepts. Its first stage returns an output of the payload's size, and its second stage fails.
Another stream stores results of a tenth of the disk before the backlog runs. No fault is injected. --control leaves the second stage healthy.
--early-retry also retries before the repair, and judges the cell after the repair. --disk-mib=N sets the size of each disk.
"""
import random
import sys
from typing import Any
sys.dont_write_bytecode = True
from background_cluster import *

DISK_MIB = next((int(argument.split("=")[1]) for argument in sys.argv if argument.startswith("--disk-mib=")), 512)
DOCUMENT_BYTES, RETRY_TIMEOUT_S = 200_000, 75
IS_EARLY_RETRY = "--early-retry" in sys.argv


def fill_backlog(cluster: Cluster) -> list[str]:
    keys: list[str] = []
    refusal_count = 0
    while refusal_count < 10:
        key = f"key-{len(keys)}"
        answer = cluster.submit_request("import", key, random.Random(key).randbytes(DOCUMENT_BYTES))
        if answer.get("status") == "accepted":
            keys.append(key)
        else:
            refusal_count += "their half" in str(answer)
            time.sleep(0.1)
    return keys


def check_case() -> tuple[bool, str]:
    is_repaired = threading.Event()

    def decode_item(item: dict[str, Any]) -> dict[str, Any]:
        return {"output": encode_base64(os.urandom(len(decode_base64(item["payload"]))))}

    def classify_item(item: dict[str, Any]) -> dict[str, Any]:
        return return_ok(item) if IS_CONTROL or is_repaired.is_set() else {"error": {"message": "bad deploy"}}

    stages = [{"name": "decode", "handler": decode_item, "worker_count": 2}, {"name": "classify", "handler": classify_item}]
    streams = [{"name": "import", "class": "background", "deadline": "3d", "keep_failed": "7d", "max_rate": 0.01},
               {"name": "web", "deadline": "10s", "route": ["decode"], "reserved_rate": 5}]
    with Cluster(stages, streams, disk_mib=DISK_MIB) as cluster:
        def run_web_request(payload: bytes = b"x") -> dict[str, Any]:
            return cluster.submit_request("web", f"web-{time.monotonic_ns()}", payload, query="", timeout_s=12)

        def probe_cell(phase: str) -> dict[str, int]:
            answers = count_answers(time.sleep(0.5) or run_web_request() for _ in range(10))
            print(f"{phase}: web gets {answers}; free MiB {[cluster.get_free_mib(name) for name in cluster.list_members()]}", flush=True)
            return answers

        def wait_until_idle() -> None:
            run_count = -1
            while run_count != (run_count := len(cluster.keys_by_stage["classify"])):
                time.sleep(8)

        def run_retries(generations: list[int], timeout_s: float) -> None:
            commands = [cluster.start_command("requests", "retry", "--stream", "import", "--generation", generation) for generation in generations]
            poll_until(lambda: all(command.poll() is not None for command in commands), timeout_s)
            for command in commands:
                command.kill()
                print("vireo requests retry:", *command.communicate()[0].splitlines()[-1:])

        keys = fill_backlog(cluster)
        for _ in range((DISK_MIB << 20) // 10 // DOCUMENT_BYTES):
            wait_until(lambda: run_web_request(os.urandom(DOCUMENT_BYTES)).get("status") == "succeeded")
        time.sleep(6)
        require("storage_full" not in probe_cell(f"with {len(keys)} waiting documents"), "the cell is full before the backlog runs")
        del streams[0]["max_rate"]
        cluster.apply_config()
        wait_until_idle()
        answers = probe_cell("after the backlog has stopped")
        outcomes = count_answers(map_concurrently(lambda key: cluster.get_request("import", key), keys, 4))
        if not IS_EARLY_RETRY:
            if answers.get("storage_full"):
                time.sleep(65)  # one erasure interval
                answers = probe_cell("65 s later")
            return answers.get("storage_full", 0) >= 5, f"the backlog has {outcomes}, and the reserved stream gets {answers}"
        run_retries([1], 30)
        probe_cell("after a retry before the repair")
        is_repaired.set()
        run_retries([1, 2], RETRY_TIMEOUT_S)
        answers = probe_cell(f"up to {RETRY_TIMEOUT_S} s after the repair")
        if answers.get("storage_full"):
            print(*(line for line in cluster.require_command("status").splitlines() if "unfinished" in line or line.startswith("import")), sep="\n")
        return answers.get("storage_full", 0) >= 5, f"the backlog had {outcomes}, and after the repair the reserved stream gets {answers}"


enter_mount_namespace()
run_case(check_case)
