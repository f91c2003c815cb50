#!/usr/bin/env python3
"""A reserved stream that never sends must not get another stream refused.

WORKERS (1) workers take 100 ms per batch plus 2 ms per document. "bulk" (deadline 5 s) sends 150 requests/s per worker, about half of
the capacity. "web" (150 ms) reserves 1 request/s and sends nothing. --control removes its reservation.
"""
from variants import *

worker_count = int(get_option("WORKERS", 1))
STAGES = [{"name": "model", "effect": "none", "max_batch": 64}]
STREAMS = [{"name": "web", "deadline": "150ms", "reserved_rate": 0 if IS_CONTROL else 1}, {"name": "bulk", "deadline": "5s"}]
with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", worker_count, lambda item: 0.002, setup_seconds=0.1)
    cluster.wait_for_workers(worker_count)
    cluster.start_requests("bulk", list_poisson_times(40, 8)).result()
    answers = cluster.run_load("bulk", get_option("RATE", 150) * worker_count, 30)
print_timeline("bulk", answers, 5)
sys.exit(count_codes(answers).get("on_time", 0) < 0.95 * len(answers))
