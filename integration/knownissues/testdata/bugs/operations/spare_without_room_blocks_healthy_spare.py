#!/usr/bin/env python3
"""A spare whose disk has no room for the snapshot keeps its replacement for good, so a healthy spare is never used (ZON6).

The members and spare-1 have a tmpfs of 256 MiB each. Another file takes 200 MiB of the spare's. The cell holds 100 MB. --control omits that file.
"""
from small_disks import *

spares = [create_member("spare-1"), create_member("spare-2")]
streams = [{"name": "documents", "deadline": "60s"}]


def list_members(cluster: Deployment) -> dict[str, bool]:
    """Return whether each member is a reachable voter, by name."""
    members = json.loads(cluster.check_command("status", "--json"))["cells"][0]["members"]
    return {member["name"]: bool(member.get("voter") and member.get("active")) for member in members}


with SmallDiskDeployment([{"name": "ocr", "effect": "none"}], streams, lambda *_: {"output": encode(os.urandom(200_000))}, spares=spares) as cluster:
    cluster.start_workers()
    map_concurrently(lambda index: cluster.submit("documents", f"key-{index}", query="wait=outcome"), range(500))
    directory = cluster.get_data_directory("spare-1")
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m,mode=700", "tmpfs", directory], check=True)
    cluster.callback(subprocess.run, ["umount", "--lazy", directory])
    (directory / "other").write_bytes(bytes(0 if IS_CONTROL else 200 << 20))
    for spare in spares:
        cluster.start_process(spare["name"], "log", "--cluster-dir", "c/log", "--name", spare["name"], "--spare", "--replace-after", "2s",
                              "--data-dir", str(cluster.get_data_directory(spare["name"]) / "data"))
    time.sleep(8)
    lost_name = next(name for name in list_members(cluster) if name != cluster.find_leader())
    cluster.stop_processes(lost_name)
    time.sleep(1)
    is_replaced = poll_until(lambda: sum(list_members(cluster).values()) == 3, 35)
    print(cluster.check_command("status").split("STREAM")[0] + cluster.read_process_log("spare-1").splitlines()[-1])
    finish(not is_replaced, f"35 s after the loss of {lost_name}, with --replace-after 2s, the reachable voters are {list_members(cluster)}")
