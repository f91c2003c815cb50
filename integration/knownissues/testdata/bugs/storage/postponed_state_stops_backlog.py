#!/usr/bin/env python3
"""A full cell must finish its accepted requests (REF11, ACC4), or with --erasure, erase the payload of a cancelled one (SEC11).

Disks of 512 MiB hold a backlog of 10 MiB whose results equal its payloads. Other files then leave 5 MiB free, or 80 MiB with --control.
"""
from clock_cluster import *

CHECKS_ERASURE, FREE_MIB, TIMEOUT_SECONDS = "--erasure" in sys.argv, 80 if IS_CONTROL else 5, 20
SETTINGS = """stages: [{name: model, effect: none, max_batch: 1, timeout: 5m}]
streams: [{name: s, deadline: 1h, reserved_rate: 5, retention: 1h}]"""


def fill_disk(cluster: ClockCluster, name: str) -> int:
    """Create an unrelated file that leaves FREE_MIB, while the node is paused. Return its size."""
    directory, process = cluster.get_data_directory(name), cluster.processes[name]
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    usage = os.statvfs(directory)
    if size_bytes := max(usage.f_bavail * usage.f_frsize - (FREE_MIB << 20), 0):
        with open(directory / f"other-{uuid.uuid4().hex}", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, size_bytes)
    process.send_signal(signal.SIGCONT)
    return size_bytes


def check_backlog() -> bool:
    is_open, last_payload = threading.Event(), os.urandom(log_cluster.MAX_PAYLOAD_BYTES)

    def count_stored_payloads() -> int:
        return sum(last_payload[:32] in (cluster.get_data_directory(name) / "ledger/store/STATE").read_bytes() for name in cluster.addresses)

    def is_promise_kept() -> bool:
        return count_stored_payloads() == 0 if CHECKS_ERASURE else describe_answer(cluster.call("GET", "last", timeout=5)) == "succeeded"

    with ClockCluster(SETTINGS) as cluster:
        cluster.initialize()
        for name in cluster.addresses:
            mount_disk(cluster, name, 512)
        cluster.start_nodes()
        is_open.set()
        cluster.start_workers(lambda items: is_open.wait() and echo_items(items), worker_count=1)
        cluster.callback(is_open.set)
        cluster.wait_until_serving()
        is_open.clear()
        submit_requests(cluster, os.urandom(log_cluster.MAX_PAYLOAD_BYTES), 40)
        wait_until(lambda: describe_answer(cluster.call("POST", "last", last_payload, query="wait=accept")) == "accepted")
        wait_until(lambda: count_stored_payloads() == len(cluster.addresses))
        stable_round_count = 0
        while stable_round_count < 8:  # the log shrinks in response
            added_bytes = sum(fill_disk(cluster, name) for name in cluster.addresses)
            stable_round_count = 0 if added_bytes > 1 << 20 else stable_round_count + 1
            time.sleep(1)
        if CHECKS_ERASURE:
            wait_until(lambda: describe_answer(cluster.call("DELETE", "last")) == "cancelled")
        else:
            is_open.set()
        end = time.monotonic() + TIMEOUT_SECONDS
        while not (is_kept := is_promise_kept()) and time.monotonic() < end:
            time.sleep(1)
        wait_until(cluster.find_leader)
        print("the payload is erased:" if CHECKS_ERASURE else "the last request has succeeded:", is_kept)
    return not is_kept


enter_mount_namespace()
run_case(check_backlog)
