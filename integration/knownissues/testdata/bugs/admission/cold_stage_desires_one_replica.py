#!/usr/bin/env python3
"""AD1: desired_replicas must follow the load of a new, slow stage.

One worker takes 2 s per document. Two requests arrive per second for 40 s, which needs four workers.
--control first warms the cost model with 40 documents.
"""
from traffic import *

STAGES = [{"name": "model", "effect": "none", "max_batch": 1}]
STREAMS = [{"name": "s", "deadline": "10m"}]

with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 1, lambda item: 2)
    cluster.wait_for_workers(1)
    for index in range(40 if IS_CONTROL else 1):
        cluster.complete_request(f"first-{index}")
    print(count_codes(cluster.run_load("s", 2, 40, lambda index: (b"x", "wait=accept"))))
    desired_count = cluster.sum_metric("vireo_stage_desired_replicas")
print("desired replicas:", desired_count)
sys.exit(desired_count < 4)
