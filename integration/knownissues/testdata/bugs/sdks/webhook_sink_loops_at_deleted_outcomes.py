#!/usr/bin/env python3
"""The last release deletes unexpired outcomes after a lowered retention (SDK9b). After the upgrade, a new webhook sink
should pass them and deliver the others. --control runs the first half with the new build, which deletes none.
"""
import sys
sys.dont_write_bytecode = True
from upgrade_support import *


def check() -> tuple[bool, str]:
    stream = {"name": "s", "class": "background", "deadline": "2h", "outcome_feed": True}
    select_binary(NEW_BINARY if IS_CONTROL else OLD_BINARY)
    with Cluster([{"name": "model", "effect": "none", "max_batch": 8}], [stream]) as cluster:
        workers, kept_keys = run_backlog_with_lowered_retention(cluster, stream, 200, 2)
        stop_nodes(cluster, workers)
        select_binary(NEW_BINARY)
        start_nodes(cluster)
        cluster.start_stages(model=echo_item)
        time.sleep(2)
        readable_keys, losses = read_feed(cluster)
        delivered: list[str] = []
        sink = cluster.start_webhook_sink("s", lambda _, body: delivered.append(json.loads(body)["data"]["key"]) or (200, b"", {}))
        time.sleep(2)
        cluster.submit_until_accepted(cluster.create_client(), "s", b"x", key="later")
        time.sleep(8)
        log_lines = cluster.read_log("webhook").splitlines()
        print(*log_lines[:4], cluster.run_command("sink", "list").stdout, sep="\n")
        missing = {*readable_keys, "later"} - set(delivered)
        return bool(missing), (f"{len(kept_keys)} outcomes are unexpired; HTTP read {len(readable_keys)} with {len(losses)} losses; in 10 s the sink sent "
                               f"{len(delivered)} messages for {len(set(delivered))} keys, omitted {len(missing)}, logged {len(log_lines)} lines; exit code {sink.poll()}")


run_case(check)
