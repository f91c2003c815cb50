"""NCO2: a canary's queue fills a backlog's start window, so the backlog stops beside idle stable workers.

There are eight stable slots, and one healthy canary slot with a share of 0.5. An interactive stream uses a third of the fleet, and the backlog's deadline is 12 h.
With --deadline there is no interactive load, and the backlog has 60 s, of which it needs 25 s. That variant needs a machine with spare CPU.
--control has the same workers without the key `canary`.
"""

import itertools
import json
import sys
import time

from disk_cluster import IS_CONTROL, BatchHandler, Cluster, Json, require, return_ok, run_case, start_thread, wait_until

HAS_INTERACTIVE_LOAD = "--deadline" not in sys.argv
ITEM_TIME_S, REQUEST_COUNT, DEADLINE_S, STABLE_SLOT_COUNT = 0.02, 10000, 60, 8


def send_interactive_load(cluster: Cluster) -> None:
    """Submit about 140 requests/s."""
    for round_index in itertools.count():
        requests = [{"key": f"u{round_index}-{index}", "text": "x"} for index in range(7)]
        start_thread(cluster.call_gateway, "POST", "/v1/streams/uploads/bulk", json.dumps({"requests": requests}).encode())
        time.sleep(0.05)


def check_case() -> tuple[bool, str]:
    finish_times: dict[str, list[float]] = {"old": [], "new": []}

    def create_handler(version: str, item_time_s: float) -> BatchHandler:
        def handle_batch(items: list[Json]) -> list[Json]:
            time.sleep(item_time_s * len(items))
            finish_times[version] += [time.monotonic() for item in items if item["stream"] == "backfill"]
            return return_ok(items)

        return handle_batch

    stage: Json = {"name": "scan", "effect": "none", "max_batch": 2}
    if not IS_CONTROL:
        stage["canary"] = {"version": "new", "share": 0.5}
    streams = [{"name": "backfill", "class": "background", "deadline": "12h" if HAS_INTERACTIVE_LOAD else f"{DEADLINE_S}s"}, {"name": "uploads", "deadline": "5s"}]
    with Cluster({"stages": [stage], "streams": streams}) as cluster:
        cluster.start_worker("stable", {"scan": create_handler("old", ITEM_TIME_S)}, "--slots", str(STABLE_SLOT_COUNT), "--shared-service", "--version", "old")
        cluster.start_worker("canary", {"scan": create_handler("new", ITEM_TIME_S)}, "--version", "new")
        cluster.submit_until_accepted("backfill", "first", query="")
        if HAS_INTERACTIVE_LOAD:
            start_thread(send_interactive_load, cluster)
            time.sleep(3)
        started_at = time.monotonic()
        for start in range(0, REQUEST_COUNT, 500):
            keys = [f"k{index}" for index in range(start, start + 500)]
            while keys:
                require(time.monotonic() < started_at + 10, "the backlog was not accepted in 10 s")
                answers = cluster.call_gateway("POST", "/v1/streams/backfill/bulk", json.dumps({"requests": [{"key": key, "text": "x"} for key in keys]}).encode())["answers"]
                keys = [key for key, answer in zip(keys, answers) if answer["status"] != "accepted"]
                time.sleep(0.02)
        if HAS_INTERACTIVE_LOAD:
            time.sleep(25)
            recent_count = sum(finished_at > time.monotonic() - 20 for times in finish_times.values() for finished_at in times)
            return recent_count < 1000, f"{recent_count} background requests ran in the last 20 s, and {sum(map(len, finish_times.values()))} of {REQUEST_COUNT} in all"
        wait_until(lambda: sum(map(len, finish_times.values())) > REQUEST_COUNT, DEADLINE_S + 15)
        elapsed_s = time.monotonic() - started_at
        time.sleep(1)
        sampled = [cluster.get_request("backfill", f"k{index}") for index in range(0, REQUEST_COUNT, 10)]
        late_count = sum(answer["status"] != "succeeded" or answer["completed_late"] for answer in sampled)
        busy_ratio = sum(finished_at < started_at + 25 for finished_at in finish_times["old"]) * ITEM_TIME_S / STABLE_SLOT_COUNT / 25
        return late_count > len(sampled) / 100, (
            f"{late_count} of {len(sampled)} sampled requests are late after {elapsed_s:.0f} s; the stable slots were {busy_ratio:.0%} busy in the first 25 s, "
            f"and the canary ran {len(finish_times['new'])} of {REQUEST_COUNT}")


run_case(check_case)
