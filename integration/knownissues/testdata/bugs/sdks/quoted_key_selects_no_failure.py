#!/usr/bin/env python3
"""A request is submitted as "k1", with the quotes, and fails. The same spelling should name it in the list of failures, in a retry
and in an explanation. --control writes the key without quotes everywhere.
"""
import sys
sys.dont_write_bytecode = True
from client_cluster import *


def check() -> tuple[bool, str]:
    with create_echo_cluster({"keep_failed": "1h"}) as cluster:
        cluster.start_stages(model=lambda _: {"error": {"code": "bad", "message": "bad"}})
        key = "k1" if IS_CONTROL else '"k1"'
        escaped = urllib.parse.quote(key)
        wait_until(lambda: cluster.call_gateway("POST", "/v1/streams/s/requests", b"x", {"Idempotency-Key": key})[1].get("status") == "failed", "the failure")
        read_status = cluster.call_gateway("GET", f"/v1/streams/s/requests/{escaped}")[1]["status"]
        _, listing = cluster.call_gateway("GET", f"/v1/streams/s/failures?key={escaped}")
        explanation_status, _ = cluster.call_gateway("GET", f"/v1/explanation?stream=s&key={escaped}")
        retry_status, retry = cluster.call_gateway("POST", f"/v1/streams/s/retries?key={escaped}")
        return not listing["failures"], f"read: {read_status}; {len(listing['failures'])} failures; explanation: {explanation_status}; retry: {retry_status} {retry}"


run_case(check)
