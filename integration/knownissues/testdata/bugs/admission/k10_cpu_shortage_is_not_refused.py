#!/usr/bin/env python3
"""K10: a cluster that is short of CPU must refuse requests, not accept and miss them.

"vireo bench" runs the reference workload at 2,100 requests/s. The cluster's processes are confined to one CPU, and the
load generator keeps the others. --control leaves the cluster on all CPUs, of which it needs about two.
"""
import contextlib, json, os, pathlib, subprocess, sys, tempfile, time

RATE_FACTOR, REPLICA_COUNT = 0.035, 50


def list_descendant_threads(process_id):
    for children_file in pathlib.Path(f"/proc/{process_id}/task").glob("*/children"):
        for child_id in children_file.read_text().split():
            yield from map(int, os.listdir(f"/proc/{child_id}/task"))
            yield from list_descendant_threads(child_id)


workload = json.loads(pathlib.Path("workloads/reference.json").read_text())
workload.update(warmup_s=8, duration_s=15)
for stream in workload["streams"]:
    stream["rate"] *= RATE_FACTOR
with tempfile.TemporaryDirectory() as directory:
    pathlib.Path(directory, "workload.json").write_text(json.dumps(workload))
    bench = subprocess.Popen([os.path.abspath(os.environ["VIREO"]), "bench", "--workload", "workload.json",
                              "--replicas", str(REPLICA_COUNT), "--json", "report.json"], cwd=directory,
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while bench.poll() is None:
            with contextlib.suppress(OSError):
                for thread_id in [] if "--control" in sys.argv else list_descendant_threads(bench.pid):
                    os.sched_setaffinity(thread_id, {max(os.sched_getaffinity(0))})
            time.sleep(1)
    finally:
        bench.terminate()
        bench.wait()
    if not pathlib.Path(directory, "report.json").exists():
        print("setup failed: vireo bench wrote no report")
        sys.exit(2)
    report = json.loads(pathlib.Path(directory, "report.json").read_text())
print({name: report[name] for name in ("offered", "on_time", "late", "refusal_codes", "overhead_ms")}, "elections:", len(report.get("elections", [])))
tight_streams = [stream for stream in report["streams"] if stream["deadline_ms"] == 150]
print("streams of 150 ms:", {name: sum(stream[name] for stream in tight_streams) for name in ("on_time", "late", "refused")})
print(f"late, of {report['accepted']} accepted requests: {report['late']}")
sys.exit(report["late"] > 0.05 * report["accepted"] or report["on_time"] < 0.2 * report["offered"])
