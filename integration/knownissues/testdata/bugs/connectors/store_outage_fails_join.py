#!/usr/bin/env python3
"""NCL3 (UP7): for 5 min after a failed read, a worker reads each object twice, and joins that fitted their timeout fail for good.

The store answers a GET in 100 ms. A join of 160 parts downloads them in about 2.1 s, and its timeout is 3 s.
Trigger: the store denies reads for 2 s while one request is at the join. A second request is submitted after the store has recovered.
--hang uses a store without latency, which hangs for 20 s when the second request reaches the join. --control omits the denial.
--default-timeout has 1,600 parts and the default timeout of 30 s, and takes minutes.
"""
import http.server
import sys
import time

from connector_cluster import IS_CONTROL, Cluster, HttpResponse, Json, MockBucket, encode_base64, require, run_case, wait_until

HAS_HANG, HAS_DEFAULT_TIMEOUT = "--hang" in sys.argv, "--default-timeout" in sys.argv
PART_COUNT = 1600 if HAS_DEFAULT_TIMEOUT else 800 if HAS_HANG else 160
PAGE_TEXT = encode_base64(b"t" * (4_400_000 // PART_COUNT))  # above a part's share of 4 MiB, so it is an object
denial_end_time = hang_end_time = 0.0


def intercept_request(request: http.server.BaseHTTPRequestHandler) -> HttpResponse | None:
    time.sleep(max(hang_end_time - time.monotonic(), 0))
    if request.command != "GET":
        return None
    time.sleep(0 if HAS_HANG else 0.1)
    return (403, b"<Error><Code>AccessDenied</Code></Error>", {}) if time.monotonic() < denial_end_time else None


def split_document(item: Json) -> Json:
    return {"output": "", "parts": item["size_bytes"] * [{"payload": ""}]}


def check_case() -> tuple[bool, str]:
    global denial_end_time, hang_end_time
    stages = [{"name": "split", "split": {"max_parts": 2000}, "handler": split_document}, {"name": "page", "handler": lambda _: {"output": PAGE_TEXT}},
              {"name": "join", "join": {"from": "split"}, "timeout": "30s" if HAS_DEFAULT_TIMEOUT else "3s", "handler": lambda _: {"output": ""}}]
    with Cluster(stages, [{"name": "scans", "deadline": "10m"}], object_store={"url": MockBucket(intercept_request).url}) as cluster:

        def queue_at_join(key: str, payload: bytes, part_count: int) -> None:
            require(cluster.run_command("stage", "hold", "join")[0] == 0, "the hold failed")
            cluster.submit_until_accepted("scans", key, payload, f"size_bytes={part_count}")
            wait_until(lambda: cluster.get_request("scans", key)["progress"].get("stage") == "join")

        def release_join(key: str) -> Json:
            require(cluster.run_command("stage", "release", "join")[0] == 0, "the release failed")
            wait_until(lambda: cluster.get_request("scans", key)["status"] != "accepted", 300)
            return cluster.get_request("scans", key)

        queue_at_join("first", b"d" * 300_000, 1)
        denial_end_time = time.monotonic() + (0 if IS_CONTROL else 2)
        require(release_join("first")["status"] == "succeeded", "the first request failed")
        queue_at_join("second", b"d", PART_COUNT)
        hang_end_time = time.monotonic() + (20 if HAS_HANG else 0)
        answer = release_join("second")
        return answer["status"] != "succeeded", f"the second request {answer['status']}: {answer['error']}; at the join: {answer['stages'][-1]}"


run_case(check_case)
