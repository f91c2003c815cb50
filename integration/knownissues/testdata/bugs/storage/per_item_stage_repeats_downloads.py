#!/usr/bin/env python3
"""An at_most_once batch that fits its timeout and its deadline ends on time, also if its stage starts the items one by one.

Eight downloads run in parallel and take 2.2 s of the timeout of 4 s. The handler takes no time, and the deadline is 10 s.
--control omits the worker's --concurrency 4, so that the handler gets the whole batch.
"""
import threading
from log_cluster import IS_CONTROL, LogCluster, count_answers, run_case, wait_until
from mock_store import MockStore


def check_requests_are_late() -> bool:
    store, is_busy, is_released = MockStore(), threading.Event(), threading.Event()
    keys = [f"large-{index}" for index in range(8)]

    def handle_batch(items: list[dict]) -> list[dict]:
        if items[0]["key"] == "busy":
            is_busy.set()
            is_released.wait(60)
        return [{"output": ""} for _ in items]

    with LogCluster(f"""stages: [{{name: model, effect: at_most_once, timeout: 4s}}]
streams: [{{name: s, deadline: 10s, reserved_rate: 200}}]
{store.settings}""") as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_node("worker", "model0", "--stage", "model", "--handler-url", f"http://127.0.0.1:{cluster.serve(handle_batch)}/",
                           *([] if IS_CONTROL else ["--concurrency", "4"]))
        for _ in range(50):
            cluster.wait_until_serving()
        store.transfer_seconds = 2.2
        wait_until(lambda: cluster.call("POST", "busy", b"probe", "wait=accept")["http_status"] == 202)
        wait_until(is_busy.is_set)
        for key in keys:
            wait_until(lambda: cluster.call("POST", key, bytes(300_000), "wait=accept&size_bytes=5")["http_status"] == 202)
        is_released.set()
        answers = [cluster.call("GET", key, query="wait=outcome") for key in keys]
    assert all(answer["http_status"] == 200 for answer in answers), answers
    late_count = sum(answer.get("completed_late", False) for answer in answers)
    print(f"expected 0 late requests, got {late_count} of {count_answers(answers)}")
    return late_count > 0


run_case(check_requests_are_late)
