#!/usr/bin/env python3
"""NLS4 (IMP4): `--resubmit unknown` skips documents instead of waiting through an outage.

A killed import has left documents `unknown`, and none of their keys has a request.
Trigger: the log nodes are paused for the first 40 s of the command. --control leaves them running.
"""

import os
import pathlib
import signal
import time

from local_cluster import BACKGROUND_STREAM, IS_CONTROL, LocalCluster, require, run_case, wait_until, write_file

DOCUMENT_COUNT, RETENTION_S, OUTAGE_S = 3000, 10, 40
COMMAND = ("import", "--stream", "import", "--manifest", "rows.csv", "--wait", "accept")


def list_log_node_ids(parent_id: int) -> list[int]:
    child_ids = [int(word) for path in pathlib.Path(f"/proc/{parent_id}/task").glob("*/children") for word in path.read_text().split()]
    return [child_id for child_id in child_ids if pathlib.Path(f"/proc/{child_id}/cmdline").read_text().split("\0")[1] == "log"]


def check_case() -> tuple[bool, str]:
    with LocalCluster(streams=[{**BACKGROUND_STREAM, "retention": f"{RETENTION_S}s"}]) as cluster:
        write_file(cluster.directory / "rows.csv", "payload\n" + "".join(f"d{index}\n" for index in range(DOCUMENT_COUNT)))
        process = cluster.start_command(*COMMAND)
        import_id = process.stdout.readline().split()[1].rstrip(":,")
        wait_until(lambda: cluster.get_request("import", "d0", "wait=accept").get("request_id"))
        process.kill()
        require(process.wait() == -9, "the import ended before the kill")
        time.sleep(RETENTION_S + 8)
        cluster.run_command(*COMMAND)

        def count_unknown_documents() -> int:
            return int(cluster.run_command("import", "failures", import_id)[1].count('"state":"unknown"'))

        initial_count = count_unknown_documents()
        require(initial_count > 0, "no document is unknown")
        cluster.config["streams"][0]["retention"] = "10m"  # so that the outage itself leaves no document unknown
        cluster.write_config()
        require(cluster.run_command("config", "apply", "vireo.yaml")[0] == 0, "the retention was not raised")
        time.sleep(3)  # until the gateway has the new retention
        node_ids = [] if IS_CONTROL else list_log_node_ids(cluster.process.pid)
        require(IS_CONTROL or node_ids, "no log node was found")
        try:
            for node_id in node_ids:
                os.kill(node_id, signal.SIGSTOP)
            process = cluster.start_command(*COMMAND, "--resubmit", "unknown")
            time.sleep(0 if IS_CONTROL else OUTAGE_S)
        finally:
            for node_id in node_ids:
                os.kill(node_id, signal.SIGCONT)
        print(process.communicate(timeout=60)[0])
        final_count = count_unknown_documents()
        return final_count > 0, f"{final_count} of {initial_count} documents are still unknown; exit status {process.returncode}"


run_case(check_case)
