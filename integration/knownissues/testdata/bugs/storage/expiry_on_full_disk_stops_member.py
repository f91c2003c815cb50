#!/usr/bin/env python3
"""No member of a cell with equal disks may run out of space while small outputs fill them and expire (REF4, REF11).

An import of 70,000 documents has results of 1,000 bytes, an outcome feed and a retention of 30 s. --effects has effects instead. --control has 100 bytes.
"""
from clock_cluster import *
import http.client

HAS_EFFECTS, OUTPUT_BYTES = "--effects" in sys.argv, 100 if IS_CONTROL else 1000
DISK_MIB, FREE_MIB, REQUEST_COUNT = 128, 70 if HAS_EFFECTS else 128, 70000
SETTINGS = f"""stages: [{{name: model, effect: {"transactional" if HAS_EFFECTS else "none"}, max_batch: 64, timeout: 5m}}]
streams: [{{name: s, deadline: 1h, reserved_rate: 50, retention: 30s, outcome_feed: {json.dumps(not HAS_EFFECTS)}}}]"""


def get_free_mib(cluster, name):
    usage = os.statvfs(cluster.get_data_directory(name))
    return usage.f_bavail * usage.f_frsize >> 20


def fill_disk(cluster, name, free_mib):
    """Create an unrelated file on the member's tmpfs that leaves free_mib."""
    assert os.path.ismount(cluster.get_data_directory(name))
    with open(cluster.get_data_directory(name) / f"other-{uuid.uuid4().hex}", "wb") as file:
        wait_until(lambda: os.posix_fallocate(file.fileno(), 0, max((get_free_mib(cluster, name) - free_mib) << 20, 1)) is None)


def get_unfinished_count(cluster):
    leader = cluster.find_leader()
    return leader and int(cluster.read_node_metric(leader, "vireo_unfinished_requests"))


def print_status(cluster, label):
    print(f"{time.strftime('%X')} {label}: leader {cluster.find_leader()}, unfinished {get_unfinished_count(cluster)},",
          "free MiB", [get_free_mib(cluster, name) for name in cluster.addresses], "stopped", [name for name in cluster.addresses if not cluster.is_running(name)])


def encode_random_bytes(size_bytes):
    return base64.b64encode(os.urandom(size_bytes)).decode()


def check_small_outputs():
    is_open = threading.Event()

    def handle_items(items):
        is_open.wait()
        return [{"output": "", "effect" if HAS_EFFECTS else "output": encode_random_bytes(OUTPUT_BYTES if base64.b64decode(item["payload"]) == b"scan" else 8)} for item in items]

    def submit_share(_):
        counts, end = collections.Counter(), time.monotonic() + 170
        connection = http.client.HTTPConnection("127.0.0.1", cluster.port)
        while counts["accepted"] + counts["storage_full"] < REQUEST_COUNT // 40 and time.monotonic() < end:
            connection.request("POST", "/v1/streams/s/requests?wait=accept", b"scan", {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": uuid.uuid4().hex})
            counts[code := describe_answer(json.load(connection.getresponse()))] += 1
            time.sleep(0.02 * (code != "accepted"))
        return counts

    with ClockCluster(SETTINGS) as cluster:
        cluster.initialize()
        for name in cluster.addresses:
            mount_disk(cluster, name, DISK_MIB)
        cluster.start_nodes()
        is_open.set()
        cluster.start_workers(handle_items)
        cluster.callback(is_open.set)
        cluster.wait_until_serving()
        submit_requests(cluster, b"text", 200)
        wait_until(lambda: get_unfinished_count(cluster) == 0)
        for name in cluster.addresses:
            fill_disk(cluster, name, FREE_MIB)
        is_open.clear()
        with concurrent.futures.ThreadPoolExecutor(40) as pool:
            print("answers:", dict(sum(pool.map(submit_share, range(40)), collections.Counter())))
        print_status(cluster, "accepted")
        is_open.set()
        for _ in range(16):
            time.sleep(5)
            print_status(cluster, "draining")
            stopped_names = [name for name in cluster.addresses if not cluster.is_running(name)]
            if stopped_names or get_unfinished_count(cluster) == 0:
                break
        for name in stopped_names:
            print(*cluster.read_log(name).splitlines()[-3:], sep="\n")
            print({path.name: path.stat().st_blocks >> 11 for path in cluster.get_data_directory(name).rglob("*") if path.stat().st_blocks >> 11})
        print(f"stopped members: expected [], got {stopped_names}")
        return bool(stopped_names)


enter_mount_namespace()
run_case(check_small_outputs)
