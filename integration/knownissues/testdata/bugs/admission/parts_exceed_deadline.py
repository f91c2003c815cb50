#!/usr/bin/env python3
"""A request whose part_count needs 5 s of a deadline of 2 s must be refused. Four workers take 100 ms for each part."""
import sys

from traffic import *

STAGES = [{"name": "split", "effect": "none", "split": {"max_parts": 500}}, {"name": "ocr", "effect": "none", "max_batch": 1},
          {"name": "join", "effect": "none", "join": {"from": "split"}}]
with LoadedChain(STAGES, [{"name": "s", "deadline": "2s"}]) as cluster:
    cluster.start_workers("split", 1, lambda item: 0.001,
                          get_result=lambda item: {"output": "", "parts": [{"payload": "eA=="}] * int(base64.b64decode(item["payload"]))})
    cluster.start_workers("ocr", 4, lambda item: 0.1)
    cluster.start_workers("join", 1, lambda item: 0.001)
    cluster.wait_for_workers(6)
    print("4 parts:", count_codes(cluster.run_load("s", 5, 10, lambda index: (b"4", "part_count=4"))))
    answers = cluster.start_requests("s", [1, 9, 17], lambda index: (b"200", "part_count=200")).result()
print("200 parts:", [(answer.code, round(answer.latency, 2)) for answer in answers])
sys.exit(any(answer.code == "late" for answer in answers))
