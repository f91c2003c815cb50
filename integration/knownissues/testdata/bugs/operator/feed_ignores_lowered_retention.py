#!/usr/bin/env python3
"""An outcome must leave an outcome feed without sinks after its own retention (SEC11).

The retention is lowered from 24h to 1s after one request. --control sends no request before the change.
"""
from deployment import *

streams = [{"name": "s", "deadline": "1s", "outcome_feed": True}]
delivered_keys: list[str] = []


def receive_webhook(method: str, path: str, body: bytes) -> tuple[int, bytes, dict[str, str]]:
    delivered_keys.append(json.loads(body)["data"]["key"])
    return 200, b"", {}


def complete_with_retention(key: str, retention: str) -> None:
    streams[0]["retention"] = retention
    wait_until(lambda: cluster.apply_config()[0] == 0)
    cluster.complete_request(key)


with Deployment([{"name": "model", "effect": "none"}], streams) as cluster:
    cluster.start_stage_worker("model", cluster.serve_batches(echo))
    if not IS_CONTROL:
        cluster.complete_request("long")
    complete_with_retention("short", "1s")
    wait_until(lambda: get_code(cluster.call_gateway("GET", "/v1/streams/s/requests/short")) == "not_found")
    time.sleep(6)  # the promise allows 5 s and 4% of the retention
    complete_with_retention("last", "24h")
    (cluster.directory / "webhook.secret").write_text("whsec_" + base64.b64encode(b"s" * 32).decode())
    cluster.start_process("sink", "sink", "webhook", "--stream", "s", "--webhook-url", serve_http(receive_webhook),
                          "--secret-file", "webhook.secret")
    wait_until(lambda: "last" in delivered_keys and re.search(r" webhook +\d+ +0 ", cluster.run_command("sink", "list")[1]))
print(f"a new sink: expected no outcome of the key short, got {sorted(delivered_keys)}")
sys.exit("short" in delivered_keys)
