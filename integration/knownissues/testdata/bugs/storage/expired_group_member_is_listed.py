#!/usr/bin/env python3
"""CAN5, RT3: a deadline_exceeded outcome lists as completed exactly the stages whose effects are in the feed.

The transactional stages scan and extract form a group. scan returns 0.5 s after the deadline of a fail_late request, so extract never gets
it and has no effect. The outcome must not list extract with a batch size. --control runs the same stages without the group.
"""
from clock_cluster import *

GROUP = "" if IS_CONTROL else ", group: parse"
SETTINGS = f"""stages: [{{name: scan, effect: transactional{GROUP}}}, {{name: extract, effect: transactional{GROUP}}}]
streams: [{{name: s, deadline: 1s, reserved_rate: 20, fail_late: true}}]"""


def check_listed_stages():
    run_stages = []

    def create_handler(stage):
        def handle_batch(items):
            if any(item["key"] == "slow" for item in items):
                run_stages.append(stage)
                time.sleep(1.5 * (stage == "scan"))
            return [{"output": "AAAA", "effect": "AAAA"} for _ in items]
        return handle_batch

    with ClockCluster(SETTINGS) as cluster:
        cluster.initialize()
        cluster.start_nodes()
        if IS_CONTROL:
            for stage in ("scan", "extract"):
                cluster.start_workers(create_handler(stage), stage=stage)
        else:
            cluster.start_node("worker", "parse", "--stage", "parse", *(
                flag for stage in ("scan", "extract") for flag in ("--member", stage, "--handler-url", f"http://127.0.0.1:{cluster.serve(create_handler(stage))}/")))
        cluster.wait_until_serving()
        wait_until(lambda: cluster.call("POST", "slow", b"x")["http_status"] == 200)
        answer = cluster.call("GET", "slow")
    listed_stages = [entry["name"] for entry in answer["stages"] if entry["batch_size"] > 0]
    print(describe_answer(answer), answer["stages"])
    print(f"stages listed with a batch size: {listed_stages}; stages that ran: {run_stages}")
    return listed_stages != run_stages


run_case(check_listed_stages)
