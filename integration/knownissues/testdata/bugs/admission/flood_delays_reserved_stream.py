#!/usr/bin/env python3
"""K12: periodic floods of an unreserved stream must leave a reserved stream on time.

Two workers take 40 ms per document. "web" (2 s) sends 40 requests every 2 s, of 25 per second reserved. "other" (1.5 s) sends 200/s for 4 s of every 10 s, unless --control.
"""
from traffic import *

STAGES = [{"name": "model", "effect": "none", "max_batch": 4}]
STREAMS = [{"name": "web", "deadline": "2s", "reserved_rate": 25}, {"name": "other", "deadline": "1.5s"}]
with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 2, lambda item: 0.04)
    cluster.wait_for_workers(2)
    cluster.start_load("other", 10, 4)
    cluster.run_load("web", 15, 5)
    flood = cluster.start_requests("other", [] if IS_CONTROL else [at for at in list_poisson_times(200, 30) if at % 10 < 4])
    answers = cluster.start_requests("web", [0.7 + index // 40 * 2 for index in range(600)]).result()
    print("web:", count_codes(answers), "other:", count_codes(flood.result()))
sys.exit(count_codes(answers).get("on_time", 0) < 0.98 * len(answers))
