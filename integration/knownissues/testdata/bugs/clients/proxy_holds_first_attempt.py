#!/usr/bin/env python3
"""A first attempt that a proxy holds must not run after its marked resend has finished and expired (B4).

The proxy connects to the gateway only after the retention of 2 s. --control uses a retention of 1 h.
"""
from support import *

is_released, payload, path = threading.Event(), b"charge", "/v1/streams/s/requests"
streams = [{"name": "s", "deadline": "10s", "reserved_rate": 10, "retention": "1h" if IS_CONTROL else "2s"}]
with CountingChain(streams, effect="at_most_once") as cluster:
    cluster.complete_request("warm-up")
    proxy = Proxy(lambda _: is_released.wait() and cluster.port)
    statuses: list[int] = []
    first_attempt = threading.Thread(
        target=lambda: statuses.append(send_http(proxy.port, "POST", path, cluster.token, payload, "key", timeout=120)[0]), daemon=True)
    first_attempt.start()
    require(get_code(cluster.post_request(payload, "elapsed_ms=1", key="key")) == "succeeded", "the resend did not succeed")
    wait_until(lambda: IS_CONTROL or get_code(cluster.call_gateway("GET", f"{path}/key")) == "not_found")
    is_released.set()
    first_attempt.join()
    require(statuses and statuses[0] not in (429, 503, 504), f"the first attempt got {statuses}")
run_count = cluster.payloads.count(payload)
print(f"runs at an at_most_once stage: expected 1, got {run_count}")
sys.exit(run_count > 1)
