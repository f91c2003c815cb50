#!/usr/bin/env python3
"""BK1: requests that batch_by keeps from sharing a batch must be refused when they do not fit, not accepted and late.

--control gives all requests the same value.
"""
from traffic import *

STAGES = [{"name": "model", "effect": "none", "batch_by": ["language"]}]
STREAMS = [{"name": "s", "deadline": "2s", "reserved_rate": 200}]

with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 4, lambda item: 0.001, setup_seconds=0.04)
    cluster.wait_for_workers(4)
    cluster.run_load("s", 200, 3)
    counts = count_codes(cluster.run_load("s", 200, 8, lambda index: (b"x", "", None, f"language={0 if IS_CONTROL else index}")))
print("expected at most 1% late, got", counts)
sys.exit(counts.get("late", 0) > counts.get("on_time", 0) / 99)
