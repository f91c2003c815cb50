#!/usr/bin/env python3
"""NCL5 (UP11): an S3 upload of 17 MiB counts as 17 MiB of --upload-buffer-mib, but takes 56 MiB.

A gateway with --upload-buffer-mib 256 gets as many concurrent uploads as fit. The store needs 3 s for each PUT.
Go's heap may be three times its live data (GOGC 200), so the expected peak is below four times the limit. --control uploads 60 MiB each.
"""
import collections
import concurrent.futures
import http.server
import os
import pathlib
import re
import time

from connector_cluster import IS_CONTROL, Cluster, HttpResponse, MockBucket, find_port, require, run_case, wait_until

BUFFER_MIB, DOCUMENT_MIB = 256, 60 if IS_CONTROL else 17


def discard_content(request: http.server.BaseHTTPRequestHandler) -> HttpResponse | None:
    if request.command != "PUT":
        return None
    time.sleep(3)
    return 200, b"", {"ETag": '"1"'}


def check_case() -> tuple[bool, str]:
    streams = [{"name": name, "class": "background", "deadline": "1h"} for name in "ab"]
    with Cluster([{"name": "extract", "handler": lambda _: {"output": ""}}], streams, object_store={"url": MockBucket(discard_content).url}) as cluster:
        require(cluster.run_command("stage", "hold", "extract")[0] == 0, "the hold failed")
        address = f"127.0.0.1:{find_port()}"
        gateway = cluster.start_command("gateway", "--cluster-dir", "data/cluster/gateway", "--name", "uploads", "--listen", address,
                                        "--upload-buffer-mib", str(BUFFER_MIB), log_name="gateway")
        cluster.manifest["url"] = f"http://{address}"
        wait_until(lambda: cluster.submit_request("a", "first", query="wait=accept").get("status") == "accepted", 20)
        document = os.urandom(DOCUMENT_MIB << 20)
        thread_count = BUFFER_MIB // min(DOCUMENT_MIB, 56) // 2 * 2
        with concurrent.futures.ThreadPoolExecutor(thread_count) as pool:
            statuses = collections.Counter(pool.map(
                lambda index: cluster.submit_request("ab"[index % 2], f"scan-{index}", document, "wait=accept")["status"], range(5 * thread_count)))
        require(statuses["accepted"] >= 2 * thread_count, f"too few uploads were accepted: {statuses}")
        peak_mib = int(re.findall(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{gateway.pid}/status").read_text())[0]) >> 10
        return peak_mib > 4 * BUFFER_MIB, f"{thread_count} concurrent uploads of {DOCUMENT_MIB} MiB took the gateway to {peak_mib} MiB; {dict(statuses)}"


run_case(check_case)
