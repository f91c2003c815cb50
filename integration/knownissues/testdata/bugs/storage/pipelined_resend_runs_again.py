#!/usr/bin/env python3
"""A marked resend never runs a request again, however short the retention (guarantees.md, Keys).

A client pipelines the resends of two keys to gateway A, which is unreachable. It closes that connection after 0.5 s, and resends both to gateway B.
The partition heals after the retention of 4 s. --control uses one connection for each resend. Needs `unshare`, `ip` and `tc`.
"""
import http.client, os, subprocess, sys, time
from log_cluster import IS_CONTROL, LogCluster, find_port, run_case, wait_until

KEYS = ["payment-1", "payment-2"]
SETTINGS = """stages: [{name: model, effect: at_most_once}]
streams: [{name: s, deadline: 10s, reserved_rate: 10, retention: 4s}]"""


def enter_network_namespace():
    if "IS_IN_NETWORK_NAMESPACE" not in os.environ:
        if subprocess.run(["unshare", "-rn", "true"]).returncode != 0:
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-rn", sys.executable, *sys.argv], {**os.environ, "IS_IN_NETWORK_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def drop_packets(port, passes_syn=False):
    """Drop the loopback packets to port, until restore_packets."""
    subprocess.run("tc qdisc add dev lo clsact".split(), check=True)
    subprocess.run([*"tc filter add dev lo ingress protocol ip bpf da bytecode".split(), f"6,40 0 0 36,21 0 3 {port},48 0 0 47,69 1 0 {2 * passes_syn},6 0 0 2,6 0 0 0"], check=True)


def restore_packets():
    subprocess.run("tc qdisc del dev lo clsact".split(), check=True)


def open_socket(port):
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.request("GET", "/readyz")
    response = connection.getresponse()
    response.read()
    return response.status == 200 and connection.sock


def check_request_runs_twice() -> bool:
    enter_network_namespace()
    runs = []

    def handle_batch(items):
        runs.extend((item["key"], item["request_id"]) for item in items if item["key"] in KEYS)
        return [{"output": ""} for _ in items]

    def format_query():
        return f"elapsed_ms={(time.monotonic() - started_at) * 1000:.0f}"

    with LogCluster(SETTINGS) as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_node("gateway", "gateway-a", "--listen", f"127.0.0.1:{(port := find_port())}")
        cluster.start_workers(handle_batch)
        cluster.wait_until_serving()
        wait_until(lambda: open_socket(port))
        sockets = [open_socket(port) for _ in KEYS] if IS_CONTROL else [open_socket(port)] * len(KEYS)
        drop_packets(port)
        started_at = time.monotonic()
        for key, connection in zip(KEYS, sockets):
            connection.sendall(f"POST /v1/streams/s/requests?{format_query()} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {cluster.token}\r\n"
                               f"Idempotency-Key: {key}\r\nContent-Length: 1\r\n\r\nx".encode())
        time.sleep(0.5)
        for connection in sockets:
            connection.close()
        for key in KEYS:
            assert cluster.call("POST", key, b"x", format_query()).get("status") == "succeeded"
        wait_until(lambda: all(cluster.call("GET", key)["http_status"] == 404 for key in KEYS))
        restore_packets()
        while len(runs) == len(KEYS) and time.monotonic() < started_at + 17:
            time.sleep(0.2)
    print(f"runs of the at_most_once stage: expected {len(KEYS)}, got {runs}")
    return len(runs) > len(KEYS)


run_case(check_request_runs_twice)
