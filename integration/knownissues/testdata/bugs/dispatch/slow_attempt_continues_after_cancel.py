#!/usr/bin/env python3
"""CAN4: no stage starts after the outcome "cancelled" has committed, unless a fault hid or duplicated a copy.

One call of decode takes 13 s, inside its timeout of 30 s, and is hedged. The request is cancelled at scan, whose
dispatcher is on another host.
--control makes that call take 4 s, so that it ends while the dispatchers still list the cancellation.
"""
import pathlib, sys
sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / "dispatch"), str(pathlib.Path(__file__).resolve().parents[2] / "bugs/dispatch")]
from common import *

SLOW_CALL_S = 4 if IS_CONTROL else 13


def main():
    stages = [{"name": name, "effect": "none"} for name in ("fetch", "decode", "scan", "extract")]
    with Chain(stages, [{"name": "s", "deadline": "2s", "reserved_rate": 50}]) as cluster:
        starts = []

        def create_handler(stage):
            def handle_batch(items):
                if items[0]["key"] != "slow" or stage == "fetch":
                    return echo(items)
                starts.append((stage, time.monotonic()))
                return echo(items, SLOW_CALL_S if len(starts) == 1 else 0.5 if stage == "scan" else 0.01)
            return handle_batch

        for stage in ("fetch", "decode", "decode", "decode", "scan", "extract"):
            cluster.start_stage_worker(stage, "--handler-url", cluster.serve_batches(create_handler(stage)))
        cluster.wait_for_workers(6)
        for index in range(50):
            cluster.complete_request(f"warm-up-{index}")
        accept_request(cluster, "slow")
        wait_until(lambda: any(stage == "scan" for stage, _ in starts), 3)
        code = cancel_request(cluster, "slow", 30)
        cancelled_at = time.monotonic()
        if code != "cancelled":
            raise RuntimeError(f"the cancel returned {code}, expected cancelled")
        time.sleep(SLOW_CALL_S + 2)
        later_starts = [(stage, round(started_at - cancelled_at, 1)) for stage, started_at in starts if started_at > cancelled_at]
        print(f"stages started after the outcome, with the delay in seconds: {later_starts}")
        return later_starts


run_main(main)
