"""NCO3: requests wait for a busy canary longer than their slack, and end late beside idle stable workers.

Four stages take 0.4 s each of a deadline of 2 s. Each has ten stable slots and one healthy canary slot, and gets 6 reserved requests/s.
The canary's share is 0.5. --control has the same workers without the key `canary`.
"""

import collections
import random
import time

from disk_cluster import IS_CONTROL, Cluster, Json, describe_answer, require, return_ok, run_case, start_thread

STAGE_NAMES, BATCH_TIME_S, DEADLINE_S, REQUESTS_PER_SECOND = ["decode", "scan", "extract", "index"], 0.4, 2, 6


def handle_batch(items: list[Json]) -> list[Json]:
    time.sleep(BATCH_TIME_S)
    return return_ok(items)


def check_case() -> tuple[bool, str]:
    stages: list[Json] = [{"name": name, "effect": "none", "max_batch": 1} for name in STAGE_NAMES]
    with Cluster({"stages": stages, "streams": [{"name": "docs", "deadline": f"{DEADLINE_S}s", "reserved_rate": REQUESTS_PER_SECOND}]}) as cluster:
        for name in STAGE_NAMES:
            cluster.start_worker(f"{name}-old", {name: handle_batch}, "--slots", "10", "--shared-service", "--version", "old")
        cluster.submit_until_accepted("docs", "first", query="")

        def send_load(prefix: str, duration_s: int) -> list[Json]:
            answers, threads = list[Json](), []
            for index in range(duration_s * REQUESTS_PER_SECOND):
                threads.append(start_thread(lambda key: answers.append(cluster.submit_request("docs", key, query="")), f"{prefix}{index}"))
                time.sleep(random.uniform(0.5, 1.5) / REQUESTS_PER_SECOND)
            for thread in threads:
                thread.join()
            return answers

        send_load("warm-up-", 8)
        if not IS_CONTROL:
            for stage in stages:
                stage["canary"] = {"version": "new", "share": 0.5}
            cluster.apply_config()
        for name in STAGE_NAMES:
            cluster.start_worker(f"{name}-new", {name: handle_batch}, "--version", "new")
        answers = send_load("k", 25)
        counts = collections.Counter("late" if answer.get("completed_late") else describe_answer(answer) for answer in answers)
        require(counts["late"] + counts["succeeded"] > 0, f"no request was accepted: {dict(counts)}")
        max_wait_ms = max(sum(stage["queue_ms"] for stage in answer.get("stages", [])) for answer in answers)
        return counts["succeeded"] < 0.95 * len(answers), f"answers: {dict(counts)}; the longest total wait in queues is {max_wait_ms:.0f} ms"


run_case(check_case)
