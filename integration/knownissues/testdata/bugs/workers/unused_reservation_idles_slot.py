#!/usr/bin/env python3
"""NVA1 (REF7, REF5, ACC9): on machines, an unused reservation keeps a slot idle, and admission still counts that slot.

One machine of two slots hosts ocr and scan. The stream imports (5 s, reserved) sends 3 documents of 0.5 s a second to ocr, which need 1.5 slots.
Trigger: the stream previews (300 ms, route scan) has a reserved_rate, and sends nothing. --control gives it none.
--unreserved removes the reservation of imports. --four has four slots and 6.8 documents a second.
"""
import sys, threading, time
from workers_cluster import IS_CONTROL, Cluster, Load, echo, run_case

SLOT_COUNT, RATE = (4, 6.8) if "--four" in sys.argv else (2, 3)
running_counts, semaphore = [], threading.Semaphore(SLOT_COUNT)
running = set()


def handle_ocr(items):
    running.add(threading.get_ident())
    running_counts.append((time.monotonic(), len(running)))
    results = echo(items, 0.5 * len(items))
    running.discard(threading.get_ident())
    return results


def check_imports():
    stages = [{"name": "ocr", "effect": "none", "max_batch": 1}, {"name": "scan", "effect": "none"}]
    streams = [{"name": "previews", "deadline": "300ms", "reserved_rate": 0 if IS_CONTROL else 1, "route": ["scan"]},
               {"name": "imports", "deadline": "5s", "reserved_rate": 0 if "--unreserved" in sys.argv else RATE, "route": ["ocr"]}]
    with Cluster(stages, streams) as cluster:
        cluster.start_worker("m0", {"ocr": handle_ocr, "scan": echo}, "--slots", str(SLOT_COUNT), "--shared-service")
        cluster.submit_until_accepted("previews", "first")
        cluster.submit_until_accepted("imports", "first")
        measured_from = time.monotonic() + 15
        imports = Load(cluster, "imports", RATE * 0.95, 40).wait_for_answers()
        print(cluster.run_command("status").stdout)
    peak = max(count for at, count in running_counts if at > measured_from)
    return imports.compute_on_time_share(measured_from) < 0.9, f"imports: {imports.describe_answers(measured_from)}; at most {peak} of {SLOT_COUNT} slots ran"


run_case(check_imports)
