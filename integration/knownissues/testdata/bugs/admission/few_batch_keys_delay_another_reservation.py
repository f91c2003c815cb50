#!/usr/bin/env python3
"""FG5: a reserved stream with 30 values of a batch_by option must not make another reserved stream late.

--control gives all requests the same value.
"""
from traffic import *

STAGES = [{"name": "model", "effect": "none", "batch_by": ["language"]}]
STREAMS = [{"name": "varied", "deadline": "400ms", "reserved_rate": 120}, {"name": "uniform", "deadline": "600ms", "reserved_rate": 40}]

with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 2, lambda item: 0.0005, setup_seconds=0.06)
    cluster.wait_for_workers(2)
    cluster.run_load("varied", 110, 3)
    varied = cluster.start_load("varied", 110, 10, lambda index: (b"x", "", None, f"language={0 if IS_CONTROL else index % 30}"))
    counts = count_codes(cluster.run_load("uniform", 35, 10))
    print("the stream with 30 values got", count_codes(varied.result()))
print("expected 99% of the other stream on time, got", counts)
sys.exit(counts.get("on_time", 0) < 0.99 * sum(counts.values()))
