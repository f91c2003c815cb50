#!/usr/bin/env python3
"""ZL1 to ZL4: a tenth of "reference" in three zones, on a fleet that holds it without any one zone or without half of its workers.

The argument names the fault. Its goal must hold on each of ten seeds, and the script stops at the first that misses.
"""
import json, os, pathlib, subprocess, sys, tempfile

SEED_COUNT = 10
# 72 replicas hold the workload.
TWO_CELLS, ONE_CELL = ["--replicas", "108", "--cells", "2", "--dispatchers", "4"], ["--replicas", "144"]
# Each case has its fault, its flags, and the time after which 99% must be on time. The leaders are in zone a.
CASES = {
    "lost-leaders": ({"kind": "kill", "target": "zone:a"}, TWO_CELLS, 1000),
    "slow-leaders": ({"kind": "delay", "target": "zone:a", "delay_ms": 100}, TWO_CELLS, 2000),
    "flapping": ({"kind": "partition", "target": "zone:b", "for_s": 5, "flap": {"on_s": 0.5, "off_s": 4}}, ONE_CELL, 2000),
    "preemption": ({"kind": "kill", "target": "worker:*", "count": 72}, ONE_CELL, None),
}


def simulate(seed: int) -> dict:
    with tempfile.TemporaryDirectory() as directory:
        workload_path, result_path = pathlib.Path(directory, "workload.json"), pathlib.Path(directory, "result.json")
        workload_path.write_text(json.dumps(workload))
        subprocess.run([os.environ["VIREO"], "sim", "--workload", workload_path, "--seed", str(seed), "--json", result_path, "--zones", "3", "--gateways", "3",
                        "--machine-cores", "4", *flags], check=True, stdout=subprocess.DEVNULL)
        return json.loads(result_path.read_text())


def meets_goal(result: dict) -> bool:
    if max_recovery_ms is None:
        reserved = [stream for stream in result["streams"] if stream["deadline_ms"] == 150]
        refused_count, offered_count = (sum(stream[key] for stream in reserved) for key in ("refused", "offered"))
        print(f"{refused_count} of {offered_count} reserved requests of 150 ms were refused, expected at most 1%")
        return refused_count <= 0.01 * offered_count
    recovery_ms = result["faults"][0]["on_time_again_ms"]
    print(f"on time again after {recovery_ms} ms, expected at most {max_recovery_ms}")
    return recovery_ms is not None and round(recovery_ms) <= max_recovery_ms


fault, flags, max_recovery_ms = CASES[sys.argv[1]]
workload = json.loads(pathlib.Path("workloads/reference.json").read_text())
workload.update(warmup_s=4, duration_s=8, faults=[{"at_s": 1, **fault}])
for stream in workload["streams"]:
    stream["rate"] /= 10
if max_recovery_ms is None:  # the surplus that must be refused first
    workload["events"] = [{"kind": "rate", "target": "team-01", "factor": 3, "at_s": 0}]
sys.exit(not all(meets_goal(simulate(seed)) for seed in range(1, SEED_COUNT + 1)))
