#!/usr/bin/env python3
"""STG2, RT3: without an object store, an output above 256 KiB fails its request with stage_error, also in a group.

--control runs the same two stages without a group.
"""
import pathlib, sys
sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / "dispatch"), str(pathlib.Path(__file__).resolve().parents[2] / "bugs/dispatch")]
from common import *

OUTPUT_BYTES = 400_000


def expand_payloads(items):
    return [{"output": encode_base64(b"x" * (OUTPUT_BYTES if item["key"] == "large" else 1))} for item in items]


def main():
    stages = [{"name": name, "effect": "none", **({} if IS_CONTROL else {"group": "parse"})} for name in ("decode", "scan")]
    with Chain(stages, [{"name": "s", "deadline": "5s", "reserved_rate": 10}]) as cluster:
        decode_url, scan_url = cluster.serve_batches(expand_payloads), cluster.serve_batches(echo)
        if IS_CONTROL:
            cluster.start_stage_worker("decode", "--handler-url", decode_url)
            cluster.start_stage_worker("scan", "--handler-url", scan_url)
        else:
            cluster.start_stage_worker("parse", "--member", "decode", "--handler-url", decode_url, "--member", "scan", "--handler-url", scan_url)
        cluster.complete_request("warm-up")
        accept_request(cluster, "large")
        code = get_code(wait_for_outcome(cluster, "large", 10))
        print(f"outcome={code}, expected stage_error")
        return code != "stage_error"


run_main(main)
