"""An S3 server in memory whose downloads can be delayed."""
import http.server, os, threading, time, urllib.parse

PART_COUNT = 40


class MockStore:
    """A download waits latency_seconds before its header, and transfer_seconds in the course of its body."""

    def __init__(self) -> None:
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_EC2_METADATA_DISABLED="true")
        self.latency_seconds = self.transfer_seconds = 0.0
        store, objects = self, dict[str, bytes]()

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def send_content(self, content: bytes, transfer_seconds: float = 0) -> None:
                self.send_response(200)
                self.send_header("ETag", '"1"')
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                started_at = time.monotonic()
                for index in range(PART_COUNT):
                    time.sleep(max(started_at + transfer_seconds * (index + 1) / PART_COUNT - time.monotonic(), 0))
                    self.wfile.write(content[len(content) * index // PART_COUNT:len(content) * (index + 1) // PART_COUNT])

            def do_PUT(self) -> None:
                objects[urllib.parse.urlparse(self.path).path] = self.rfile.read(int(self.headers["Content-Length"]))
                self.send_content(b"")

            def do_GET(self) -> None:
                if content := objects.get(urllib.parse.urlparse(self.path).path):
                    time.sleep(store.latency_seconds)
                    self.send_content(content, store.transfer_seconds)
                else:
                    self.send_content(b"<ListBucketResult></ListBucketResult>")

            def log_message(self, *_: object) -> None:
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.handle_error = lambda *_: None  # a worker resets the connection of a read that it gives up
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.settings = f'object_store: {{url: "s3://bucket?region=test&use_path_style=true&endpoint=http://127.0.0.1:{server.server_port}"}}'
