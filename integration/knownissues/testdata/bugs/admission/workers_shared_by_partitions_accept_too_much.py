#!/usr/bin/env python3
"""PS1: with two workers of "classify" for three partitions, 99% of the accepted requests of "demo" must be on time.

--control puts the same cells and workers in one partition.
"""
import json, os, pathlib, subprocess, sys, tempfile

with tempfile.TemporaryDirectory() as directory:
    path = pathlib.Path(directory, "result.json")
    subprocess.run([os.environ["VIREO"], "sim", "--workload", "demo", "--cells", "3", "--partitions", "1" if "--control" in sys.argv else "3",
                    "--replicas", "18,18,18,2,18,18", "--warmup", "4s", "--duration", "4s", "--json", path], check=True)
    result = json.loads(path.read_text())
sys.exit(result["on_time"] < 0.99 * (result["offered"] - result["refused"]))
