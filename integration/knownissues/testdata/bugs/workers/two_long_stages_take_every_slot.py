#!/usr/bin/env python3
"""NVA3 (ACC10, REF5, ACC9): on a machine, two stages with long batches take the slot that a reserved tight stream is to keep.

One machine of two slots hosts scan, ocr and index. The stream previews (400 ms, reserved) sends 4 requests of 10 ms a second to scan.
The streams imports and archives (60 s, no reservation) each send one document of 1 s every 2.5 s, to ocr and to index.
--control sends both to ocr. --three has three slots, and each stream sends two documents at a time.
"""
import sys, time
from workers_cluster import IS_CONTROL, Cluster, Load, echo, run_case

SLOT_COUNT = 3 if "--three" in sys.argv else 2


def check_previews():
    def handle_document(items):
        return echo(items, len(items))

    stages = [{"name": name, "effect": "none", "max_batch": 1} for name in ("scan", "ocr", "index")]
    streams = [{"name": "previews", "deadline": "400ms", "reserved_rate": 5, "route": ["scan"]}, {"name": "imports", "deadline": "60s", "route": ["ocr"]},
               {"name": "archives", "deadline": "60s", "route": ["ocr" if IS_CONTROL else "index"]}]
    with Cluster(stages, streams) as cluster:
        cluster.start_worker("m0", {"scan": echo, "ocr": handle_document, "index": handle_document}, "--slots", str(SLOT_COUNT), "--shared-service")
        for stream in streams:
            cluster.submit_until_accepted(stream["name"], "first")
        measured_from, previews = time.monotonic() + 10, Load(cluster, "previews", 4, 35)
        time.sleep(5)
        documents = [Load(cluster, name, 0.4, 30) for name in ("imports", "archives") * (SLOT_COUNT - 1)]
        print([load.wait_for_answers().describe_answers() for load in documents])
        previews.wait_for_answers()
    return previews.compute_on_time_share(measured_from) < 0.93, f"previews: {previews.describe_answers(measured_from)}"


run_case(check_previews)
