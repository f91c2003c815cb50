#!/usr/bin/env python3
"""HF1: a backlog of 8,000 one-byte requests must not fill the byte budget of another stream without a reservation.

That stream sends 200 KiB per request. --control gives it a reservation.
"""
from traffic import *
import concurrent.futures

STAGES = [{"name": "model", "effect": "none", "max_batch": 1}]
STREAMS = [{"name": "s", "deadline": "60s", "reserved_rate": 5 * IS_CONTROL}, {"name": "bulk", "deadline": "1h"}]


def submit_until_accepted(index: int) -> None:
    while cluster.post_request(stream="bulk", query="wait=accept", key=str(index))["status"] in ("refused", "unknown"):
        time.sleep(0.05)


with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 1, lambda item: 0.1)
    cluster.wait_for_workers(1)
    with concurrent.futures.ThreadPoolExecutor(32) as executor:
        list(executor.map(submit_until_accepted, range(8000)))
    answers = cluster.run_load("s", 5, 40, lambda index: (b"x" * (200 << 10),))
print("expected no refusal, got", count_codes(answers))
sys.exit(count_codes(answers).get("overloaded", 0) > len(answers) / 10)
