#!/usr/bin/env python3
"""A document that a ready service declines must not fail the other requests of its batches (stages.md, scheduling.md: isolation).

The service answers `not_started` for every item of a batch that holds such a document, and runs all other batches in 0.1 s.
One client sends such documents, and 15 send valid ones. --max-attempts=N (default 1). --control declines only the document itself.
"""
from clock_cluster import *

MAX_ATTEMPTS = next((argument.split("=")[1] for argument in sys.argv if argument.startswith("--max-attempts=")), 1)
SETTINGS = f"""stages: [{{name: model, effect: none, timeout: 5s, max_attempts: {MAX_ATTEMPTS}}}]
streams: [{{name: s, deadline: 500ms, reserved_rate: 100}}]"""
NOT_STARTED = {"error": {"message": "no memory for this batch", "not_started": True}}


def check_neighbours():
    batch_sizes, answers = collections.defaultdict(list), {}

    def handle_batch(items):
        for item in items:
            batch_sizes[item["key"]].append(len(items))
        is_declined = [base64.b64decode(item["payload"]) == b"declined" for item in items]
        if all(is_declined) or (any(is_declined) and not IS_CONTROL):
            return [NOT_STARTED] * len(items)
        time.sleep(0.1)
        return [NOT_STARTED if flag else {"output": "AAAA"} for flag in is_declined]

    def submit_documents(payload):
        time.sleep(4 * (payload == b"declined"))
        while time.monotonic() < end:
            time.sleep(random.random() * 0.2)
            answer = cluster.call("POST", key := uuid.uuid4().hex, payload, timeout=10)
            if payload == b"valid":
                answers[key] = answer

    with ClockCluster(SETTINGS) as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(handle_batch, worker_count=2)
        cluster.wait_until_serving()
        end = time.monotonic() + 34
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            list(pool.map(submit_documents, [b"declined"] + [b"valid"] * 15))
    failed_keys = [key for key, answer in answers.items() if answer.get("status") == "failed"]
    print(count_answers(answers.values()))
    print(f"valid requests that failed: expected 0, got {len(failed_keys)}; the sizes of their batches: {[batch_sizes[key] for key in failed_keys[:5]]}")
    return bool(failed_keys)


run_case(check_neighbours)
