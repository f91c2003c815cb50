#!/usr/bin/env python3
"""K13: four hanging documents of an unreserved stream must not stop a pool of four for a reserved stream.

"web" reserves 40 requests/s and sends 20. "other" sends four documents, 30 ms apart, that never return;
the stage's timeout is 10 s. With --control they take 10 ms like all others.
"""
from traffic import *

STAGES = [{"name": "model", "effect": "none", "timeout": "10s"}]
STREAMS = [{"name": "web", "deadline": "500ms", "reserved_rate": 40}, {"name": "other", "deadline": "500ms"}]
hang_start_times = []


def get_item_seconds(item):
    if item["stream"] == "web" or IS_CONTROL:
        return 0.01
    hang_start_times.append(time.monotonic())
    return 60


with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 4, get_item_seconds)
    cluster.wait_for_workers(4)
    cluster.run_load("web", 30, 3)
    cluster.start_requests("other", [1, 1.03, 1.06, 1.09], lambda index: (b"x", "wait=accept"))
    answers = cluster.run_load("web", 20, 20)
print_timeline("web", answers, 5)
print("hanging runs started at:", [round(started_at - hang_start_times[0], 2) for started_at in hang_start_times])
missed_count = sum(answer.code != "on_time" for answer in answers)
print(f"web requests refused or late, of {len(answers)}: {missed_count}")
sys.exit(missed_count > 0.05 * len(answers))
