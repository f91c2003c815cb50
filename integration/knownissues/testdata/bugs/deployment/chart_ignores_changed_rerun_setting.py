#!/usr/bin/env python3
"""The chart's init job must apply or refuse restore.rerunUnfinished=false, after a first attempt with true (BAK5).

No log pod ran in the first attempt. --control passes false both times. Needs what deployment/chart.py needs.
"""
import pathlib, sys
sys.dont_write_bytecode = True
sys.path.insert(0, next(str(path) for parent in pathlib.Path(__file__).resolve().parents if (path := parent / "shared/bugs/deployment").is_dir()))
from chart import *

payloads = []


def record_batch(items):
    payloads.extend(item["payload"] for item in items)
    return echo(items)


with Release("stages: [{name: model, effect: none}, {name: send, effect: at_most_once}]\nstreams: [{name: s, deadline: 60s}]\n") as release:
    is_released = threading.Event()
    model_url = release.serve_batches(lambda items: (items and is_released.wait(), echo(items))[1])
    send_url = release.serve_batches(record_batch)
    release.run_init_job()
    release.start_pods(model_url)
    release.start_stage_worker("send", send_url)
    wait_until(lambda: release.post_request(query="wait=accept", key="k").get("request_id"), 20)
    release.check_command("backup", "--output-dir", "backup")
    is_released.set()
    release.complete_request("k")
    release.delete_pods()
    release.objects.clear()
    shutil.rmtree(release.directory / "c")
    for value in ("false" if IS_CONTROL else "true", "false"):
        status, output = release.run_command("kubernetes", "init", "--config=vireo.yaml", "--release=vireo", "--backup=backup", f"--rerun-unfinished={value}")
        if status:
            print(output)
            sys.exit(0 if value == "false" and not IS_CONTROL else 2)
    release.mount_secrets()
    (release.directory / "c/data").mkdir()
    for name in MEMBER_NAMES:
        release.check_command("kubernetes", "prepare-volume", "--cluster-dir=c/log", f"--name={name}", f"--data-dir=c/data/{name}", "--backup=backup")
    release.start_pods(model_url)
    release.start_stage_worker("send", send_url)
    wait_until(lambda: release.call_gateway("GET", "/v1/streams/s/requests/k").get("status") in ("succeeded", "failed"), 20)
print(f"runs of the at_most_once stage: expected 1, got {len(payloads)}")
sys.exit(len(payloads) != 1)
