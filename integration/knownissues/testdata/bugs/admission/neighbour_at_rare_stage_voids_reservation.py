#!/usr/bin/env python3
"""A neighbour's documents at a stage that 3% of a reserved stream's requests reach must not get its other requests refused.

"scan" (10 ms) ends 97% of the documents of "web" (500 ms, 20 requests/s of 40 reserved) with final. "ocr" has one worker, which takes 10 ms
for "web" and 3 s for "bulk" (deadline 60 s, no reservation, one request per 4 s). --control leaves "bulk" out.
"""
from variants import *

STAGES = [{"name": "scan", "effect": "none"}, {"name": "ocr", "effect": "none", "max_batch": 1}]
STREAMS = [{"name": "web", "deadline": "500ms", "reserved_rate": 40}, {"name": "bulk", "deadline": "60s", "route": ["ocr"]}]
with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("scan", 2, lambda item: 0.01, get_result=lambda item: {"output": "", "final": get_payload(item) != b"scan"})
    cluster.start_workers("ocr", 1, lambda item: 3 if get_payload(item) == b"bulk" else 0.01)
    cluster.wait_for_workers(3)
    bulk = cluster.start_requests("bulk", [] if IS_CONTROL else range(10, 58, 4), lambda index: (b"bulk",))
    answers = cluster.run_load("web", 20, 60, lambda index: (b"scan" if index % 33 == 32 else b"text",))
    print("bulk:", count_codes(bulk.result()))
print_timeline("web", answers, 10)
print("total:", count_codes(answers))
sys.exit(count_refusals(answers) > 0.05 * len(answers))
