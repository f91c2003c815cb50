"""A cluster of unchanged `vireo` processes on loopback, with HTTP stages in this process. VIREO names the binary."""

import base64
import contextlib
import http.client
import http.server
import json
import os
import pathlib
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NoReturn

sys.dont_write_bytecode = True
Json = dict[str, Any]
BatchHandler = Callable[[list[Json]], list[Json]]
VIREO = os.path.abspath(os.environ["VIREO"])
IS_CONTROL = "--control" in sys.argv
used_ports: set[int] = set()


class SetupError(Exception):
    pass


def require(condition: object, message: str) -> None:
    if not condition:
        raise SetupError(message)


def run_case(check_case: Callable[[], tuple[bool, str]]) -> NoReturn:
    """Exit with the verdict of check_case, which returns (has_bug, summary)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # so that the cleanup runs
    try:
        has_bug, summary = check_case()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}")
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + summary)
    sys.exit(int(has_bug))


def find_port() -> int:
    while True:  # below the ephemeral range, so that no outgoing connection takes it meanwhile
        port = random.randrange(12000, 32000)
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            if port not in used_ports:
                used_ports.add(port)
                return port


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    """Return whether condition became true within timeout_s."""
    end_time = time.monotonic() + timeout_s
    while time.monotonic() < end_time:
        if condition():
            return True
        time.sleep(0.05)
    return False


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def encode_base64(content: bytes) -> str:
    return base64.b64encode(content).decode()


def describe_answer(answer: Json) -> str:
    return str((answer.get("error") or {}).get("code") or answer.get("reason") or answer.get("status"))


def return_ok(items: list[Json]) -> list[Json]:
    return [{"output": encode_base64(b"ok")} for _ in items]


def serve_batches(handle_batch: BatchHandler) -> int:
    """Serve the batch protocol, and return the port. A RuntimeError is answered with status 500."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def send_json(self, status: int, body: str) -> None:
            self.wfile.write(f"HTTP/1.1 {status} X\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())

        def do_GET(self) -> None:
            self.send_json(200 if getattr(handle_batch, "is_ready", True) else 503, "{}")

        def do_POST(self) -> None:
            items = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["items"]
            try:
                self.send_json(200, json.dumps({"results": handle_batch(items)}))
            except RuntimeError:
                self.send_json(500, "{}")

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

        def handle_error(self, *_: object) -> None:
            """A worker that is stopped resets its connection."""

    server = Server(("127.0.0.1", 0), Handler)
    start_thread(server.serve_forever)
    return server.server_port


class Cluster(contextlib.ExitStack):
    """One cell and one gateway. With disk_mib, each log node has an ext4 file system of its size, which needs enter_mount_namespace."""

    def __init__(self, config: Json, member_count: int = 3, log_flags: Sequence[str] = (), gateway_flags: Sequence[str] = (), disk_mib: Sequence[int] = ()) -> None:
        super().__init__()
        self.config, self.log_flags, self.gateway_flags, self.disk_mib = config, log_flags, gateway_flags, disk_mib
        self.member_names = [f"log{index}" for index in range(member_count)]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.commands: dict[str, Sequence[str]] = {}
        self.port, self.token, self.admin_token = find_port(), "", ""

    def __enter__(self) -> "Cluster":
        super().__enter__()
        try:
            self.start_cluster()
        except BaseException:
            self.close()
            raise
        return self

    def start_cluster(self) -> None:
        self.directory = pathlib.Path(self.enter_context(tempfile.TemporaryDirectory()))
        witness_directory = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        if "object_store" in self.config:
            (self.directory / "objects").mkdir()
            self.config["object_store"]["url"] = f"file://{self.directory}/objects"
        self.config["cells"] = [{"members": [{"name": name, "address": f"127.0.0.1:{find_port()}"} for name in self.member_names]}]
        self.write_config()
        self.require_command("init", "--config", "vireo.yaml", "--output-dir", "c")
        self.token, self.admin_token = ((self.directory / f"c/{name}.token").read_text().strip() for name in ("client", "admin"))
        for index, name in enumerate(self.member_names):
            disk = self.get_disk(name)
            disk.mkdir()
            if self.disk_mib:
                subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", f"{disk}.img", f"{self.disk_mib[index]}m"], check=True, capture_output=True)
                subprocess.run(["mount", "-o", "loop", f"{disk}.img", disk], check=True)
                self.callback(subprocess.call, ["umount", "--lazy", str(disk)])
            subprocess.run(["mv", self.directory / "c/data" / name, disk / "data"], check=True)
            self.start_node(name, "log", "--data-dir", str(disk / "data"), "--witness-dir", witness_directory, "--reserve-heap-mib", "32", *self.log_flags)
        self.start_node("gateway", "gateway", "--listen", f"127.0.0.1:{self.port}", "--reserve-heap-mib", "32", *self.gateway_flags)

    def get_disk(self, name: str) -> pathlib.Path:
        return self.directory / f"{name}.disk"

    def write_config(self) -> None:
        (self.directory / "vireo.yaml").write_text(json.dumps(self.config))

    def get_environment(self) -> dict[str, str]:
        return {"PATH": os.environ["PATH"], "HOME": str(self.directory), "VIREO_URL": f"http://127.0.0.1:{self.port}", "VIREO_ADMIN_TOKEN": self.admin_token, "VIREO_TOKEN": self.token}

    def run_command(self, *arguments: str, timeout_s: float = 90) -> subprocess.CompletedProcess[str]:
        return subprocess.run([VIREO, *arguments], cwd=self.directory, env=self.get_environment(), text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout_s)

    def require_command(self, *arguments: str) -> str:
        result = self.run_command(*arguments)
        require(result.returncode == 0, f"vireo {arguments}: {result.stdout}")
        return result.stdout

    def apply_config(self, *flags: str) -> None:
        self.write_config()
        self.require_command("config", "apply", "vireo.yaml", *flags)

    def start_node(self, name: str, *arguments: str) -> None:
        """arguments begin with the role. Without any, start the node called name again."""
        role, *flags = self.commands[name] = arguments or self.commands[name]
        with open(self.directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen([VIREO, role, "--cluster-dir", f"c/{role}", "--name", name, *flags], cwd=self.directory, stdout=log, stderr=log, env=self.get_environment())
        self.callback(process.wait)
        self.callback(process.kill)
        self.processes[name] = process

    def stop_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        self.processes[name].send_signal(signal_number)
        self.processes[name].wait(60)

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def start_worker(self, name: str, handlers: Mapping[str, BatchHandler], *flags: str) -> None:
        arguments = ["--stage", next(iter(handlers)) if len(handlers) == 1 else "machine"]
        for stage, handler in handlers.items():
            arguments += ["--member", stage] * (len(handlers) > 1) + ["--handler-url", f"http://127.0.0.1:{serve_batches(handler)}/"]
        self.start_node(name, "worker", *flags, *arguments)

    def call_gateway(self, method: str, path: str, body: bytes | None = None, headers: Mapping[str, str] | None = None, timeout_s: float = 60) -> Json:
        try:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout_s)) as connection:
                connection.request(method, path, body, {"Authorization": f"Bearer {self.token}", **(headers or {})})
                return dict(json.load(connection.getresponse()))
        except (OSError, http.client.HTTPException, ValueError) as error:
            return {"status": "unknown", "error": {"code": type(error).__name__}}

    def submit_request(self, stream: str, key: str, payload: bytes = b"x", query: str = "wait=accept", timeout_s: float = 60) -> Json:
        return self.call_gateway("POST", f"/v1/streams/{stream}/requests?{query}", payload, {"Idempotency-Key": key, "Vireo-First-Sent": str(time.time())}, timeout_s)

    def submit_until_accepted(self, stream: str, key: str, payload: bytes = b"x", query: str = "wait=accept", timeout_s: float = 40) -> Json:
        end_time = time.monotonic() + timeout_s
        while not (answer := self.submit_request(stream, key, payload, query)).get("request_id"):
            require(time.monotonic() < end_time, f"{stream}/{key} was not accepted in timeout_s={timeout_s}: {answer}")
            time.sleep(0.1)
        return answer

    def get_request(self, stream: str, key: str, query: str = "") -> Json:
        return self.call_gateway("GET", f"/v1/streams/{stream}/requests/{key}?{query}")

    def wait_for_outcome(self, stream: str, key: str, timeout_s: float) -> Json:
        """Return the last answer of a read, which is an outcome unless timeout_s has passed."""
        wait_until(lambda: self.get_request(stream, key).get("status") in ("succeeded", "failed"), timeout_s)
        return self.get_request(stream, key)


def enter_mount_namespace() -> None:
    """Execute the script again in a private mount namespace. Loop devices need root."""
    if not os.environ.get("HAS_MOUNT_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})
