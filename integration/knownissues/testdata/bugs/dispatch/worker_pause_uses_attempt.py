#!/usr/bin/env python3
"""STG5, STG8: one pause uses no attempt, and an HTTP worker continues after a timeout.

One of two workers gets SIGSTOP during a call that its service answers after 0.2 s, and SIGCONT 0.5 s after the stage's timeout.
--control resumes the worker before the timeout.
"""
import pathlib, sys
sys.dont_write_bytecode = True
sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / "dispatch"), str(pathlib.Path(__file__).resolve().parents[2] / "bugs/dispatch")]
from common import *

CLUSTER_COUNT = 3  # after SIGCONT, the response races with the timeout's timer
TIMEOUT_S = 2
PAUSE_S = 1 if IS_CONTROL else TIMEOUT_S + 0.5


def check_pause():
    stages = [{"name": "index", "effect": "none", "timeout": f"{TIMEOUT_S}s", "max_attempts": 1}]
    with Chain(stages, [{"name": "s", "deadline": "60s", "reserved_rate": 1}]) as cluster:
        workers, paused_workers = [], []

        def create_handler(worker_index):
            def handle_batch(items):
                if items[0]["key"] == "paused" and not paused_workers:
                    paused_workers.append(workers[worker_index])
                    workers[worker_index].send_signal(signal.SIGSTOP)
                    threading.Timer(PAUSE_S, workers[worker_index].send_signal, [signal.SIGCONT]).start()
                return echo(items, 0.2)
            return handle_batch

        for index in range(2):
            workers.append(cluster.start_stage_worker("index", "--handler-url", cluster.serve_batches(create_handler(index))))
        cluster.wait_for_workers(2)
        cluster.complete_request("warm-up")
        accept_request(cluster, "paused")
        answer = wait_for_outcome(cluster, "paused", 15)
        time.sleep(PAUSE_S + 1)
        exit_code = paused_workers[0].poll()
        print(f"outcome={get_code(answer)} error={answer['error']} worker_exit_code={exit_code}")
        return get_code(answer) != "succeeded" or exit_code is not None


run_main(lambda: any(check_pause() for _ in range(CLUSTER_COUNT)))
