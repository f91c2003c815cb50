#!/usr/bin/env python3
"""Once short pauses of the workers have ended, a stream inside its reservation must be admitted again.

Four workers, 5 ms per document, deadline 200 ms, 50 requests/s of 100 reserved. During each interval of EPISODES (seconds), the workers
get SIGSTOP for 300 ms of every 400 ms, as on a throttled host. --control leaves the pauses out.
"""
from variants import *

STAGES = [{"name": "model", "effect": "none"}]
STREAMS = [{"name": "s", "deadline": "200ms", "reserved_rate": 100}]
EPISODES = json.loads(os.environ.get("EPISODES", "[[6, 10], [12, 14], [18, 20]]"))
with LoadedChain(STAGES, STREAMS) as cluster:
    workers = cluster.start_workers("model", 4, lambda item: 0.005)
    cluster.wait_for_workers(4)
    started_at, load = time.monotonic(), cluster.start_load("s", 50, EPISODES[-1][1] + 40)
    for start, end in [] if IS_CONTROL else EPISODES:
        time.sleep(max(started_at + start - time.monotonic(), 0))
        while time.monotonic() < started_at + end:
            for signal_number, seconds in (signal.SIGSTOP, 0.3), (signal.SIGCONT, 0.1):
                for worker in workers:
                    worker.send_signal(signal_number)
                time.sleep(seconds)
    answers = load.result()
print_timeline("s", answers, 4)
judged = [answer for answer in answers if answer.sent_at >= EPISODES[-1][1] + 3]
print(f"refused from 3 s after the last pause, of {len(judged)}: {count_refusals(judged)}")
sys.exit(count_refusals(judged) > 0.05 * len(judged))
