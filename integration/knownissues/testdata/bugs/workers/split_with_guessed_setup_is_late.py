#!/usr/bin/env python3
"""NVA5 (B2, REF9): with the default max_batch and after only lone parts, a part_count that needs 5 s of 2 s is accepted and late.

Four slots take 100 ms for each part. --control sets max_batch: 1, as REV1's script does.
"""
import time
from workers_cluster import IS_CONTROL, Cluster, Load, classify_answer, decode, echo, encode, run_case


def split_items(items):
    return [{"output": "", "parts": [{"payload": encode("page")}] * int(decode(item["payload"]))} for item in items]


def check_large_document():
    stages = [{"name": "split", "effect": "none", "split": {"max_parts": 500}}, {"name": "ocr", "effect": "none", **({"max_batch": 1} if IS_CONTROL else {})},
              {"name": "join", "effect": "none", "join": {"from": "split"}}]
    handlers = {"split": split_items, "ocr": lambda items: echo(items, 0.1 * len(items)), "join": lambda items: [{"output": ""}] * len(items)}
    with Cluster(stages, [{"name": "scans", "deadline": "2s"}]) as cluster:
        for name, handler in handlers.items():
            cluster.start_worker(name, {name: handler}, "--slots", "4", "--shared-service")
        cluster.submit_until_accepted("scans", "first", "1")
        Load(cluster, "scans", 5, 10, "1", "part_count=1").wait_for_answers()
        started_at = time.monotonic()
        code = classify_answer(cluster.submit("scans", "large", "200", "part_count=200"))
        return code == "late", f"200 parts: {code} after {time.monotonic() - started_at:.1f} s"


run_case(check_large_document)
