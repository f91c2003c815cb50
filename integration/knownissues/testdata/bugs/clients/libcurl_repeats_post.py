#!/usr/bin/env python3
"""After a gateway's crash, one libcurl call must not run twice (B4), or with --key be refused although it runs (B2).

libcurl has another User-Agent and Accept, so the gateway lets it reuse a connection. --control keeps the default Accept.
"""
from support import *

HAS_KEY = "--key" in sys.argv
has_crashed = threading.Event()


def compute_output(payload: bytes) -> bytes:
    has_crashed.wait()
    return payload


with CountingChain([{"name": "s", "deadline": "1m", "reserved_rate": 5}], compute_output, effect="at_most_once") as cluster:
    gateway, first_port = cluster.start_gateway()
    has_crashed.set()
    cluster.complete_request("warm-up")
    wait_until(lambda: send_http(first_port, "POST", "/v1/streams/s/requests", cluster.token, b"x")[0] == 200)
    has_crashed.clear()
    url = f"http://127.0.0.1:{Proxy(lambda _: cluster.port if b'target' in cluster.payloads else first_port).port}/v1/streams/s/requests"
    options = ["-sS", "--noproxy", "*", "-H", f"Authorization: Bearer {cluster.token}", "-A", "importer",
               *["-H", "Accept: application/json"] * (not IS_CONTROL)]
    client = subprocess.Popen(["curl", *options, "-o", os.devnull, f"{url}/absent", "--next", *options, *["-H", "Idempotency-Key: k"] * HAS_KEY,
                               "--data-binary", "target", url], stdout=subprocess.PIPE, text=True)
    wait_until(lambda: b"target" in cluster.payloads)
    if HAS_KEY:
        cluster.streams[0]["paused"] = True
        cluster.apply_config()
        wait_until(lambda: get_code(cluster.post_request(b"x", "wait=accept")) == "stream_paused")
    gateway.kill()
    gateway.wait()
    has_crashed.set()
    response = client.communicate(timeout=90)[0]
run_count = cluster.payloads.count(b"target")
print(f"runs at an at_most_once stage: expected 1, got {run_count}; the response is {response[:100]!r}")
sys.exit(run_count > 1 or '"refused"' in response)
