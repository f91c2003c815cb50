#!/usr/bin/env python3
"""A cell without room for new requests must finish the accepted ones, whose outputs have 2 bytes (REF11, ACC4).

Disks of 512 MiB hold a backlog of 25 MiB, and another file leaves 20 MiB free. The second stage is idempotent, so each request needs a checkpoint.
--control makes that stage's effect "none".
"""
from clock_cluster import *

SETTINGS = f"""stages: [{{name: first, effect: none, max_batch: 4, timeout: 5m}}, {{name: second, effect: {"none" if IS_CONTROL else "idempotent"}}}]
streams: [{{name: s, deadline: 1h, reserved_rate: 5, retention: 5s}}]"""
FREE_MIB, TIMEOUT_SECONDS = 20, 60


def get_free_mib(cluster, name):
    usage = os.statvfs(cluster.get_data_directory(name))
    return usage.f_bavail * usage.f_frsize >> 20


def fill_disk(cluster, name):
    with open(cluster.get_data_directory(name) / f"other-{uuid.uuid4().hex}", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, max((get_free_mib(cluster, name) - FREE_MIB) << 20, 1))


def get_unfinished_count(cluster):
    wait_until(cluster.find_leader)
    return int(cluster.read_node_metric(cluster.find_leader(), "vireo_unfinished_requests"))


def check_backlog():
    is_released = threading.Event()

    def handle_items(items):
        is_released.wait()
        return [{"output": base64.b64encode(b"ok").decode()} for _ in items]

    with ClockCluster(SETTINGS) as cluster:
        cluster.initialize()
        for name in cluster.addresses:
            mount_disk(cluster, name, 512)
        cluster.start_nodes()
        is_released.set()
        for stage in ("first", "second"):
            cluster.start_workers(handle_items, stage=stage)
        cluster.callback(is_released.set)
        cluster.wait_until_serving()
        submit_requests(cluster, b"text", 100)
        time.sleep(2)
        is_released.clear()
        submit_requests(cluster, os.urandom(256 << 10), 100)
        time.sleep(7)
        for _ in range(3):  # the log shrinks in response
            for name in cluster.addresses:
                fill_disk(cluster, name)
            time.sleep(1.5)
        backlog_count, released_at = get_unfinished_count(cluster), time.monotonic()
        is_released.set()
        while (unfinished_count := get_unfinished_count(cluster)) and time.monotonic() < released_at + TIMEOUT_SECONDS:
            time.sleep(0.5)
        print("free MiB:", [get_free_mib(cluster, name) for name in cluster.addresses], "running:", list(map(cluster.is_running, cluster.addresses)))
        print(cluster.read_log(cluster.find_leader()).splitlines()[-1])
        print(f"unfinished of {backlog_count} after {time.monotonic() - released_at:.0f} s: expected 0, got {unfinished_count}")
        return unfinished_count > 0


enter_mount_namespace()
run_case(check_backlog)
