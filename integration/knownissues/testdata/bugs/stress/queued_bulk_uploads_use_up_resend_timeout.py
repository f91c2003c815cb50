#!/usr/bin/env python3
"""NVX3: SubmitMany resends 7 uploads of 24 MB over 16 Mbit/s. Its gateway restarts after 2 s and after 34 s, and bytes flow throughout.

The uploads that wait for the second window use up ResendTimeout, and the second restart ends the whole call. The control omits that restart.
"""
from stress_cluster import *

REQUEST_COUNT, PAYLOAD_BYTES = int(os.environ.get("REQUEST_COUNT", 7)), int(os.environ.get("PAYLOAD_BYTES", 24_000_000))
LINK_BYTES_PER_S = float(os.environ.get("LINK_MBIT_S", 16)) * 125_000
link_lock, sent_bytes = threading.Lock(), [0]


def copy_bytes(source, destination, is_limited):
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            if is_limited:
                with link_lock:
                    sent_bytes[0] += len(data)
                    time.sleep(len(data) / LINK_BYTES_PER_S)
            destination.sendall(data)
    for connection in (source, destination):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener, address):
    while True:
        downstream = listener.accept()[0]
        try:
            upstream = socket.create_connection(address)
        except OSError:
            downstream.close()
            continue
        for arguments in ((downstream, upstream, True), (upstream, downstream, False)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


config = {"stages": [describe_stage("convert", replicas=8, slots=8)], "object_store": {"url": "local"},
          "streams": [{"name": "imports", "deadline": "1h"}]}
with Cluster(config) as cluster:
    gateway = cluster.list_nodes("gateway")[0]
    host, port = gateway["address"].split(":")
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
    threading.Thread(target=serve_proxy, args=(listener, (host, int(port))), daemon=True).start()
    bulk = cluster.start_load("imports", mode="bulk", modulus=1, count=REQUEST_COUNT, payload_bytes=PAYLOAD_BYTES, resend=True,
                              addresses=[f"127.0.0.1:{listener.getsockname()[1]}"])
    time.sleep(2)
    os.kill(gateway["pid"], signal.SIGKILL)
    time.sleep(32)
    if not IS_CONTROL:
        os.kill(cluster.list_nodes("gateway")[0]["pid"], signal.SIGKILL)
    counts = bulk.wait_for_exit()
    print(dict(counts), bulk.collect_messages())
    exit_with_verdict(counts["accepted"] < REQUEST_COUNT, f"{counts['accepted']} of {REQUEST_COUNT} resends were accepted in "
                      f"{bulk.samples[0]['ms'] / 1000:.0f} s, with {sent_bytes[0] / 1e6:.0f} MB sent")
