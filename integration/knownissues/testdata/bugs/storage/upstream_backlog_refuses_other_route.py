#!/usr/bin/env python3
"""A backlog at one route's own stage gets no reserved request refused at a later stage that two routes share.

Both streams stay inside their reservations. The backlog needs 5 s of the shared stage, within 5 minutes.
--control takes the shared stage off the backlog's route; --unreserved gives neither stream a reservation.
"""
import collections, sys, time
from backlog import send_paced, submit_backlog
from log_cluster import IS_CONTROL, LogCluster, run_case

IS_RESERVED = "--unreserved" not in sys.argv
SETTINGS = f"""stages: [{{name: ocr, effect: none, max_batch: 4}}, {{name: model, effect: none, max_batch: 4}}]
streams: [{{name: s, deadline: 2s, reserved_rate: {400 * IS_RESERVED}, route: [model]}},
          {{name: bulk, deadline: 5m, reserved_rate: {15 * IS_RESERVED}, route: {"[ocr]" if IS_CONTROL else "[ocr, model]"}}}]"""


def create_handler(item_seconds: float):
    return lambda items: (time.sleep(item_seconds * len(items)), [{"output": ""} for _ in items])[1]


def check_other_route_is_refused() -> bool:
    with LogCluster(SETTINGS) as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(create_handler(0.05), 2, "ocr")
        cluster.start_workers(create_handler(0.01), 8)
        cluster.wait_until_serving("bulk")
        send_paced(cluster, "bulk", 15, 3)
        print("before the backlog:", dict(collections.Counter(send_paced(cluster, "s", 200, 3))))
        submit_backlog(cluster, "bulk", 4000)
        for _ in range(4):
            answers = collections.Counter(send_paced(cluster, "s", 200, 3))
            print("with the backlog:", dict(answers))
        return answers["overloaded"] > answers.total() / 10


run_case(check_other_route_is_refused)
