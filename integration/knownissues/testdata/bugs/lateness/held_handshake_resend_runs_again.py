#!/usr/bin/env python3
"""KEY4, B4: a marked resend of the Python SDK does not run a request again, although its TLS handshake was delayed.

A TCP load balancer takes 4 s to reach the gateway, and the retention is 2 s. It delays only the ClientHello:
the SDK writes the request afterwards. --control omits the delay, and --async uses AsyncClient.
"""
from timing import *
import asyncio

sys.path.insert(0, "python/src")
import vireo

DELAY_SECONDS = 0 if IS_CONTROL else 4


def copy_data(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)


def serve_proxy(listener, port):
    while True:
        downstream, _ = listener.accept()
        time.sleep(DELAY_SECONDS)
        upstream = socket.create_connection(("127.0.0.1", port))
        for pair in (downstream, upstream), (upstream, downstream):
            threading.Thread(target=copy_data, args=pair, daemon=True).start()


def submit_request(port, payload, **options):
    config = vireo.Config([f"https://127.0.0.1:{port}"], cluster.token, ca_file=str(cluster.directory / "ca.pem"))

    async def submit_asynchronously():
        async with vireo.AsyncClient(config) as client:
            return await client.submit("s", payload, **options)

    if "--async" in sys.argv:
        return asyncio.run(submit_asynchronously())
    with vireo.Client(config) as client:
        return client.submit("s", payload, **options)


streams = [{"name": "s", "deadline": "1m", "reserved_rate": 10, "retention": "2s"}]
with CountingChain(streams, lambda _: b"run %d" % cluster.payloads.count(b"target"), effect="at_most_once") as cluster:
    cluster.complete_request("warm-up")
    subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out ca.pem"
                   " && cat ca.pem key.pem > server.pem", shell=True, cwd=cluster.directory, check=True, capture_output=True)
    _, port = cluster.start_gateway("--tls-certificate", "server.pem")
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve_proxy, args=(listener, port), daemon=True).start()
    wait_until(lambda: submit_request(port, b"x").status == "succeeded")
    started_at = time.monotonic()
    first = submit_request(port, b"target", key="payment")
    require(first.status == "succeeded", first)
    second = submit_request(listener.getsockname()[1], b"target", key="payment", started_at=started_at)
    print("first:", first.request_id, first.result, "resend:", second.status, second.request_id, second.result, second.error)
print("runs of the at_most_once stage: expected 1, got", cluster.payloads.count(b"target"))
sys.exit(cluster.payloads.count(b"target") > 1)
