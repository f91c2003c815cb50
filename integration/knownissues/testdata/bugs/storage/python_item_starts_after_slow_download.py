#!/usr/bin/env python3
"""A per-item handler starts no item in the second half of the timeout (stages.md, Timeouts; vireo.stage.per_item).

At an at_most_once stage with a timeout of 12 s, a small request shares a batch with a large one, whose download takes 10 s.
A call of the Python stage takes 2.5 s. --control leaves the store fast.
"""
import os, subprocess, sys, time
from log_cluster import IS_CONTROL, LogCluster, describe_answer, find_port, run_case, wait_until
from mock_store import MockStore

SERVICE = """
import os, time
from vireo import stage
def handle_item(item):
    while item.key == "busy" and not os.path.exists("released"):
        open("started", "w").close()
        time.sleep(0.02)
    time.sleep(2.5 * (item.key == "small"))
    return b"sent"
stage.serve({"model": stage.per_item(handle_item)})
"""


def check_request_ends_in_doubt() -> bool:
    store, port = MockStore(), find_port()
    with LogCluster(f"""stages: [{{name: model, effect: at_most_once, timeout: 12s}}]
streams: [{{name: s, deadline: 5m, reserved_rate: 200}}]
{store.settings}""") as cluster:
        cluster.initialize()
        cluster.start_nodes()
        service = cluster.start(sys.executable, "-c", SERVICE, PORT=str(port), PYTHONPATH=os.path.abspath("python/src"))
        cluster.start_node("worker", "model0", "--stage", "model", "--handler-url", f"http://127.0.0.1:{port}/model")
        for _ in range(50):
            cluster.wait_until_serving()
        for key, payload in {"busy": b"x", "small": b"x", "large": bytes(300_000)}.items():
            wait_until(lambda: cluster.call("POST", key, payload, "wait=accept&size_bytes=5")["http_status"] == 202)
            wait_until((cluster.directory / "started").exists)
        store.transfer_seconds = 0 if IS_CONTROL else 10
        (cluster.directory / "released").touch()
        wait_until(lambda: cluster.call("GET", "small")["http_status"] == 200)
        status = describe_answer(cluster.call("GET", "small"))
        time.sleep(1)
        print(f"the small request: expected succeeded, got {status}; exit status of the service: {service.poll()}")
    return status != "succeeded"


run_case(check_request_ends_in_doubt)
