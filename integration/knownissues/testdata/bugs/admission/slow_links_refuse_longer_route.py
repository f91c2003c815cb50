#!/usr/bin/env python3
"""SL1: with 25 ms added to every zone, a reserved stream with a deadline of 2 s must be 99% on time on idle workers from 5 s later on.

--control gives all streams the same route.
"""
import json, os, pathlib, subprocess, sys, tempfile

cost = {"setup_ms": 3, "item_ms": 0.4, "size_ms": 0.3, "size_exponent": 1}
documents = {"size_kib": {"median": 60, "sigma": 0.7, "max": 512}, "types": {"pdf": 1}}
effects = {"decode": "none", "scan": "transactional", "redact": "at_most_once", "index": "idempotent", "tail": "transactional"}
route = {} if "--control" in sys.argv else {"route": ["decode", "scan", "index"]}
workload = {
    "name": "slow-links", "seed": 9104, "warmup_s": 4, "duration_s": 16, "payload_bytes": 256, "noise": {"request_sigma": 0.2, "batch_sigma": 0.04},
    "stages": [{"name": name, "effect": effect, "max_batch": 32, "cost": cost} for name, effect in effects.items()],
    "streams": [{"name": "loose", "rate": 900, "deadline_ms": 2000, **documents}, {"name": "short", "rate": 300, "deadline_ms": 150, **documents, **route},
                {"name": "tight", "rate": 100, "deadline_ms": 250, **documents}],
    "faults": [{"kind": "delay", "target": f"zone:{zone}", "at_s": 1, "for_s": 14, "delay_ms": 25} for zone in "abc"],
}
with tempfile.TemporaryDirectory() as directory:
    workload_path, result_path = pathlib.Path(directory, "workload.json"), pathlib.Path(directory, "result.json")
    workload_path.write_text(json.dumps(workload))
    subprocess.run([os.environ["VIREO"], "sim", "--workload", workload_path, "--zones", "3", "--replicas", "96", "--machine-cores", "8", "--json", result_path], check=True)
    loose = json.loads(result_path.read_text())["streams"][0]
on_time_count, offered_count = (sum(loose[key][6:14]) for key in ("on_time_by_second", "offered_by_second"))
print(f"{loose['name']}: {on_time_count} of {offered_count} on time")
sys.exit(on_time_count < 0.99 * offered_count)
