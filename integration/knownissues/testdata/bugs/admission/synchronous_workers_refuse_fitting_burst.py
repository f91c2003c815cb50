#!/usr/bin/env python3
"""AE5: an idle cluster must accept a burst that it can finish inside the deadline.

Eight workers take 500 ms per document. The stream has no reservation and a deadline of 5 s, and sends 76 within 1.5 s every 8 s.
The last of those needs 4 s. --control sends 60.
"""
from traffic import *

STAGES = [{"name": "model", "effect": "none", "max_batch": 1}]
STREAMS = [{"name": "s", "deadline": "5s"}]
BURST_COUNT, BURST_SIZE, PERIOD_SECONDS = 5, 60 if IS_CONTROL else 76, 8

with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 8, lambda item: 0.5)
    cluster.wait_for_workers(8)
    cluster.run_load("s", 10, 10)
    answers = cluster.start_requests("s", [1 + index // BURST_SIZE * PERIOD_SECONDS + index % BURST_SIZE * 0.02
                                           for index in range(BURST_COUNT * BURST_SIZE)]).result()
print_timeline("burst", answers, PERIOD_SECONDS)
sys.exit(count_codes(answers).get("overloaded", 0) > BURST_COUNT)
