#!/usr/bin/env python3
"""NCL6 (ACC11, UP7): one worker that cannot reach the store stays in its pool, and makes large requests late beside idle workers.

A stage has three healthy workers, and a fourth whose access key the store rejects. The load is two uploads a second with a deadline of 800 ms.
--control gives the fourth worker a valid key. --at-most-once has small payloads, and an at_most_once stage with large outputs.
"""
import collections
import concurrent.futures
import http.server
import os
import sys
import time

from connector_cluster import IS_CONTROL, Cluster, HttpResponse, Json, MockBucket, encode_base64, run_case

IS_AT_MOST_ONCE = "--at-most-once" in sys.argv
DOCUMENT, OUTPUT = (b"d", b"t" * 300_000) if IS_AT_MOST_ONCE else (b"d" * 300_000, b"")


def deny_revoked_key(request: http.server.BaseHTTPRequestHandler) -> HttpResponse | None:
    return (403, b"<Error><Code>InvalidAccessKeyId</Code></Error>", {}) if "Credential=revoked" in request.headers["Authorization"] else None


def extract_text(_: Json) -> Json:
    time.sleep(0.02)
    return {"output": encode_base64(OUTPUT)}


def check_case() -> tuple[bool, str]:
    stages = [{"name": "extract", "replicas": 3, "effect": "at_most_once" if IS_AT_MOST_ONCE else "none", "timeout": "5s", "handler": extract_text}]
    with Cluster(stages, [{"name": "scans", "deadline": "800ms"}], object_store={"url": MockBucket(deny_revoked_key).url}) as cluster:
        for index in range(50):
            cluster.submit_request("scans", f"warmup-{index}", DOCUMENT)
        os.environ["AWS_ACCESS_KEY_ID"] = "test" if IS_CONTROL else "revoked"
        cluster.start_command("worker", "--cluster-dir", "data/cluster/worker", "--name", "fourth", "--stage", "extract",
                              "--handler-url", stages[0]["handler_url"], log_name="worker")
        time.sleep(2)

        def submit_document(index: int) -> str:
            time.sleep(index / 2)
            answer = cluster.submit_request("scans", f"scan-{index}", DOCUMENT)
            return answer["error"]["code"] if answer["error"] else "late" if answer["late"] else "succeeded"

        with concurrent.futures.ThreadPoolExecutor(60) as pool:
            statuses = list(pool.map(submit_document, range(60)))
        is_named = "fourth" in cluster.run_command("status")[1]
        return statuses[30:].count("effect_unknown" if IS_AT_MOST_ONCE else "late") > 1, f"first 15 s: {dict(collections.Counter(statuses[:30]))}; then: {dict(collections.Counter(statuses[30:]))}; status names the worker: {is_named}"


run_case(check_case)
