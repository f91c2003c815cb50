#!/usr/bin/env python3
"""REV1 (B2, REF9): without part_count, a document that needs 5 s of 2 s is accepted and late, although the stream's earlier ones were as large.

Four slots take 100 ms for each of 200 parts. --control passes part_count.
"""
from workers_cluster import IS_CONTROL, Cluster, classify_answer, decode, echo, encode, require, run_case


def split_items(items: list[dict]) -> list[dict]:
    return [{"output": "", "parts": [{"payload": encode("page")}] * int(decode(item["payload"]))} for item in items]


def check_large_document() -> tuple[bool, str]:
    stages = [{"name": "split", "effect": "none", "split": {"max_parts": 500}}, {"name": "ocr", "effect": "none", "max_batch": 1},
              {"name": "join", "effect": "none", "join": {"from": "split"}}]
    handlers = {"split": split_items, "ocr": lambda items: echo(items, 0.1), "join": lambda items: [{"output": ""}] * len(items)}
    with Cluster(stages, [{"name": "scans", "deadline": "2s"}, {"name": "other", "deadline": "10s"}]) as cluster:
        for name, handler in handlers.items():
            cluster.start_worker(name, {name: handler}, "--slots", "4", "--shared-service")
        for index in range(50):
            cluster.submit_until_accepted("other", f"small-{index}", "1")
        for index in range(2):
            answer = cluster.submit_until_accepted("scans", f"earlier-{index}", "200", "deadline_ms=120000")
            require(classify_answer(answer) == "on_time", str(answer))
        code = classify_answer(cluster.submit("scans", "large", "200", "part_count=200" if IS_CONTROL else ""))
    return code == "late", f"200 parts: {code}"


run_case(check_large_document)
