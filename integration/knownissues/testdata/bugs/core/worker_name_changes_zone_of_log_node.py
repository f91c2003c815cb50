#!/usr/bin/env python3
"""FOL11 (ZON2): `--safe-to-stop zone:NAME` approves the loss of a quorum if a worker has a log node's name.

The members of one cell are in the zones a, b and c, and the one in zone c is down. So zone a cannot be stopped.
Trigger: a worker in zone b has the name of the member in zone a. --control gives it another name.
"""
from core_cluster import IS_CONTROL, Cluster, echo, require, run_case, wait_until

CHECK_COUNT = 60


def check_approval():
    cluster = Cluster([{"name": "a", "effect": "none"}], [{"name": "s", "deadline": "10s"}])
    members = cluster.config["cells"][0]["members"]
    for member, zone in zip(members, "abc"):
        member["zone"] = zone
    with cluster:
        cluster.start_worker("worker", {"a": echo}, "--zone", "b")
        cluster.submit_until_accepted("s", "start")
        leader = cluster.get_status()["cells"][0]["leader"]
        first, second = (member for member in members if member["name"] != leader)
        leader_zone = next(member["zone"] for member in members if member["name"] == leader)
        name = "other" if IS_CONTROL else first["name"]
        cluster.commands["worker"] = cluster.commands["worker"][:3] + ("--zone", leader_zone) + cluster.commands["worker"][5:]
        cluster.start("twin", *cluster.commands["worker"], "--name", name, is_node=False)
        cluster.stop("gateway")
        cluster.start("gateway", *cluster.commands["gateway"], "--zone", leader_zone)
        cluster.stop(second["name"])
        cluster.submit_until_accepted("s", "degraded")
        require(wait_until(lambda: cluster.run_command("status", "--safe-to-stop", first["name"]).returncode == 1, 20), "the member itself is safe to stop")
        results = [cluster.run_command("status", "--safe-to-stop", f"zone:{first['zone']}") for _ in range(CHECK_COUNT)]
        approvals = [result for result in results if result.returncode == 0]
        cluster.stop(first["name"])
        wait_until(lambda: cluster.submit("s", "later").get("reason") == "unavailable", 5)
        return bool(approvals), (f"{len(approvals)} of {CHECK_COUNT} checks approved the zone: {(approvals or results)[0].stdout.strip()!r}; "
                                 f"after the stop, a submission is {cluster.submit('s', 'last')['status']}")


run_case(check_approval)
