#!/usr/bin/env python3
"""MV1: moving a reservation between two overloading streams must get no request of a third, reserved stream refused.

Four workers serve 100 requests/s behind three gateways. "steady" sends 12/s, of 15 reserved. "donor" and "recipient" send 100/s each,
and after CHANGE_SECONDS, 40 of the donor's 50 reserved requests/s go to the recipient. --control changes nothing.
"""
from traffic import *

CHANGE_SECONDS, DURATION_SECONDS = 4, 10
STREAMS = [{"name": "donor", "deadline": "2s", "reserved_rate": 50}, {"name": "recipient", "deadline": "2s"},
           {"name": "steady", "deadline": "2s", "reserved_rate": 15}]


def start_streams(rates, seconds):
    generator = random.Random(1)
    return [cluster.start_requests(stream["name"], list_poisson_times(rate, seconds, seed),
                                   lambda index: (b"x", "", generator.choices(ports, (6, 3, 1))[0]))
            for seed, (stream, rate) in enumerate(zip(STREAMS, rates))]


with LoadedChain([{"name": "model", "effect": "none"}], STREAMS) as cluster:
    ports = [cluster.port, cluster.start_gateway("second"), cluster.start_gateway("third")]
    cluster.start_workers("model", 4, lambda item: 0.04, 0.001)
    cluster.wait_for_workers(4)
    for warm_up in start_streams((30, 20, 12), 6):
        warm_up.result()
    loads = start_streams((100, 100, 12), DURATION_SECONDS)
    time.sleep(CHANGE_SECONDS)
    if not IS_CONTROL:
        cluster.streams[0]["reserved_rate"], cluster.streams[1]["reserved_rate"] = 10, 40
        cluster.apply_config()
    answers = [load.result() for load in loads][-1]
later_answers = [answer for answer in answers if answer.sent_at >= CHANGE_SECONDS]
print(f"steady: {count_codes(answers)} in all, {count_codes(later_answers)} after {CHANGE_SECONDS} s")
sys.exit(count_refusals(later_answers) > 0)
