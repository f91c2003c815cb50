#!/usr/bin/env python3
"""NCL7 (OUT2, OUT6): large webhooks that share a link all exceed the sink's timeout together, in every retry.

The receiver's link has 24 Mbit/s, and is never silent. Six results of 10 MB finish together; each needs 4.5 s alone, and the timeout is 15 s.
--control submits them 5 s apart.
"""
import contextlib
import http.server
import json
import os
import socket
import threading
import time

from connector_cluster import IS_CONTROL, Cluster, encode_base64, poll_until, run_case

RESULT_COUNT, LINK_BYTES_PER_S = 6, 3_000_000
link_lock, delivered_keys, attempt_times = threading.Lock(), set[str](), list[float]()


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        attempt_times.append(time.monotonic())
        body, size_bytes = bytearray(), int(self.headers["Content-Length"])
        with contextlib.suppress(OSError):
            while part := self.rfile.read(min(65536, size_bytes - len(body))):
                body += part
                time.sleep(0.001)  # so that the connections take turns
                with link_lock:
                    time.sleep(len(part) / LINK_BYTES_PER_S)
            if len(body) == size_bytes:
                delivered_keys.add(json.loads(body)["data"]["key"])
                self.send_response(204)
                self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def check_case() -> tuple[bool, str]:
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
    server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    server.socket.listen(64)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    result = {"output": encode_base64(os.urandom(10_000_000))}
    streams = [{"name": "scans", "deadline": "1m", "outcome_feed": True}]
    with Cluster([{"name": "render", "handler": lambda _: result}], streams, object_store={"url": "local"}) as cluster:
        (cluster.directory / "secret").write_text("whsec_" + encode_base64(os.urandom(32)))
        cluster.start_command("sink", "webhook", "--stream", "scans", "--webhook-url", f"http://127.0.0.1:{server.server_port}/",
                              "--secret-file", "secret", log_name="sink")
        for index in range(RESULT_COUNT):
            cluster.submit_until_accepted("scans", f"scan-{index}")
            time.sleep(5 if IS_CONTROL else 0)
        wait_s = float(os.environ.get("WAIT_S", 55))
        is_complete = poll_until(lambda: len(delivered_keys) == RESULT_COUNT, wait_s)
        print(cluster.run_command("sink", "parked", "list", "--stream", "scans")[1])
        return not is_complete, f"{len(delivered_keys)} of {RESULT_COUNT} webhooks arrived in {len(attempt_times)} attempts, with wait_s={wait_s}"


run_case(check_case)
