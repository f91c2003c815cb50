#!/usr/bin/env python3
"""A worker must be used again after a pause, and small requests continue while the object store is down (uploads.md, Failures).

The only worker of an at_most_once stage has an output that waits for the store, and is paused for 1 s. --control omits the pause.
"""
from clock_cluster import *
import pathlib, tempfile


def handle_batch(items):
    return [{"output": "AAAA" * (100_000 if item["key"].startswith("large") else 1)} for item in items]


def check_small_request():
    with tempfile.TemporaryDirectory() as directory:
        (store := pathlib.Path(directory) / "store").mkdir()
        settings = f"""stages: [{{name: model, effect: at_most_once, timeout: 1m}}]
streams: [{{name: s, deadline: 5m, reserved_rate: 10}}]
object_store: {{url: "{store.as_uri()}"}}"""
        with ClockCluster(settings) as cluster:
            cluster.initialize()
            cluster.start_nodes()
            cluster.start_workers(handle_batch)
            wait_until(lambda: cluster.call("POST", "large-stored", b"x").get("status") == "succeeded")
            time.sleep(3)
            store.rename(store.with_name("unmounted"))
            wait_until(lambda: cluster.call("POST", "large-waiting", b"x", "wait=accept")["http_status"] == 202)
            for signal_number in (signal.SIGCONT if IS_CONTROL else signal.SIGSTOP, signal.SIGCONT):
                time.sleep(1)
                cluster.processes["model0"].send_signal(signal_number)
            time.sleep(3)
            outcome = describe_answer(cluster.call("POST", "small", b"x", timeout=10))
    print(f"a small request 3 s after the pause: expected succeeded, got {outcome}")
    return outcome != "succeeded"


run_case(check_small_request)
