"""A `vireo up` cluster whose stages are functions of the calling script, and servers for its connectors. VIREO names the binary."""

import base64
import contextlib
import http.client
import http.server
import json
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from collections.abc import Callable
from typing import Any, Self

Json = dict[str, Any]
HttpResponse = tuple[int, bytes, dict[str, str]]
HttpHandler = Callable[[http.server.BaseHTTPRequestHandler, bytes], HttpResponse]

VIREO = os.path.abspath(os.environ["VIREO"])
IS_CONTROL = "--control" in sys.argv
os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_EC2_METADATA_DISABLED="true")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # so that the cleanup runs


class SetupError(Exception):
    pass


def run_case(check_case: Callable[[], tuple[bool, str]]) -> None:
    """Exit with the verdict of check_case, which returns (has_bug, summary)."""
    try:
        has_bug, summary = check_case()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}")
    sys.exit(int(has_bug))


def require(condition: object, message: str) -> None:
    if not condition:
        raise SetupError(message)


def poll_until(condition: Callable[[], object], timeout_s: float) -> bool:
    end_time = time.monotonic() + timeout_s
    while time.monotonic() < end_time:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if condition():
                return True
        time.sleep(0.1)
    return False


def wait_until(condition: Callable[[], object], timeout_s: float = 60) -> None:
    require(poll_until(condition, timeout_s), f"the condition was false for timeout_s={timeout_s}")


def encode_base64(content: bytes) -> str:
    return base64.b64encode(content).decode()


def find_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def serve_http(handle_request: HttpHandler) -> int:
    """Serve handle_request on loopback, and return the port."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def do_POST(self) -> None:
            size_bytes = int(self.headers.get("Content-Length", 0))
            request_body = self.rfile.read(size_bytes)
            if len(request_body) < size_bytes:
                raise ConnectionError("the request's body is truncated")
            status, body, headers = handle_request(self, request_body)
            self.send_response(status)
            for name, value in {"Content-Length": str(len(body)), **headers}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_PUT = do_DELETE = do_POST

        def log_message(self, *_: object) -> None:
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 1024

        def handle_error(self, *_: object) -> None:
            if not isinstance(sys.exception(), OSError):
                traceback.print_exc()

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


class Cluster(contextlib.ExitStack):
    """A stage's key "handler" maps one item of the batch protocol to its result. It is absent if the stage has a "command"."""

    def __init__(self, stages: list[Json], streams: list[Json], up_flags: tuple[str, ...] = (), **settings: Any) -> None:
        super().__init__()
        self.handlers: dict[str, Callable[[Json], Json]] = {stage["name"]: stage.pop("handler") for stage in stages if "handler" in stage}
        self.config: Json = {"stages": stages, "streams": streams, **settings}
        self.up_flags, self.data_name = up_flags, "data"
        self.process: subprocess.Popen[bytes] | None = None

    def __enter__(self) -> Self:
        super().__enter__()
        self.directory = pathlib.Path(self.enter_context(tempfile.TemporaryDirectory())).resolve()
        port = serve_http(self.handle_batch)
        for stage in self.config["stages"]:
            stage.setdefault("effect", "none")
            if stage["name"] in self.handlers:
                stage.setdefault("handler_url", f"http://127.0.0.1:{port}/{stage['name']}")
        self.callback(self.stop_cluster)
        try:
            self.write_config()
            self.start_cluster()
        except BaseException:
            self.close()
            raise
        return self

    def handle_batch(self, request: http.server.BaseHTTPRequestHandler, body: bytes) -> HttpResponse:
        results = [self.handlers[request.path.strip("/")](item) for item in json.loads(body or '{"items": []}')["items"]]
        return 200, json.dumps({"results": results}).encode(), {"Content-Type": "application/json"}

    def get_environment(self) -> dict[str, str]:
        inherited = {name: value for name, value in os.environ.items() if not name.startswith(("VIREO_", "XDG_"))}
        return {**inherited, "HOME": str(self.directory), "VIREO_CLUSTER": str(self.directory / self.data_name)}

    def write_config(self) -> None:
        (self.directory / "vireo.yaml").write_text(json.dumps(self.config))

    def read_manifest(self) -> Json:
        return json.loads((self.directory / self.data_name / "cluster.json").read_text())

    def start_cluster(self) -> None:
        manifest_path = self.directory / self.data_name / "cluster.json"
        manifest_path.unlink(missing_ok=True)
        process = self.process = self.start_command("up", "--config", "vireo.yaml", "--data-dir", self.data_name, *self.up_flags, log_name="up")
        wait_until(lambda: manifest_path.exists() or process.poll() is not None)
        require(process.poll() is None, f"vireo up exited: {self.read_log('up')}")
        self.manifest = self.read_manifest()

    def stop_cluster(self) -> None:
        if self.process and self.process.poll() is None:
            self.process.terminate()
            self.process.wait(90)

    def start_command(self, *arguments: str, log_name: str) -> subprocess.Popen[bytes]:
        with (self.directory / f"{log_name}.log").open("ab") as log:
            process = subprocess.Popen([VIREO, *arguments], cwd=self.directory, env=self.get_environment(), stdout=log, stderr=log)
        if arguments[0] != "up":
            self.callback(lambda: (process.kill(), process.wait()))
        return process

    def read_log(self, log_name: str) -> str:
        return (self.directory / f"{log_name}.log").read_text(errors="replace")

    def run_command(self, *arguments: str, timeout_s: float = 90) -> tuple[int, str]:
        result = subprocess.run([VIREO, *arguments], cwd=self.directory, env=self.get_environment(), timeout=timeout_s,
                                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
        return result.returncode, result.stdout

    def call_gateway(self, method: str, path: str, body: bytes | None = None, headers: dict[str, str] | None = None) -> Json:
        url = urllib.parse.urlsplit(self.manifest["url"])
        with contextlib.closing(http.client.HTTPConnection(url.hostname or "", url.port, timeout=120)) as connection:
            connection.request(method, path, body, {"Authorization": f"Bearer {self.manifest['token']}", **(headers or {})})
            return json.load(connection.getresponse())

    def submit_request(self, stream: str, key: str, payload: bytes = b"x", query: str = "") -> Json:
        headers = {"Idempotency-Key": key, "Vireo-First-Sent": str(time.time())}
        return self.call_gateway("POST", f"/v1/streams/{stream}/requests?{query}", payload, headers)

    def submit_until_accepted(self, stream: str, key: str, payload: bytes = b"x", query: str = "") -> None:
        wait_until(lambda: self.submit_request(stream, key, payload, f"wait=accept&{query}").get("status") in ("accepted", "succeeded", "failed"))

    def get_request(self, stream: str, key: str, query: str = "") -> Json:
        return self.call_gateway("GET", f"/v1/streams/{stream}/requests/{urllib.parse.quote(key, safe='')}?{query}")


class Database(contextlib.ExitStack):
    """A PostgreSQL server, which runs as the user nobody."""

    def __enter__(self) -> Self:
        super().__enter__()
        self.directory, self.port = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")), find_port()
        self.programs = max(pathlib.Path("/usr/lib/postgresql").glob("*/bin"))
        self.url = f"postgres://vireo@127.0.0.1:{self.port}/postgres"
        shutil.chown(self.directory, "nobody")
        subprocess.run([self.programs / "initdb", "-D", self.directory, "-U", "vireo", "-A", "trust", "-E", "UTF8", "--no-sync"],
                       user="nobody", cwd="/", check=True, capture_output=True)
        self.callback(self.stop_server, signal.SIGQUIT)
        self.start_server()
        return self

    def start_server(self) -> None:
        self.process = subprocess.Popen([self.programs / "postgres", "-D", self.directory, "-p", str(self.port), "-k", self.directory],
                                        user="nobody", cwd="/", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wait_until(lambda: subprocess.run([self.programs / "pg_isready", "-q", "-h", "127.0.0.1", "-p", str(self.port)]).returncode == 0)

    def stop_server(self, signal_number: int) -> None:
        self.process.send_signal(signal_number)
        self.process.wait()

    def run_query(self, sql: str) -> list[str]:
        result = subprocess.run([self.programs / "psql", "-XAt", self.url, "-c", sql], capture_output=True, text=True)
        require(result.returncode == 0, result.stderr)
        return result.stdout.splitlines()


def format_bucket_url(port: int) -> str:
    return f"s3://documents?region=us-east-1&use_path_style=true&endpoint=http://127.0.0.1:{port}"


class MockBucket:
    """An S3 bucket in memory. intercept_request may delay a call, or return the response that replaces the bucket's."""

    def __init__(self, intercept_request: Callable[[http.server.BaseHTTPRequestHandler], HttpResponse | None] = lambda _: None) -> None:
        self.objects: dict[str, bytes] = {}
        self.parts: dict[str, dict[int, bytes]] = {}
        self.intercept_request = intercept_request
        self.url = format_bucket_url(serve_http(self.handle_request))

    def handle_request(self, request: http.server.BaseHTTPRequestHandler, body: bytes) -> HttpResponse:
        if response := self.intercept_request(request):
            return response
        url = urllib.parse.urlsplit(request.path)
        key, query = url.path[len("/documents/"):], dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        if request.command == "GET" and not key:
            return 200, self.format_listing(query).encode(), {}
        if request.command == "GET":
            content = self.objects.get(key)
            return (404, b"<Error><Code>NoSuchKey</Code></Error>", {}) if content is None else (200, content, {})
        if request.command == "DELETE":
            (self.parts if "uploadId" in query else self.objects).pop(key, None)
            return 204, b"", {}
        if "uploads" in query:
            self.parts[key] = {}
            return 200, b"<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>", {}
        if request.command == "POST":
            self.objects[key] = b"".join(part for _, part in sorted(self.parts.pop(key).items()))
            return 200, b"<CompleteMultipartUploadResult></CompleteMultipartUploadResult>", {}
        if "partNumber" in query:
            self.parts[key][int(query["partNumber"])] = body
        else:
            self.objects[key] = body
        return 200, b"", {"ETag": '"1"'}

    def format_listing(self, query: dict[str, str]) -> str:
        listed = sorted(item for item in self.objects.copy().items() if item[0].startswith(query.get("prefix", "")) and item[0] > query.get("continuation-token", ""))
        page = listed[:int(query.get("max-keys", 1000))]
        entries = "".join(f"<Contents><Key>{key}</Key><Size>{len(content)}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>" for key, content in page)
        continuation = f"<IsTruncated>true</IsTruncated><NextContinuationToken>{page[-1][0]}</NextContinuationToken>" if len(page) < len(listed) else ""
        return f"<ListBucketResult>{entries}{continuation}</ListBucketResult>"
