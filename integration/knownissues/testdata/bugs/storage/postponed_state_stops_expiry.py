#!/usr/bin/env python3
"""A full cell must finish its accepted requests once expiry frees space (REF11, ACC4).

Disks of 512 MiB hold 100 MiB of outcomes with a retention of 45 s, and a backlog of 25 MiB whose results equal its payloads.
Another file then leaves 12 MiB free. --control leaves 36 MiB, in which no result fits either, but STATE does.
"""
from clock_cluster import *

RETENTION_SECONDS = 45
SETTINGS = f"""stages: [{{name: model, effect: none, max_batch: 4, timeout: 5m}}]
streams: [{{name: s, deadline: 1h, reserved_rate: 5, retention: {RETENTION_SECONDS}s}}]"""


def fill_disk(cluster: ClockCluster, name: str, free_mib: int) -> None:
    """Create an unrelated file that leaves free_mib, while the node is paused."""
    directory, process = cluster.get_data_directory(name), cluster.processes[name]
    process.send_signal(signal.SIGSTOP)
    usage = os.statvfs(directory)
    if (size_bytes := usage.f_bavail * usage.f_frsize - (free_mib << 20)) > 0:
        with open(directory / f"other-{uuid.uuid4().hex}", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, size_bytes)
    process.send_signal(signal.SIGCONT)


def wait_for_persist(cluster: ClockCluster, name: str) -> None:
    path = cluster.get_data_directory(name) / "ledger/store/STATE"
    modified_at = path.stat().st_mtime_ns
    wait_until(lambda: path.stat().st_mtime_ns != modified_at)


def check_expiry() -> bool:
    is_open, payload = threading.Event(), os.urandom(log_cluster.MAX_PAYLOAD_BYTES)

    def has_finished() -> bool:
        leader = cluster.find_leader()
        return bool(leader) and cluster.read_node_metric(leader, "vireo_unfinished_requests") == 0

    with ClockCluster(SETTINGS) as cluster:
        cluster.initialize()
        for name in cluster.addresses:
            mount_disk(cluster, name, 512)
        cluster.start_nodes()
        is_open.set()
        cluster.start_workers(lambda items: is_open.wait() and echo_items(items))
        cluster.callback(is_open.set)
        cluster.wait_until_serving()
        for _ in range(4):
            submit_requests(cluster, payload, 100)
            wait_until(has_finished)
        is_open.clear()
        submit_requests(cluster, payload, 100)
        for round_index in range(3):  # the log shrinks in response
            for name in cluster.addresses:
                if round_index == 0:
                    wait_for_persist(cluster, name)  # a write that has begun would stop the node
                fill_disk(cluster, name, 36 if IS_CONTROL else 12)
            time.sleep(1.5)
        is_open.set()
        end = time.monotonic() + RETENTION_SECONDS + 20
        while time.monotonic() < end and not has_finished():
            time.sleep(1)
        assert cluster.find_leader(), "the cell has no leader"
        print("the backlog has finished:", is_finished := has_finished())
    return not is_finished


enter_mount_namespace()
run_case(check_expiry)
