#!/usr/bin/env python3
"""AB6: an idle cluster must accept a burst that it can finish inside a short deadline.

Two workers take 40 ms per document. The deadline is 900 ms. 38 requests arrive at once, which is 760 ms of work. --control sends 24.
"""
from traffic import *

STAGES = [{"name": "model", "effect": "none", "max_batch": 1}]
STREAMS = [{"name": "s", "deadline": "900ms"}]
BURST_COUNT, BURST_SIZE, PERIOD_SECONDS = 3, 24 if IS_CONTROL else 38, 6

with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 2, lambda item: 0.04)
    cluster.wait_for_workers(2)
    cluster.run_load("s", 15, 8)
    answers = cluster.start_requests("s", [(1 + index // BURST_SIZE) * PERIOD_SECONDS for index in range(BURST_COUNT * BURST_SIZE)]).result()
print_timeline("burst", answers, PERIOD_SECONDS)
sys.exit(count_refusals(answers) > 0)
