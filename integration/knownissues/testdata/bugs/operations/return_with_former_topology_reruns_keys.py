#!/usr/bin/env python3
"""The former members' machines were unreachable from before the recovery, so their topology.json is the one from then. It already has the
history ID that the return asks for. An added cell's keys must not run again. --control gives them the current file."""
from former_members import *

call_counts: collections.Counter[str] = collections.Counter()


def handle_item(_: str, item: dict) -> dict:
    call_counts[item["key"]] += 1
    return {"output": encode(uuid.uuid4().hex)}


with Deployment([{"name": "charge", "effect": "at_most_once"}], [{"name": "orders", "deadline": "10s"}], handle_item) as cluster:
    cluster.start_workers(4)
    cluster.wait_for_voters(0)
    cluster.stop_processes(SURVIVOR, *FORMER_MEMBERS)
    shutil.copytree(cluster.directory / "c/log", cluster.directory / "former-log")
    recover_from_survivor(cluster)
    cluster.add_cell()
    answers = {key: cluster.submit("orders", key, query="wait=outcome") for key in (f"key-{index}" for index in range(40))}
    originals = {key: answer for key, answer in answers.items() if answer["request_id"].startswith("1-") and answer["status"] == "succeeded"}
    start_log_node = cluster.start_log_node
    if not IS_CONTROL:
        cluster.start_log_node = lambda name: start_log_node(name, *(("--cluster-dir", "former-log") if name in FORMER_MEMBERS else ()))
    return_to_former_members(cluster)
    if "--keep-gateway" not in sys.argv:
        cluster.stop_processes("gateway")
        cluster.start_gateway()
    time.sleep(5)
    read_codes = count_codes(cluster.read_request("orders", key) for key in originals)
    print("reads:", read_codes)
    repeats = {key: cluster.post_request("orders", key, query="wait=outcome&elapsed_ms=100") for key in originals}
    print("resends:", count_codes(repeats.values()))
    changed_count = sum(repeats[key].get("result") not in (None, originals[key]["result"]) for key in originals)
    repeated_count = sum(call_counts[key] > 1 for key in originals)
    print(cluster.run_command("status"), cluster.read_process_log(FORMER_MEMBERS[0])[-1500:], sep="\n")
    finish(changed_count or repeated_count or "not_found" in read_codes, f"of the {len(originals)} requests that cell 1 holds, {changed_count} got another result, and {repeated_count} ran twice at an at_most_once stage")
