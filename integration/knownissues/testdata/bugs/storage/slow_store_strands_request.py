#!/usr/bin/env python3
"""An accepted request must get an outcome from a store whose reads fit the stage's timeout (ACC4).

The first byte of each download takes 1.1 s, and the stage's timeout is 2 s. --control omits the latency.
"""
from clock_cluster import *
import http.server, urllib.parse

objects: dict[str, bytes] = {}


class Store(http.server.BaseHTTPRequestHandler):
    def send_content(self, content: bytes) -> None:
        self.send_response(200)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def do_PUT(self) -> None:
        objects[urllib.parse.urlparse(self.path).path] = self.rfile.read(int(self.headers["Content-Length"]))
        self.send_content(b"")

    def do_GET(self) -> None:
        content = objects.get(urllib.parse.urlparse(self.path).path)
        if content and not IS_CONTROL:
            time.sleep(1.1)
        self.send_content(content or b"<ListBucketResult></ListBucketResult>")

    def log_message(self, *_: object) -> None:
        pass


def check_outcome() -> bool:
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_EC2_METADATA_DISABLED="true")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Store)
    server.handle_error = lambda *_: None  # a worker resets the connection of a slow read
    threading.Thread(target=server.serve_forever, daemon=True).start()
    settings = f"""stages: [{{name: model, effect: none, timeout: 2s}}]
streams: [{{name: s, deadline: 1h, reserved_rate: 10}}]
object_store: {{url: "s3://bucket?region=test&use_path_style=true&endpoint=http://127.0.0.1:{server.server_port}"}}"""
    with ClockCluster(settings) as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(lambda items: [{"output": "AAAA"} for _ in items], worker_count=1)
        cluster.wait_until_serving()
        answer = cluster.call("POST", "large", bytes(300_000), "wait=accept")
        if answer.get("status") not in ("accepted", "succeeded"):
            raise RuntimeError(f"the request was not accepted: {answer}")
        end = time.monotonic() + 25
        while (status := cluster.call("GET", "large")["status"]) == "accepted" and time.monotonic() < end:
            time.sleep(0.5)
    print(f"status within 25 s: expected succeeded, got {status}")
    return status != "succeeded"


run_case(check_outcome)
