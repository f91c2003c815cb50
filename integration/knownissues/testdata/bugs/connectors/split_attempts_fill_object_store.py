#!/usr/bin/env python3
"""NCL2 (ACC4, UP6, UP7): the failed attempts of one split take all the space that expiry frees in a full object store, for good.

The store is a tmpfs of 30 MB. 26 uploads of 1 MB nearly fill it, and expire after 15 s. Meanwhile one request is split into 20 parts of 1 MB.
--control returns the same 20 MB as one output instead of parts.
"""
import os
import pathlib
import subprocess
import sys
import tempfile
import time

from connector_cluster import IS_CONTROL, Cluster, Json, encode_base64, poll_until, run_case

MEGABYTE = b"d" * 1_000_000


def split_document(item: Json) -> Json:
    if item["stream"] == "mail":
        return {"output": "", "final": True}
    if IS_CONTROL:
        return {"output": encode_base64(20 * MEGABYTE), "final": True}
    return {"output": "", "parts": 20 * [{"payload": encode_base64(MEGABYTE)}]}


def check_store(store: pathlib.Path) -> tuple[bool, str]:
    stages = [{"name": "split", "split": {}, "handler": split_document}, {"name": "page", "handler": lambda _: {"output": ""}},
              {"name": "join", "join": {"from": "split"}, "handler": lambda _: {"output": ""}}]
    streams = [{"name": "mail", "deadline": "10s", "retention": "15s"}, {"name": "scans", "deadline": "10m"}]
    with Cluster(stages, streams, object_store={"url": f"file://{store}", "sweep_interval": "500ms"}) as cluster:
        for index in range(26):
            cluster.submit_until_accepted("mail", f"mail-{index}", MEGABYTE)
            time.sleep(0.5)
        cluster.submit_until_accepted("scans", "scan-1")
        poll_until(lambda: cluster.get_request("scans", "scan-1")["status"] != "accepted", float(os.environ.get("WAIT_S", 40)))
        time.sleep(2)
        answer, upload = cluster.get_request("scans", "scan-1"), cluster.submit_request("mail", "later", MEGABYTE)
        names = [path.name for path in store.rglob("*") if path.is_file()]
        output_count = sum(name.split("-")[1] != "0" for name in names)
        return answer["status"] != "succeeded", (f"the scan is {answer['status']} ({answer.get('progress', {}).get('state')}); {output_count} of the store's "
                                                 f"{len(names)} objects are its outputs; a new upload of another stream is {upload['status']}")


def check_case() -> tuple[bool, str]:
    with tempfile.TemporaryDirectory() as store:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=30000k", "tmpfs", store], check=True)
        try:
            return check_store(pathlib.Path(store))
        finally:
            subprocess.run(["umount", store], check=True)


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", *(["--map-root-user"] if os.geteuid() else []), "--mount", sys.executable, *sys.argv, "--in-namespace"])
run_case(check_case)
