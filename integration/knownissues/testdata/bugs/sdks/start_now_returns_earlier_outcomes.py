#!/usr/bin/env python3
"""All log nodes restart, and are down for 12 s. An iterator with start="now" begins 1 s into the outage. It should get no outcome from
before that, and no 410. --control starts it after the outage. --short-retention sets 8 s. --pause freezes two members instead.
"""
import sys
sys.dont_write_bytecode = True
from client_cluster import *


def check() -> tuple[bool, str]:
    retention = "8s" if "--short-retention" in sys.argv else "24h"
    with create_echo_cluster({"outcome_feed": True, "deadline": "1s", "retention": retention}) as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.start_stages(model=echo_item)
        client, finished_at = cluster.create_client(), {}
        for index in range(60):
            finished_at[cluster.submit_until_accepted(client, "s", b"x", key=f"before{index}").key] = time.monotonic()
            time.sleep(0.2)

        def read_keys() -> tuple[float, list[str] | str]:
            started_at = time.monotonic()
            try:
                return started_at, [outcome.key for outcome in client.outcomes("s", start="now", follow=False)]
            except vireo.FeedError as error:
                return started_at, str(error)

        names, is_paused = list(cluster.log_nodes), "--pause" in sys.argv
        for name in names[:2] if is_paused else names:
            cluster.log_nodes[name].send_signal(signal.SIGSTOP) if is_paused else cluster.kill_log_node(name)
        time.sleep(1)
        read = None if IS_CONTROL else pool.submit(read_keys)
        time.sleep(11)
        for name in names:
            cluster.log_nodes[name].send_signal(signal.SIGCONT) if is_paused else cluster.start_log_node(name)
        wait_until(lambda: cluster.call_gateway("GET", "/readyz")[0] == 200, "the gateway")
        time.sleep(1)
        started_at, keys = read.result() if read else read_keys()
        if isinstance(keys, str):
            return True, f"no outcome followed the start, but the iterator raised {keys}"
        return bool(keys), f"{len(keys)} outcomes from before the start, by up to {max((started_at - finished_at[key] for key in keys), default=0):.1f} s"


run_case(check)
