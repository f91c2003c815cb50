#!/usr/bin/env python3
"""A few documents that outlast the deadline must not get the other documents of a reserved stream refused on an idle fleet.

Ten workers, 10 ms per document, deadline 500 ms, 20 requests/s of 40 reserved. SLOW_SHARE (0.2) of the documents, at random,
take 600 ms; their size is the same. The fleet is 26% busy. --control leaves them out.
"""
from variants import *

STAGES = [{"name": "model", "effect": "none", "max_batch": 1}]
STREAMS = [{"name": "s", "deadline": "500ms", "reserved_rate": 40}]
generator, slow_share = random.Random(1), 0 if IS_CONTROL else get_option("SLOW_SHARE", 0.2)
payloads = [b"slow" if generator.random() < slow_share else b"fast" for _ in range(1200)]
with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 10, lambda item: 0.6 if get_payload(item) == b"slow" else 0.01)
    cluster.wait_for_workers(10)
    answers = cluster.run_load("s", 20, 60, lambda index: (payloads[index],))
print_timeline("s", answers, 10)
print("total:", count_codes(answers))
sys.exit(count_refusals(answers) > 0.1 * len(answers))
