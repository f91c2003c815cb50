#!/usr/bin/env python3
"""SP1: on a platform with 80% of the CPU that it needs, every reserved stream must have 70% on time, on each of ten seeds.

A tenth of "reference" holds up to a --cost-factor of 13, which --control uses.
"""
import json, os, pathlib, subprocess, sys, tempfile

cost_factor = 13 if "--control" in sys.argv else 13 / 0.8
workload = json.loads(pathlib.Path("workloads/reference.json").read_text())
workload.update(warmup_s=6, duration_s=14)
for stream in workload["streams"]:
    stream["rate"] /= 10
with tempfile.TemporaryDirectory() as directory:
    workload_path, result_path = pathlib.Path(directory, "workload.json"), pathlib.Path(directory, "result.json")
    workload_path.write_text(json.dumps(workload))
    for seed in range(1, 11):
        subprocess.run([os.environ["VIREO"], "sim", "--workload", workload_path, "--seed", str(seed), "--json", result_path,
                        "--replicas", "120", "--cost-factor", str(cost_factor)], check=True)
        if any(stream["on_time"] < 0.7 * stream["offered"] for stream in json.loads(result_path.read_text())["streams"]):
            sys.exit(1)
