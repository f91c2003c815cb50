#!/usr/bin/env python3
"""An at_most_once batch fits the timeout (scheduling.md; HF9).

Every document takes 1.1 s of a timeout of 2 s. 120 lone requests are followed by a burst of 60. --control uses documents of 0.7 s.
"""
from traffic import *

STAGES = [{"name": "model", "effect": "at_most_once", "max_batch": 16, "timeout": "2s"}]
STREAMS = [{"name": "s", "deadline": "10m"}]

with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 8, lambda item: 0.7 if IS_CONTROL else 1.1)
    cluster.wait_for_workers(8)
    print("light traffic:", count_codes(cluster.run_load("s", 5, 24)))
    counts = count_codes(cluster.run_load("s", 600, 0.1))
print("burst: expected no effect_unknown, got", counts)
sys.exit("effect_unknown" in counts)
