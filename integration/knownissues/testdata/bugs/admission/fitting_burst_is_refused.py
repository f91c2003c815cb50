#!/usr/bin/env python3
"""An idle cluster must accept a burst that it can finish inside the deadline.

Two workers take 100 ms per document. The deadline is 10 s. 170 requests arrive within 0.3 s, which is 8.5 s of work. --control sends 100.
"""
from variants import *

STAGES = [{"name": "model", "effect": "none", "max_batch": 1}]
STREAMS = [{"name": "s", "deadline": "10s", "reserved_rate": get_option("RESERVED_RATE", 0)}]
request_count = 100 if IS_CONTROL else 170
with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 2, lambda item: 0.1)
    cluster.wait_for_workers(2)
    cluster.run_load("s", 8, 10)
    time.sleep(3)
    answers = cluster.start_requests("s", [0.3 * index / request_count for index in range(request_count)]).result()
print_timeline("s", answers, 5)
sys.exit(count_refusals(answers) > 0)
