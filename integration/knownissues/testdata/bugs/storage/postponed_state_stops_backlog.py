#!/usr/bin/env python3
"""A full cell must finish its accepted requests (REF11, ACC4), or with --erasure, erase the payload of a cancelled one (SEC11).

Disks of 512 MiB hold a backlog of 25 MiB whose results equal its payloads. Another file then leaves 12 MiB free, or 80 MiB with --control.
"""
from clock_cluster import *

TIMEOUT_SECONDS = 40
SETTINGS = """stages: [{name: model, effect: none, max_batch: 4, timeout: 5m}]
streams: [{name: s, deadline: 1h, reserved_rate: 5, retention: 5s}]"""


def fill_disk(cluster: ClockCluster, name: str, free_mib: int) -> None:
    """Create an unrelated file that leaves free_mib, while the node is paused."""
    directory, process = cluster.get_data_directory(name), cluster.processes[name]
    process.send_signal(signal.SIGSTOP)
    usage = os.statvfs(directory)
    if (size_bytes := usage.f_bavail * usage.f_frsize - (free_mib << 20)) > 0:
        with open(directory / f"other-{uuid.uuid4().hex}", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, size_bytes)
    process.send_signal(signal.SIGCONT)


def check_backlog() -> bool:
    is_open, payload, cancelled_payload = threading.Event(), os.urandom(log_cluster.MAX_PAYLOAD_BYTES), os.urandom(32)

    def count_stored_payloads() -> int:
        return sum(cancelled_payload in (cluster.get_data_directory(name) / "ledger/store/STATE").read_bytes() for name in cluster.addresses)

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
        submit_requests(cluster, b"text", 100)
        wait_until(has_finished)
        is_open.clear()
        submit_requests(cluster, payload, 100)
        wait_until(lambda: describe_answer(cluster.call("POST", "cancelled", cancelled_payload, query="wait=accept")) == "accepted")
        wait_until(lambda: count_stored_payloads() == len(cluster.addresses))
        for _ in range(3):  # the log shrinks in response
            for name in cluster.addresses:
                fill_disk(cluster, name, 80 if IS_CONTROL else 12)
            time.sleep(1.5)
        if "--erasure" in sys.argv:
            wait_until(lambda: describe_answer(cluster.call("DELETE", "cancelled")) == "cancelled")
        else:
            is_open.set()
        end = time.monotonic() + TIMEOUT_SECONDS
        while not (is_done := count_stored_payloads() == 0 if "--erasure" in sys.argv else has_finished()) and time.monotonic() < end:
            time.sleep(1)
        wait_until(cluster.find_leader)
        print(f"the backlog has finished: {has_finished()}; members that store its last payload: {count_stored_payloads()}")
    return not is_done


enter_mount_namespace()
run_case(check_backlog)
