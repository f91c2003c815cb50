#!/usr/bin/env python3
"""NVA4 (REF14): if gateways are cut off from cells with a backlog, a background stream starts more than its max_rate.

Cells 0 and 1 have a backlog, and cell 2 is added. Each of two gateways dials through a SOCKS5 proxy.
Trigger: one cannot reach cell 0, and the other cannot reach cell 1. Both reach cell 2.
--one cuts off only the second gateway. --control cuts off none.
"""
import struct
from deployment import *

MAX_RATE, REQUEST_COUNT = 30, 3000
start_times = []


def handle_item(_, item):
    start_times.append(time.monotonic())
    return {"output": ""}


def copy_bytes(source, target):
    with contextlib.suppress(OSError), source:
        while chunk := source.recv(1 << 16):
            target.sendall(chunk)


def start_proxy(blocked_cells):
    """Return the URL of a SOCKS5 proxy to loopback ports that refuses the members of blocked_cells."""
    blocked_ports = {int(member["address"].split(":")[1]) for cell in blocked_cells for member in cell["members"]}
    listener = socket.create_server(("127.0.0.1", 0))

    def connect(client):
        with contextlib.suppress(OSError, IndexError, struct.error):
            client.recv(client.recv(2, socket.MSG_WAITALL)[1], socket.MSG_WAITALL)
            client.sendall(b"\5\0")
            port = struct.unpack(">8xH", client.recv(10, socket.MSG_WAITALL))[0]
            if port not in blocked_ports:
                server = socket.create_connection(("127.0.0.1", port))
                client.sendall(b"\5\0\0\1" + bytes(6))
                threading.Thread(target=copy_bytes, args=(server, client), daemon=True).start()
                copy_bytes(client, server)
        client.close()

    def accept_connections():
        while True:
            threading.Thread(target=connect, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"socks5://127.0.0.1:{listener.getsockname()[1]}"


streams = [{"name": "backfill", "class": "background", "deadline": "1h", "max_rate": MAX_RATE}]
with Deployment([{"name": "index", "effect": "none"}], streams, handle_item, cells=[create_cell(0), create_cell(1)]) as cluster:
    cluster.start_workers(2)
    cluster.submit_bulk("backfill", [f"key-{index}" for index in range(REQUEST_COUNT)])
    cluster.add_cell()
    cluster.stop_processes("gateway")
    for index, name in enumerate(("gateway", "gateway-1")):
        is_cut_off = not IS_CONTROL and (index == 1 or "--one" not in sys.argv)
        cluster.start_gateway(name, find_port(), "--dial-proxy", start_proxy([cluster.cells[index]] * is_cut_off))
    time.sleep(5)
    measured_from = time.monotonic()
    time.sleep(15)
    rate = sum(at > measured_from for at in start_times) / (time.monotonic() - measured_from)
    finish(rate > 1.1 * MAX_RATE, f"the backlog ran at {rate:.1f}/s with max_rate {MAX_RATE}")
