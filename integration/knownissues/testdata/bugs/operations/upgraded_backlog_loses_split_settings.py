#!/usr/bin/env python3
"""NOT4: a backlog that 2752578e has accepted does not keep its join through a change of the stages after the upgrade.

By default on_part_failure changes from fail to continue. --move moves the join to an added stage instead.
--control accepts the backlog with $VIREO.
"""
from deployment import *

RELEASED = subprocess.check_output(["scripts/build-previous-release", "2752578e"], text=True).strip()
MOVES_JOIN = "--move" in sys.argv


def handle_item(stage, item):
    if stage == "extract":
        return {"parts": [{"payload": encode(f"page{index}")} for index in range(3)]}
    if stage == "ocr":
        return {"error": {"message": "unreadable"}} if item["part"]["index"] == 1 and not MOVES_JOIN else {"output": item["payload"]}
    return {"output": encode(b",".join(decode(part.get("output")) for part in item["parts"]))}


stages = [{"name": "extract", "effect": "none", "split": {"max_parts": 10}}, {"name": "ocr", "effect": "none"},
          {"name": "merge", "effect": "none", "join": {"from": "extract", "on_part_failure": "fail"}}]
streams = [{"name": "import", "class": "background", "deadline": "12h", "keep_failed": "1d"}]
with Deployment(stages, streams, handle_item, binary=VIREO if IS_CONTROL else RELEASED) as deployment:
    deployment.start_workers()
    deployment.check_command("stage", "hold", "extract")
    keys = [f"k{index}" for index in range(50)]
    deployment.submit_bulk("import", keys)
    deployment.stop_processes(stop_signal=signal.SIGTERM)
    deployment.binary = VIREO
    deployment.start_nodes("c")
    deployment.start_workers()
    if MOVES_JOIN:
        stages.append({"name": "merge2", "effect": "none", "join": stages[2].pop("join")})
        deployment.write_config()
        deployment.run_command("config", "apply", "vireo.yaml")  # registers the stage
        deployment.start_worker("merge2")
        wait_until(lambda: deployment.run_command("config", "apply", "vireo.yaml")[0] == 0)
    else:
        stages[2]["join"]["on_part_failure"] = "continue"
        deployment.apply_config()
    deployment.check_command("stage", "release", "extract")
    answers = list(deployment.wait_for_outcomes("import", keys).values())
    unexpected = [answer for answer in answers if answer["status"] != ("succeeded" if MOVES_JOIN else "failed")]
    finish(unexpected, f"{count_codes(answers)}; the first is {answers[0].get('error') or decode(answers[0]['result'])}")
