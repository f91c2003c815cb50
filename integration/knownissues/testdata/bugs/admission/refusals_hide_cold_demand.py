#!/usr/bin/env python3
"""AE6: desired_replicas of a cold stage must not fall once the excess load is refused.

One worker; 2 requests/s of 2 s each need over 4 workers. --control extends the deadline from 60 s to 300 s, so that none is refused.
"""
from traffic import *

STAGES = [{"name": "model", "effect": "none", "max_batch": 1}]
STREAMS = [{"name": "s", "deadline": "300s" if IS_CONTROL else "60s"}]

with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 1, lambda item: 2)
    cluster.wait_for_workers(1)
    load = cluster.start_load("s", 2, 40, lambda index: (b"x" * 2000, "wait=accept"))
    desired_counts: list[float] = []
    for _ in range(10):
        time.sleep(3.9)
        desired_counts.append(cluster.sum_metric("vireo_stage_desired_replicas"))
    print(count_codes(load.result()), "desired_replicas every 4 s:", desired_counts)
sys.exit(min(desired_counts[4:]) < 4)
