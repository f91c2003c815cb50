#!/usr/bin/env python3
"""A warm model sizes the batches of a burst to the stage's timeout. Every document of stream bulk takes 0.4 s.

By default the model has only seen lone requests. --control warms it with small bursts. --neighbour is the control, after
which another stream runs documents of 10 ms. --late has no effect mode, the default limits and a deadline of 3 s.
"""
import concurrent.futures, sys, time
from backlog import send_paced
from log_cluster import IS_CONTROL, LogCluster, count_answers, run_case

LIMITS = "effect: none" if "--late" in sys.argv else "effect: at_most_once, max_batch: 16, timeout: 4s"
SETTINGS = f"""stages: [{{name: model, {LIMITS}}}]
streams: [{{name: s, deadline: 2s}}, {{name: bulk, deadline: {"3s" if "--late" in sys.argv else "10m"}}}]"""


def check_burst_fails() -> bool:
    batch_sizes = []

    def handle_batch(items: list[dict]) -> list[dict]:
        batch_sizes.append(len(items))
        time.sleep(sum(0.4 if item["stream"] == "bulk" else 0.01 for item in items))
        return [{"output": ""} for _ in items]

    with LogCluster(SETTINGS) as cluster, concurrent.futures.ThreadPoolExecutor(150) as pool:
        def send_burst(prefix: str, request_count: int) -> list[dict]:
            batch_sizes.clear()
            return list(pool.map(lambda index: cluster.call("POST", f"{prefix}-{index}", b"x", stream="bulk"), range(request_count)))

        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(handle_batch, 8)
        cluster.wait_until_serving("bulk")
        time.sleep(2)
        if IS_CONTROL or "--neighbour" in sys.argv:
            for index in range(8):
                send_burst(f"warm{index}", 24)
        else:
            send_paced(cluster, "bulk", 10, 12)
        if "--neighbour" in sys.argv:
            send_paced(cluster, "s", 30, 10)
        answers = send_burst("burst", 150)
        late_count = sum(answer.get("completed_late", False) for answer in answers)
        print(f"{count_answers(answers)}; {late_count} completed late; the largest batch had {max(batch_sizes)} items")
        return "effect_unknown" in count_answers(answers) or late_count > 30


run_case(check_burst_fails)
