#!/usr/bin/env python3
"""The unfinished requests of a cell must stay within its byte budget of 1 GiB (REF4).

5,000 small documents are accepted before the first stage returns 250 KiB for each, and the second stage is slower. --control returns 25 KiB.
"""
from clock_cluster import *

BUDGET_BYTES, REQUEST_COUNT = 1 << 30, 5000
SETTINGS = """stages: [{name: render, effect: none, max_batch: 16, timeout: 5m}, {name: index, effect: none, max_batch: 16, timeout: 5m}]
streams: [{name: s, deadline: 1h, reserved_rate: 5}]"""


def check_byte_budget() -> bool:
    output = base64.b64encode(os.urandom((25 if IS_CONTROL else 250) << 10)).decode()
    is_render_open, is_index_open = threading.Event(), threading.Event()
    rendered_keys: set[str] = set()

    def render_items(items: list[dict]) -> list[dict]:
        is_render_open.wait()
        rendered_keys.update(item["key"] for item in items)
        return [{"output": "" if is_index_open.is_set() else output} for _ in items]

    def index_items(items: list[dict]) -> list[dict]:
        is_index_open.wait()
        return [{"output": ""} for _ in items]

    def read_unfinished_bytes() -> float:
        leader = cluster.find_leader()
        return cluster.read_node_metric(leader, "vireo_unfinished_bytes") if leader else 0

    with ClockCluster(SETTINGS) as cluster:
        cluster.initialize()
        cluster.start_nodes()
        is_render_open.set()
        is_index_open.set()
        cluster.start_workers(render_items, stage="render")
        cluster.start_workers(index_items, stage="index")
        cluster.callback(is_index_open.set)
        cluster.callback(is_render_open.set)
        cluster.wait_until_serving()
        is_render_open.clear()
        is_index_open.clear()
        submit_requests(cluster, b"scan", REQUEST_COUNT)
        is_render_open.set()
        peak_bytes, end = 0.0, time.monotonic() + 240
        while peak_bytes <= BUDGET_BYTES and len(rendered_keys) < REQUEST_COUNT:
            if time.monotonic() > end:
                raise TimeoutError(f"{len(rendered_keys)} requests were rendered, expected {REQUEST_COUNT}")
            time.sleep(0.1)
            peak_bytes = max(peak_bytes, read_unfinished_bytes())
        print(f"vireo_unfinished_bytes reached {peak_bytes:.0f}, and the budget is {BUDGET_BYTES}")
    return peak_bytes > BUDGET_BYTES


run_case(check_byte_budget)
