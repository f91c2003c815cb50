#!/usr/bin/env python3
"""K5c: a response that a proxy holds past the deadline must not arrive with late false (B3). --control holds nothing."""
from timing import *

DEADLINE_SECONDS = 10


def hold_response(payload: bytes) -> bytes:
    if payload == b"target" and not IS_CONTROL:
        proxy.is_open.clear()
        threading.Timer(DEADLINE_SECONDS + 1, proxy.is_open.set).start()
    return payload


with CountingChain([{"name": "s", "deadline": f"{DEADLINE_SECONDS}s", "reserved_rate": 5}], hold_response) as cluster:
    cluster.complete_request("warm-up")
    proxy = Proxy(lambda _: cluster.port)
    connection = TimedConnection(proxy.port)
    sent_at = connection.send_data(format_post(cluster, b"target"))
    answer, received_at = connection.read_message()
verdicts = Verdicts()
verdicts.add_answer("response", answer, received_at - sent_at)
verdicts.report_and_exit()
