#!/usr/bin/env python3
"""An at_most_once batch fits the timeout (scheduling.md; HF9).

Every document takes 0.4 s, except the first of the cluster's life, an empty one that takes 10 ms. 120 lone requests follow, then a burst of 150.
--control makes the first document like the others.
"""
from traffic import *

STAGES = [{"name": "model", "effect": "at_most_once", "max_batch": 16, "timeout": "4s"}]
STREAMS = [{"name": "s", "deadline": "10m"}]

with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 8, lambda item: 0.4 if item.get("payload") else 0.01)
    cluster.wait_for_workers(8)
    cluster.complete_request("first", b"x" if IS_CONTROL else b"")
    print("light traffic:", count_codes(cluster.run_load("s", 10, 12)))
    counts = count_codes(cluster.run_load("s", 1500, 0.1))
print("burst: expected no effect_unknown, got", counts)
sys.exit("effect_unknown" in counts)
