#!/usr/bin/env python3
"""ZD9: an idle cell must run a lone request that fits its deadline (ACC10, REF9).

The stage takes 110 ms of a deadline of 150 ms, and the retention is 8 s. A keep-alive connection sends a request every 2.5 s. --control has a retention of 1 h.
"""
from timing import *

with CountingChain([{"name": "s", "deadline": "150ms", "reserved_rate": 1, "retention": "1h" if IS_CONTROL else "8s"}], compute_output) as cluster:
    for _ in range(40):
        cluster.submit(b"0.11 1"), time.sleep(0.05)
    connection, codes = TimedConnection(cluster.port), collections.Counter()
    for _ in range(10):
        time.sleep(2.5)
        connection.send_data(format_post(cluster, b"0.11 1"))
        answer = connection.read_message()[0]
        codes["late" if answer.get("late") else get_code(answer)] += 1
print(dict(codes))
sys.exit(codes["succeeded"] < 5)
