#!/usr/bin/env python3
"""An emptied member must rejoin over a link that is faster than the cell's writes (storage.md, Durability).

Five members have disks of 128 MiB, of which results of 2.5 MiB/s take 75 MiB. The link to the emptied member has 32 Mbit/s. --control leaves it fast.
--replace instead replaces a running member of three.
"""
from clock_cluster import *
import shutil

REQUESTS_PER_SECOND, RETENTION_SECONDS, REJOIN_TIMEOUT_SECONDS, MAX_CANCELLED_COUNT = 10, 30, 100, 2
IS_REPLACEMENT = "--replace" in sys.argv
SETTINGS = f"""stages: [{{name: model, effect: none, max_batch: 4}}]
streams: [{{name: s, deadline: 10s, reserved_rate: 10, retention: {RETENTION_SECONDS}s}}]"""


def limit_link(address: str) -> None:
    for command in ["qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 32mbit quantum 65536",
                    f"filter add dev lo parent 1: protocol ip u32 match ip dport {address.split(':')[1]} 0xffff flowid 1:1"]:
        subprocess.run(["tc", *command.split()], check=True)


def check_member_stays_out() -> bool:
    payload = os.urandom(log_cluster.MAX_PAYLOAD_BYTES)

    def run_load(seconds: int) -> None:
        for _ in range(seconds * REQUESTS_PER_SECOND):
            pool.submit(cluster.call, "POST", uuid.uuid4().hex, payload, "wait=accept", timeout=2)
            time.sleep(1 / REQUESTS_PER_SECOND)

    def count_cancellations() -> int:
        return sum(cluster.read_log(name).count("of deleted files") for name in cluster.addresses)

    def is_snapshot_installed() -> bool:
        return "installed a snapshot" in cluster.read_log(emptied_name)

    with ClockCluster(SETTINGS, member_count=3 if IS_REPLACEMENT else 5) as cluster, concurrent.futures.ThreadPoolExecutor(32) as pool:
        cluster.initialize()
        for name in cluster.addresses:
            mount_disk(cluster, name, 128)
        cluster.start_nodes()
        cluster.start_workers(echo_items, worker_count=2)
        cluster.wait_until_serving()
        cluster.wait_until_healthy()
        run_load(RETENTION_SECONDS)
        emptied_name = min(cluster.addresses.keys() - {wait_until(cluster.find_leader)})
        if IS_REPLACEMENT:
            old_name, emptied_name = emptied_name, "new"
            cluster.start_replacement(old_name, emptied_name)
        else:
            cluster.stop_node(emptied_name)
            for path in cluster.get_data_directory(emptied_name).iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        if not IS_CONTROL:
            limit_link(cluster.addresses[emptied_name])
        if IS_REPLACEMENT:
            pool.submit(cluster.request_replacement, old_name, emptied_name, cluster.addresses[emptied_name])
        else:
            cluster.start_log_node(emptied_name)
        end = time.monotonic() + REJOIN_TIMEOUT_SECONDS
        while not is_snapshot_installed() and count_cancellations() < MAX_CANCELLED_COUNT and time.monotonic() < end:
            run_load(1)
        is_installed, cancelled_count = is_snapshot_installed(), count_cancellations()
    print(f"a snapshot is installed: expected True, got {is_installed}; transfers cancelled for disk space: {cancelled_count}")
    return not is_installed and cancelled_count > 0


if "IS_IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-rmn", sys.executable, *sys.argv], {**os.environ, "IS_IN_NAMESPACE": "1"})
subprocess.run("ip link set lo up".split(), check=True)
run_case(check_member_stays_out)
