#!/usr/bin/env python3
"""AC2: an idle reserved stream must be on time behind a bulk backlog of over half of its deadline.

Two workers take 200 ms per batch plus 50 ms per document. "bulk" (1 min) keeps about 35 s of backlog. "web" (800 ms, reserved) sends three
requests every 12 s; with --control, every 6 s.
"""
from traffic import *

STAGES = [{"name": "model", "effect": "none", "max_batch": 64}]
STREAMS = [{"name": "web", "deadline": "800ms", "reserved_rate": 2}, {"name": "bulk", "deadline": "1m"}]
PERIOD_SECONDS = 6 if IS_CONTROL else 12
with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 2, lambda item: 0.05, setup_seconds=0.2)
    cluster.wait_for_workers(2)
    warm_up = cluster.start_load("web", 2, 10)
    cluster.start_requests("bulk", list_poisson_times(10, 10)).result()
    print("bulk:", count_codes(cluster.run_load("bulk", 600, 2, lambda index: (b"x", "wait=accept"))))
    bulk = cluster.start_load("bulk", 30, 3 * PERIOD_SECONDS, lambda index: (b"x", "wait=accept"))
    answers = cluster.start_requests("web", [(1 + index // 3) * PERIOD_SECONDS + index % 3 * 0.05 for index in range(9)]).result()
    print("bulk:", count_codes(bulk.result()))
print("web:", ", ".join(f"{answer.code} {answer.latency:.2f} s" for answer in answers))
missed_count = sum(answer.code != "on_time" for answer in answers)
print(f"web requests late or refused, of {len(answers)}: {missed_count}")
sys.exit(missed_count > 2)
