#!/usr/bin/env python3
"""NVA2 (REF5, REF9): after two large split documents, the stream's small reserved requests are deadline_infeasible beside idle slots.

A part takes 60 ms on one of four slots. The stream scans (1 s, reserved_rate 5) sends 2 documents of two parts a second, without part_count.
The stream other, without a reservation, uses 60% of the slots.
Trigger: two documents of 400 parts, with their part_count and a deadline of 120 s, have ended before. --control sends one.
--warm precedes them with 50 small documents, and sends eight large ones.
"""
import sys, time
from workers_cluster import IS_CONTROL, Cluster, Load, classify_answer, decode, echo, encode, require, run_case

IS_WARM = "--warm" in sys.argv


def split_items(items):
    return [{"output": "", "parts": [{"payload": encode("page")}] * int(decode(item["payload"]))} for item in items]


def check_small_documents():
    stages = [{"name": "split", "effect": "none", "split": {"max_parts": 2000}}, {"name": "ocr", "effect": "none", "max_batch": 1},
              {"name": "join", "effect": "none", "join": {"from": "split"}}]
    handlers = {"split": split_items, "ocr": lambda items: echo(items, 0.06), "join": lambda items: [{"output": ""}] * len(items)}
    with Cluster(stages, [{"name": "scans", "deadline": "1s", "reserved_rate": 5}, {"name": "other", "deadline": "1s"}]) as cluster:
        for name, handler in handlers.items():
            cluster.start_worker(name, {name: handler}, "--slots", "4", "--shared-service")
        cluster.submit_until_accepted("other", "first", "2")
        Load(cluster, "scans" if IS_WARM else "other", 10, 5, "2").wait_for_answers()
        for index in range(1 if IS_CONTROL else 8 if IS_WARM else 2):
            answer = cluster.submit_until_accepted("scans", f"large-{index}", "400", "part_count=400&deadline_ms=120000")
            require(classify_answer(answer) == "on_time", str(answer))
        time.sleep(1)
        seconds = 120 if "--long" in sys.argv else 25
        other = Load(cluster, "other", 20, seconds, "2", is_random=True)
        small = Load(cluster, "scans", 2, seconds, "2").wait_for_answers()
        print("other:", other.wait_for_answers().describe_answers())
        print(" ".join(record[2][:2] for record in sorted(small.records, key=lambda record: record[0])))
    return small.compute_on_time_share() < 0.9, f"small documents: {small.describe_answers()}"


run_case(check_small_documents)
