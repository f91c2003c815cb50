#!/usr/bin/env python3
"""NVX1: after one oversized document, a worker downloads another stream's documents one at a time, although the store is healthy.

The store sends 1 MB/s on each connection, for any number of connections. The timeout is 2 s, and the worker has 16 slots.
The stream "normal" sends 4 documents/s of 1.1 MB, which occupy under 5 slots. "other" sends one document of 2.5 MB, and none with --control.
"""
import collections
import concurrent.futures
import http.server
import os
import time
from typing import Any

from connector_cluster import IS_CONTROL, Cluster, MockBucket, require, run_case

BYTES_PER_SECOND, CHUNK_BYTES, REQUEST_RATE = 1_000_000, 20_000, 4
NORMAL_BYTES, OVERSIZED_BYTES = int(os.environ.get("NORMAL_BYTES", 1_100_000)), 2_500_000


class ThrottledWriter:
    def __init__(self, writer: Any) -> None:
        self.writer = writer

    def __getattr__(self, name: str) -> Any:
        return getattr(self.writer, name)

    def write(self, content: bytes) -> None:
        start_time = time.monotonic()
        for offset in range(0, len(content), CHUNK_BYTES):
            time.sleep(max(0, start_time + offset / BYTES_PER_SECOND - time.monotonic()))
            self.writer.write(content[offset:offset + CHUNK_BYTES])


def throttle_connection(request: http.server.BaseHTTPRequestHandler) -> None:
    if not isinstance(request.wfile, ThrottledWriter):
        request.wfile = ThrottledWriter(request.wfile)


def check_case() -> tuple[bool, str]:
    stages = [{"name": "scan", "timeout": "2s", "replicas": 16, "slots": 16, "max_batch": 1, "handler": lambda _: {"output": ""}}]
    streams = [{"name": "normal", "deadline": "8s", "reserved_rate": REQUEST_RATE}, {"name": "other", "deadline": "10m"}]
    with Cluster(stages, streams, object_store={"url": MockBucket(throttle_connection).url}) as cluster:
        def submit_document(key: str) -> str:
            answer = cluster.call_gateway("POST", "/v1/streams/normal/requests", bytes(NORMAL_BYTES),
                                          {"Idempotency-Key": key, "Vireo-First-Sent": str(time.time()), "Vireo-Wait-Ms": "9000"})
            if answer["error"]:
                return answer["error"]["code"]
            return "on_time" if answer["status"] == "succeeded" and not answer["late"] else "late"

        def run_load(prefix: str, duration_s: int) -> collections.Counter[str]:
            start_time, futures = time.monotonic(), []
            with concurrent.futures.ThreadPoolExecutor(100) as pool:
                for index in range(duration_s * REQUEST_RATE):
                    time.sleep(max(0, start_time + index / REQUEST_RATE - time.monotonic()))
                    futures.append(pool.submit(submit_document, f"{prefix}-{index}"))
            return collections.Counter(future.result() for future in futures)

        before = run_load("before", 6)
        require(before["on_time"] >= 0.9 * before.total(), f"the first requests were {dict(before)}")
        if not IS_CONTROL:
            cluster.submit_until_accepted("other", "oversized", bytes(OVERSIZED_BYTES))
            time.sleep(10)
            print("the oversized document:", cluster.get_request("other", "oversized", "wait=accept")["status"])
        after = run_load("after", int(os.environ.get("DURATION_S", 15)))
        return after["on_time"] < 0.9 * after.total(), f"the normal documents were {dict(before)} before, and {dict(after)} afterwards"


run_case(check_case)
