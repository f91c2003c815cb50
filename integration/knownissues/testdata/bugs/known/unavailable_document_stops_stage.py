#!/usr/bin/env python3
"""A document for which a Go handler always returns ErrUnavailable should not remove the workers again and again (QD3).

--control sends an ordinary document.
"""
from fixtures import *

MAX_LEAVE_COUNT = 20
WORKER_NAMES = ("worker-0", "worker-1")


def count_leaves() -> int:
    return sum(cluster.read_process_log(name).count("returning ErrUnavailable") for name in WORKER_NAMES)


def has_outcome() -> bool:
    return cluster.read_request("document").get("status") in ("succeeded", "failed")


with Deployment([{"name": "scan", "effect": "none", "max_attempts": 3}], [{"name": "s", "deadline": "2s"}]) as cluster:
    source = pathlib.Path(__file__).resolve().with_name("unavailable_stage.go")
    cluster.binary = cluster.directory / "stage"
    subprocess.run(["go", "build", "-o", cluster.binary, source], cwd=source.parent, check=True)
    for name in WORKER_NAMES:
        cluster.start_process(name, f"{cluster.cluster_directory}/worker", name)
    cluster.complete_request("first")
    cluster.accept_request("document", b"x" if IS_CONTROL else b"poison")
    require(poll_until(lambda: has_outcome() or count_leaves() > MAX_LEAVE_COUNT, 120), "the request neither ends nor runs")
    leave_count = count_leaves()
print(f"times that a worker left: expected at most {MAX_LEAVE_COUNT}, got {leave_count}")
sys.exit(leave_count > MAX_LEAVE_COUNT)
