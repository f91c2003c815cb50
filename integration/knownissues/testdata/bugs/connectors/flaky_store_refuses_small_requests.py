#!/usr/bin/env python3
"""NDH5: while 70% of the store's calls fail, a stream without a reservation that never uses the store is refused as overloaded.

Six workers can serve 120 requests/s. The load is 50 small requests/s and 2 requests/s with large outputs. --control has no errors.
"""
import collections
import concurrent.futures
import http.server
import random
import threading
import time

from connector_cluster import IS_CONTROL, Cluster, HttpResponse, Json, MockBucket, encode_base64, run_case

RATE, is_failing = 50, threading.Event()


def deny_some_calls(_: http.server.BaseHTTPRequestHandler) -> HttpResponse | None:
    is_denied = is_failing.is_set() and not IS_CONTROL and random.random() < 0.7
    return (403, b"<Error><Code>AccessDenied</Code></Error>", {}) if is_denied else None


def handle_item(item: Json) -> Json:
    time.sleep(0.05)
    return {"output": encode_base64(b"t" * 300_000 if item["key"].startswith("large") else b"")}


def check_case() -> tuple[bool, str]:
    stages = [{"name": "a", "group": "g", "replicas": 6, "max_batch": 1, "handler": handle_item}, {"name": "b", "group": "g", "handler": lambda _: {"output": ""}}]
    streams = [{"name": "small", "deadline": "1s"}, {"name": "large", "deadline": "120s"}]
    with Cluster(stages, streams, object_store={"url": MockBucket(deny_some_calls).url}) as cluster:
        for index in range(40):
            cluster.submit_request("small", f"warmup-{index}")
        start_time, futures = time.monotonic(), []
        with concurrent.futures.ThreadPoolExecutor(400) as pool:
            for index in range(RATE * 36):
                time.sleep(max(0, start_time + index / RATE - time.monotonic()))
                if index == 4 * RATE:
                    is_failing.set()
                futures.append(pool.submit(cluster.submit_request, "small", f"small-{index}"))
                if index % (RATE // 2) == 0:
                    pool.submit(cluster.submit_request, "large", f"large-{index}")
            is_failing.clear()
        answers = [future.result() for future in futures[4 * RATE:]]
        counts = collections.Counter(answer["error"]["code"] if answer["error"] else "late" if answer["late"] else "on_time" for answer in answers)
        return counts["overloaded"] > 0, f"the small requests were {dict(counts)}"


run_case(check_case)
