#!/usr/bin/env python3
"""A restored feed must continue after the offsets of every cluster that ran before it (BAK7).

One backup is restored twice, and the second result starts first. --control starts them in the order of the restores.
"""
from deployment import *


def read_feed_end() -> int:
    header, row = cluster.check_command("sink", "list").splitlines()[:2]
    return int(row[header.index("FEED_END"):].split()[0])


with Deployment([{"name": "model", "effect": "none"}], [{"name": "s", "deadline": "10s", "outcome_feed": True}]) as cluster:
    handler_url, feed_ends = cluster.serve_batches(echo), []
    (cluster.directory / "secret").write_text("whsec_" + "A" * 44)
    cluster.start_process("sink", "sink", "webhook", "--name", "observer", "--stream", "s", "--webhook-url", handler_url, "--secret-file", "secret")
    wait_until(lambda: "observer" in cluster.run_command("sink", "list")[1])
    cluster.check_command("backup", "--output-dir", "backup")
    for directory in ("first", "second"):
        cluster.check_command("restore", "--backup", "backup", "--config", "vireo.yaml", "--output-dir", directory)
    for directory in ("first", "second") if IS_CONTROL else ("second", "first"):
        cluster.stop_processes()
        cluster.start_nodes(directory)
        cluster.start_stage_worker("model", handler_url)
        cluster.complete_request(directory)
        feed_ends.append(read_feed_end())
print(f"the end of the later feed: expected above {feed_ends[0]}, got {feed_ends[1]}")
sys.exit(feed_ends[1] <= feed_ends[0])
