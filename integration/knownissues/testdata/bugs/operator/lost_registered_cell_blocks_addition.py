#!/usr/bin/env python3
"""An interrupted "cell add" must be repeatable on other machines if the new cell's are lost (CELL2).

Empty data directories stop the command after the registration. --control gives the new machines the same addresses.
"""
from deployment import *

with Deployment([{"name": "model", "effect": "none"}], [{"name": "s", "deadline": "10s"}]) as cluster:
    cluster.wait_for_voters(0)
    cluster.start_new_cell()
    for member in cluster.cells[1]["members"]:
        cluster.stop_processes(member["name"])
        shutil.rmtree(cluster.get_data_directory(member["name"]))
        cluster.start_log_node(member["name"])
        wait_until(lambda: socket.create_connection(tuple(member["address"].split(":"))).close() is None)
    cluster.start_process("add", "cell", "add", "--config", "vireo.yaml")
    wait_until(lambda: "copy the settings" in cluster.read_process_log("add"))
    cluster.stop_processes("add", *(member["name"] for member in cluster.cells[1]["members"]))
    if not IS_CONTROL:
        cluster.cells[1] = cluster.create_cell(1)
        cluster.write_config()
    status, output = cluster.run_command("cell", "init", "--config", "vireo.yaml", "--output-dir", "second-cell")
if status and "exists already" not in output:
    fail_setup(output)
print(f"cell init: expected exit status 0, got {status}: {output}")
sys.exit(status != 0)
