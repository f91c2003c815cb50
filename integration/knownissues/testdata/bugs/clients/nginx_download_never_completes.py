#!/usr/bin/env python3
"""CF1: behind the documented nginx, a steady gRPC download at 2 Mbit/s must not be closed (UP1). --control omits nginx."""
from support import *

RESULT_BYTES, BYTES_PER_SECOND = 10_500_000, 250_000


class SlowProxy(Proxy):
    def copy_data(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
            while data := source.recv(1 << 14):
                destination.sendall(data)
                time.sleep(len(data) / BYTES_PER_SECOND)


with CountingChain([{"name": "s", "deadline": "600s", "reserved_rate": 10}], lambda payload: b"x" * RESULT_BYTES, object_store={}) as cluster:
    # sndbuf is that of a slow link, where loopback would buffer megabytes.
    _, grpc_port = start_documented_nginx(cluster, lambda config: config.replace(" http2", " http2 sndbuf=64k"))
    cluster.complete_request("k")
    proxy = SlowProxy(lambda connection: cluster.port if IS_CONTROL else grpc_port)
    completed = cluster.run_command("get", "--stream", "s", "--key", "k", "--timeout", "60s", ports=[proxy.port])
    errors = [line[:110] for line in (cluster.directory / "nginx.log").read_text().splitlines() if "Objects/Download" in line]
print(f"exit {completed.returncode}", completed.stderr[:80], *errors, sep="\n")
sys.exit(completed.returncode != 0 and bool(errors))
