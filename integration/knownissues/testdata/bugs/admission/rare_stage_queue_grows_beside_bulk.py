#!/usr/bin/env python3
"""AC5: beside a loose stream too, the queue of a stage that 1 of 16 requests reach must stay bounded.

"s" (3 s) sends 80 requests/s. The 5 requests/s that reach "ocr" overload it 2.5 times. "bulk" (1 h) sends "ocr" one request per 5 s, unless --control.
"""
from traffic import *

STAGES = [{"name": "triage", "effect": "none"}, {"name": "ocr", "effect": "none", "max_batch": 1}]
STREAMS = [{"name": "s", "deadline": "3s"}, {"name": "bulk", "deadline": "1h", "route": ["ocr"]}]
SECONDS, counts, backlogs = 75, collections.Counter(), []


def get_payload(item: dict) -> bytes:
    return base64.b64decode(item["payload"])


def count_item(stage: str, item: dict, seconds: float) -> float:
    counts[stage] += get_payload(item) == b"scan"
    return seconds


with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("triage", 2, lambda item: count_item("triage", item, 0.001), get_result=lambda item: {"output": "", "final": get_payload(item) != b"scan"})
    cluster.start_workers("ocr", 1, lambda item: count_item("ocr", item, 0.5))
    cluster.wait_for_workers(3)
    cluster.start_requests("bulk", [] if IS_CONTROL else range(0, SECONDS, 5), lambda index: (b"bulk", "wait=accept"))
    load = cluster.start_load("s", 80, SECONDS, lambda index: (b"scan" if index % 16 == 15 else b"text", "wait=accept"))
    for _ in range(5):
        time.sleep(SECONDS / 5)
        backlogs.append((counts["triage"] - counts["ocr"]) * 0.5)
    print_timeline("s", load.result(), 15)
print("seconds of work that wait for ocr, every 15 s:", backlogs)
sys.exit(backlogs[-1] > 20)
