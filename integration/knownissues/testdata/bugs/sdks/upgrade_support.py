"""Helpers for the scripts that start with the last release, or with a lowered retention."""
import client_cluster
from client_cluster import *

NEW_BINARY: str = VIREO
OLD_BINARY: str = os.environ.get("VIREO_PREVIOUS", f"{PROJECT}/bin/releases/2752578e/vireo")


def select_binary(path: str) -> None:
    client_cluster.VIREO = path


def stop_nodes(cluster: Cluster, others: list[subprocess.Popen]) -> None:
    for group in (others, list(cluster.gateways.values()), list(cluster.log_nodes.values())):
        for process in group:
            process.terminate()
        for process in group:
            process.wait(40)


def start_nodes(cluster: Cluster) -> None:
    for name in list(cluster.log_nodes):
        cluster.start_log_node(name)
    for index in list(cluster.gateways):
        cluster.start_gateway(index)
    wait_until(lambda: all(cluster.call_gateway("GET", "/readyz", index=index)[0] == 200 for index in cluster.gateways), "the gateways")


def run_backlog_with_lowered_retention(cluster: Cluster, stream: dict, request_count: int, skew_s: float) -> tuple[list[subprocess.Popen], set[str]]:
    """Every second request comes from a client whose clock is skew_s ahead. Return the workers, and the keys that keep the old retention."""
    run_keys: set[str] = set()
    workers = cluster.start_stages(slot_count=1, model=lambda item: run_keys.add(item["key"]) or echo_item(item))
    cluster.submit_until_accepted(cluster.create_client(), "s", b"x", key="first")
    require(cluster.run_command("stage", "hold", "model").returncode == 0, "hold")
    for index in range(request_count):
        headers = {"Idempotency-Key": f"k{index}", "Vireo-First-Sent": str(time.time() + index % 2 * skew_s)}
        wait_until(lambda: cluster.call_gateway("POST", "/v1/streams/s/requests?wait=accept", b"x", headers)[0] == 202, "an accept")
    stream["retention"] = "5s"
    cluster.apply_config()
    require(cluster.run_command("stage", "release", "model").returncode == 0, "release")
    wait_until(lambda: len(run_keys) > request_count, "the backlog", 120)
    time.sleep(10)
    kept_keys = {key for key in run_keys if cluster.call_gateway("GET", f"/v1/streams/s/requests/{key}")[0] == 200}
    return list(workers.values()), kept_keys


def read_feed(cluster: Cluster, cursor: str = "") -> tuple[list[str], list[str]]:
    """Return the keys and the messages of the 410 responses."""
    keys, losses = [], []
    while True:
        status, page = cluster.call_gateway("GET", f"/v1/streams/s/outcomes?wait_ms=0&cursor={cursor}")
        require(status in (200, 410), f"{status} {page}")
        cursor = page["cursor"]
        if status == 410:
            losses.append(page["error"]["message"])
        elif not page["outcomes"]:
            return keys, losses
        else:
            keys += [outcome["key"] for outcome in page["outcomes"]]
