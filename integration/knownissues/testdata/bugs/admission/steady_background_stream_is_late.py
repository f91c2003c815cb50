#!/usr/bin/env python3
"""BG1: under an autoscaler, steady background requests with a deadline of 200 s must be 99% on time beside a third of the workload demo."""
import json, os, pathlib, subprocess, sys, tempfile

workload = json.loads(pathlib.Path("workloads/demo.json").read_text()) | {"warmup_s": 60, "duration_s": 300}
for stream in workload["streams"]:
    stream["rate"] /= 3
documents = {"size_kib": {"median": 140, "sigma": 0.7, "max": 4096}, "types": {"pdf": 0.7, "scan": 0.3}}
workload["streams"] += [{"name": "loose", "rate": 200, "deadline_ms": 20_000, **documents},
                        {"name": "backfill", "class": "background", "rate": 300, "deadline_ms": 200_000, **documents}]
with tempfile.TemporaryDirectory() as directory:
    workload_path, result_path = pathlib.Path(directory, "workload.json"), pathlib.Path(directory, "result.json")
    workload_path.write_text(json.dumps(workload))
    subprocess.run([os.environ["VIREO"], "sim", "--workload", workload_path, "--autoscale", "--json", result_path], check=True)
    backfill = json.loads(result_path.read_text())["streams"][-1]
sys.exit(backfill["on_time"] < 0.99 * backfill["offered"])
