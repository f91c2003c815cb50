#!/usr/bin/env python3
"""One document that the service always defers must not pause the whole pool for a reserved stream.

Two workers, or three with --three-workers, serve "web", which sends half of its reservation. "other" (no reservation) sends a single document that the
service answers with retry_after_ms: 20000, as for a tenant over its quota. With --control that document succeeds.
"""
from traffic import *

STAGES = [{"name": "model", "effect": "none"}]
STREAMS = [{"name": "web", "deadline": "500ms", "reserved_rate": 40}, {"name": "other", "deadline": "2s"}]
WORKER_COUNT = 3 if "--three-workers" in sys.argv else 2
deferral_times = []


def get_result(item):
    if item["stream"] == "web" or IS_CONTROL:
        return {"output": ""}
    deferral_times.append(time.monotonic())
    return {"error": {"message": "the tenant is over its quota", "retry_after_ms": 20000}}


with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", WORKER_COUNT, lambda item: 0.01, get_result=get_result)
    cluster.wait_for_workers(WORKER_COUNT)
    cluster.start_requests("other", [5], lambda index: (b"x", "wait=accept"))
    answers = cluster.run_load("web", 20, 30)
print_timeline("web", answers, 5)
print("attempts of the deferred document:", len(deferral_times))
judged = [answer for answer in answers if answer.sent_at >= 5]
missed_count = sum(answer.code != "on_time" for answer in judged)
print(f"web requests refused or late after that document, of {len(judged)}: {missed_count}")
sys.exit(missed_count > 0.05 * len(judged))
