#!/usr/bin/env python3
"""AC6: of bursts that exceed the capacity, 99% of the accepted requests must be on time.

Two stages of two workers take exponentially distributed times of 60 ms per document. Every 8 s, 150 requests (3 s) arrive at once; 40 with --control.
"""
from traffic import *

STAGES = [{"name": name, "effect": "none", "max_batch": 4} for name in ("first", "second")]
STREAMS = [{"name": "s", "deadline": "3s"}]
generator = random.Random(1)
with LoadedChain(STAGES, STREAMS) as cluster:
    for stage in STAGES:
        cluster.start_workers(stage["name"], 2, lambda item: generator.expovariate(1 / 0.06))
    cluster.wait_for_workers(4)
    cluster.start_requests("s", list_poisson_times(20, 8)).result()
    count = 40 if IS_CONTROL else 150
    answers = cluster.start_requests("s", [1 + index // count * 8 + index % count * 0.002 for index in range(5 * count)]).result()
print_timeline("s", answers, 8)
print("total:", count_codes(answers))
sys.exit(count_codes(answers).get("late", 0) > 0.01 * (len(answers) - count_refusals(answers)))
