#!/usr/bin/env python3
"""NVX2: the prefetched content of cancelled requests fills the worker's room, so a later slow document waits for 5 min.

The store sends 40 MB/s on each connection, and the timeout is 3 s. Two documents of 135 MB are cancelled during their prefetches.
A third should then succeed in about 10 s, as it does with --control, which omits the first two.
"""
import http.server
import os
import time
from typing import Any

from connector_cluster import IS_CONTROL, Cluster, MockBucket, poll_until, require, run_case, serve_http, wait_until

BYTES_PER_SECOND, CHUNK_BYTES, DOCUMENT_BYTES, WAIT_S = 40_000_000, 400_000, 135_000_000, int(os.environ.get("WAIT_S", 30))
download_times: list[float] = []


class ThrottledWriter:
    def __init__(self, writer: Any) -> None:
        self.writer = writer

    def __getattr__(self, name: str) -> Any:
        return getattr(self.writer, name)

    def write(self, content: bytes) -> None:
        start_time = time.monotonic()
        if len(content) == DOCUMENT_BYTES:
            download_times.append(start_time)
        for offset in range(0, len(content), CHUNK_BYTES):
            time.sleep(max(0, start_time + offset / BYTES_PER_SECOND - time.monotonic()))
            self.writer.write(content[offset:offset + CHUNK_BYTES])


def throttle_connection(request: http.server.BaseHTTPRequestHandler) -> None:
    if not isinstance(request.wfile, ThrottledWriter):
        request.wfile = ThrottledWriter(request.wfile)


def check_case() -> tuple[bool, str]:
    stages = [{"name": "scan", "timeout": "3s", "replicas": 1, "max_batch": 1, "protocol": "document", "send": "payload",
               "handler_url": f"http://127.0.0.1:{serve_http(lambda *_: (200, b'', {}))}/"}]
    with Cluster(stages, [{"name": "s", "deadline": "10m"}], object_store={"url": MockBucket(throttle_connection).url}) as cluster:
        for key in () if IS_CONTROL else ("first", "second"):
            download_times.clear()
            cluster.submit_until_accepted("s", key, bytes(DOCUMENT_BYTES))
            wait_until(lambda: len(download_times) >= 2)  # the second download is the prefetch
            answer = cluster.call_gateway("DELETE", f"/v1/streams/s/requests/{key}")
            require(answer["status"] == "failed", f"the cancel got {answer}")
        download_times.clear()
        cluster.submit_until_accepted("s", "third", bytes(DOCUMENT_BYTES))
        start_time = time.monotonic()
        poll_until(lambda: cluster.get_request("s", "third", "wait=accept")["status"] != "accepted", WAIT_S)
        answer = cluster.get_request("s", "third", "wait=accept")
        return answer["status"] == "accepted", (f"the document is {answer['status']} after {time.monotonic() - start_time:.0f} s "
                                                f"and {len(download_times)} downloads: {answer.get('progress') or answer['error']}")


run_case(check_case)
