#!/usr/bin/env python3
"""B2, REF5: while long documents occupy three of four workers, admission accepts more than the fourth can serve on time.

web (2 s) sends 15 documents/s of 0.2 s each, which need three workers.
Trigger: the five documents of imports take 20 s each. With --control they take 0.1 s.
Refusing everything does not pass: the imports must succeed, and web must get half of what one worker can serve.
"""
import random
import time
from scheduling_cluster import IS_CONTROL, Cluster, Load, Service, run_case, send_burst

IMPORT_COUNT, WEB_SECONDS, WEB_COST_SECONDS = 5, 14, 0.2
MIN_ON_TIME_COUNT = WEB_SECONDS / WEB_COST_SECONDS / 2


def build_document(cost: float) -> str:
    return f"{cost} " + "x" * int(cost * 10000)


def check_accepted_requests() -> tuple[bool, str]:
    streams = [{"name": "web", "deadline": "2s", "reserved_rate": 20}, {"name": "imports", "deadline": "10m"}]
    with Cluster([{"name": "ocr", "max_batch": 1, "timeout": "60s"}], streams) as cluster:
        cluster.start_workers("ocr", Service(), 4)
        cluster.wait_until_serving("web", 0.02)
        Load(cluster, "web", 10, 10, lambda: build_document(random.choice([0.02, 0.05, 0.2, 0.5]))).wait_for_answers()
        Load(cluster, "imports", 2, 8, lambda: build_document(random.choice([0.1, 1, 2]))).wait_for_answers()
        Load(cluster, "web", 10, 3, build_document(0.02)).wait_for_answers()
        imports = send_burst(cluster, "imports", IMPORT_COUNT, build_document(0.1 if IS_CONTROL else 20))
        time.sleep(4)
        web = Load(cluster, "web", 15, WEB_SECONDS, build_document(WEB_COST_SECONDS)).wait_for_answers()
        imports.wait_for_answers()
    counts = web.count_answers()
    is_late = counts["late"] > 0.05 * (counts["late"] + counts["on_time"])
    is_starved = counts["on_time"] < MIN_ON_TIME_COUNT or imports.count_answers()["on_time"] < IMPORT_COUNT
    return is_late or is_starved, f"is_late={is_late}, is_starved={is_starved}; web: {web.describe_answers()}; imports: {imports.describe_answers()}"


run_case(check_accepted_requests)
