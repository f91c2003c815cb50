#!/usr/bin/env python3
"""With fail_late, a request starts no stage once its deadline has passed (configuration.md, streams).

The network holds a worker's links from before a request's acceptance until 0.5 s after its deadline. --control omits that.
"""
from fixtures import *

DEADLINE_SECONDS = 1
start_time_by_key = dict[str, float]()


def handle_request(method: str, path: str, body: bytes) -> tuple[int, bytes, dict]:
    items = json.loads(body)["items"] if method == "POST" else []
    start_time_by_key.update((item["key"], time.monotonic()) for item in items)
    return 200, json.dumps({"results": echo(items, 0)}).encode(), {"Content-Type": "application/json"}


def check_request_starts_late(key: str) -> bool:
    wait_until(lambda: cluster.post_request(b"x", "", "s", os.urandom(8).hex()).get("status") == "succeeded")
    if not IS_CONTROL:
        cluster.partition_nodes(["worker-charge"], [member["name"] for member in cluster.cells[0]["members"]])
    is_accepted = cluster.post_request(b"x", "wait=accept", "s", key).get("request_id")
    time.sleep(DEADLINE_SECONDS + 0.5)
    healed_at = time.monotonic()
    cluster.heal_partitions()
    if is_accepted:
        print(cluster.wait_for_codes([key], 60))
    return start_time_by_key.get(key, 0) > healed_at


with Deployment([{"name": "charge", "effect": "at_most_once"}],
                [{"name": "s", "deadline": f"{DEADLINE_SECONDS}s", "reserved_rate": 10, "fail_late": True}], uses_proxy=True) as cluster:
    cluster.start_stage_worker("charge", serve_http(handle_request))
    has_started_late = any(check_request_starts_late(f"key-{index}") for index in range(8))
print(f"a handler was called over 0.5 s after the deadline: expected False, got {has_started_late}")
sys.exit(has_started_late)
