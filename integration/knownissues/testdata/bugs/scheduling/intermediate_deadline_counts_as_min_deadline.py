#!/usr/bin/env python3
"""REF5, REF6: a request whose own deadline is a little below its stream's is admitted and counted as if it had the stream's min_deadline.

Four workers serve 40 requests/s. previews (1 s) reserves 10 requests/s and sends 5. team has deadline 60 s, min_deadline 1 s and reserved_rate 20.
Trigger: within a second, team sends 1,000 requests with deadline_ms=50000, which are inside its reservation and need 29 s. Most are refused.
With --bulk they arrive in one call and are accepted, and the reserved requests of previews are refused instead.
--control uses deadline_ms=60000.
"""
import sys, time
from scheduling_cluster import IS_CONTROL, Cluster, Load, Service, run_case, submit_bulk

DEADLINE_MS = 60000 if IS_CONTROL else 50000


def check_reservations():
    streams = [{"name": "team", "deadline": "60s", "min_deadline": "1s", "reserved_rate": 20}, {"name": "previews", "deadline": "1s", "reserved_rate": 10}]
    with Cluster([{"name": "scan", "max_batch": 1}], streams) as cluster:
        cluster.start_workers("scan", Service(), 4)
        cluster.wait_until_serving("team", 0.1)
        previews = Load(cluster, "previews", 5, 45, 0.1)
        Load(cluster, "team", 10, 10, 0.1).wait_for_answers()
        if "--bulk" not in sys.argv:
            team = Load(cluster, "team", 1000, 1, 0.1, f"deadline_ms={DEADLINE_MS}", burst_size=100).wait_for_answers()
            return team.compute_share("on_time") < 0.8, f"team, inside its reservation, with deadline_ms={DEADLINE_MS}: {team.describe_answers()}"
        accepted_count = len(submit_bulk(cluster, "team", 1000, 0.1, deadline_ms=DEADLINE_MS))
        period = time.monotonic(), time.monotonic() + 20
        previews.wait_for_answers().print_timeline("previews", 5)
    return previews.compute_share("on_time", *period) < 0.8, f"previews, at half of its reserved_rate, in the 20 s after {accepted_count} accepts: {previews.describe_answers(*period)}"


run_case(check_reservations)
