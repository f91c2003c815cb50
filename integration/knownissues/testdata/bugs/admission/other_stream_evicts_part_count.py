#!/usr/bin/env python3
"""Another stream's 130 document types must not make admission forget that a stream's requests have 10 parts.

Four workers take 50 ms for each part, so 16 requests fit the deadline of 2 s. 60 arrive at once. --control uses one type.
"""
import sys

from traffic import *

STAGES = [{"name": "split", "effect": "none", "split": {"max_parts": 10}}, {"name": "ocr", "effect": "none", "max_batch": 1},
          {"name": "join", "effect": "none", "join": {"from": "split"}}]
with LoadedChain(STAGES, [{"name": "s", "deadline": "2s"}, {"name": "other", "deadline": "2s"}]) as cluster:
    cluster.start_workers("split", 1, lambda item: 0.001,
                          get_result=lambda item: {"output": ""} | ({"parts": [{"payload": "eA=="}] * 10} if item["stream"] == "s" else {}))
    cluster.start_workers("ocr", 4, lambda item: 0.05)
    cluster.start_workers("join", 1, lambda item: 0.001)
    cluster.wait_for_workers(6)
    print("before:", count_codes(cluster.run_load("s", 4, 10)))
    print("other:", count_codes(cluster.run_load("other", 30, 4.34, lambda index: (b"x", f"type=t{0 if IS_CONTROL else index}"))))
    time.sleep(1)
    counts = count_codes(cluster.start_requests("s", [0] * 60).result())
print("burst:", counts)
sys.exit(counts.get("late", 0) > 0)
