#!/usr/bin/env python3
"""A recovered cell deletes the objects that only its former members refer to, so a return to them loses their requests (HIS6).

The survivor missed 10 large results and 10 large unfinished payloads. The recovered cell accepts nothing, and runs for 5 s with a
sweep_interval of 1 s. --control has a sweep_interval of 1 h.
"""
from former_members import *

LARGE_CONTENT = os.urandom(300_000)
stages = [{"name": "ocr", "effect": "none"}, {"name": "index", "effect": "none"}]
streams = [{"name": "finished", "deadline": "1h", "route": ["ocr"]}, {"name": "waiting", "deadline": "1h", "class": "background", "route": ["index"]}]
store = {"url": "file://$DIRECTORY/store", "sweep_interval": "1h" if IS_CONTROL else "1s"}
keys = [f"key-{index}" for index in range(10)]
with Deployment(stages, streams, object_store=store) as cluster:
    cluster.start_workers()
    cluster.check_command("stage", "hold", "index")
    cluster.wait_for_voters(0)
    cluster.stop_processes(SURVIVOR)
    for key in keys:
        cluster.submit("finished", key, LARGE_CONTENT, "wait=outcome")
        cluster.submit("waiting", key, LARGE_CONTENT)
    cluster.stop_processes(*FORMER_MEMBERS)
    recover_from_survivor(cluster)
    time.sleep(5)
    return_to_former_members(cluster)
    for marker in cluster.directory.glob("store/*/*/generations-0/*"):
        marker.unlink()
    cluster.check_command("stage", "release", "index")
    codes = {stream: count_codes(cluster.wait_for_outcomes(stream, keys, 20).values()) for stream in ("finished", "waiting")}
    finish(any(counts != {"succeeded": len(keys)} for counts in codes.values()), f"requests that the former members had accepted, by stream: {codes}")
