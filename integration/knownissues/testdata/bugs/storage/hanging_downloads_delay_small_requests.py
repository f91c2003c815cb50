#!/usr/bin/env python3
"""A fault of the object store may delay small requests only once per worker, for up to 10 s (uploads.md, Failures).

A stream uploads a payload every 2 s, and each download hangs after its first bytes. --control omits the fault.
"""
from clock_cluster import *
import http.server, urllib.parse

objects, is_faulty = {}, threading.Event()


class Store(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def send_content(self, status, content):
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content[:100_000] if is_faulty.is_set() else content)

    def do_PUT(self):
        objects[urllib.parse.urlparse(self.path).path] = self.rfile.read(int(self.headers["Content-Length"]))
        self.send_content(200, b"")

    def do_GET(self):
        self.send_content(200, objects.get(urllib.parse.urlparse(self.path).path, b"<ListBucketResult></ListBucketResult>"))

    def log_message(self, *_):
        pass


def handle_batch(items):
    return [{"output": "AAAA"} for _ in items]


def check_small_requests():
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_EC2_METADATA_DISABLED="true")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Store)
    server.handle_error = lambda *_: None  # a worker resets the connection of a read that hangs
    threading.Thread(target=server.serve_forever, daemon=True).start()
    settings = f"""stages: [{{name: model, effect: none}}]
streams: [{{name: s, deadline: 2s, reserved_rate: 10}}, {{name: large, deadline: 1h, reserved_rate: 10}}]
object_store: {{url: "s3://bucket?region=test&use_path_style=true&endpoint=http://127.0.0.1:{server.server_port}"}}"""
    with ClockCluster(settings) as cluster, concurrent.futures.ThreadPoolExecutor(32) as pool:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(handle_batch, worker_count=2)
        for _ in range(50):
            cluster.wait_until_serving()
        for index in range(30):  # a stream of unknown cost would not get every worker
            cluster.call("POST", f"warm{index}", bytes(300_000), "wait=outcome", "large")
        if not IS_CONTROL:
            is_faulty.set()
        calls = []
        for index in range(100):
            if index % 4 == 0:
                pool.submit(cluster.call, "POST", f"k{index}", bytes(300_000), "wait=accept", "large")
            calls.append(pool.submit(cluster.call, "POST", f"k{index}", b"x", timeout=5))
            time.sleep(0.5)
        answers = [call.result() for call in calls[50:]]
    missed_count = sum(answer.get("status") != "succeeded" or answer["late"] for answer in answers)
    print(f"small requests refused or late from 25 s after the fault: expected 0, got {missed_count} of {len(answers)}")
    return missed_count > 0.05 * len(answers)


run_case(check_small_requests)
