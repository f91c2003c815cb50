#!/usr/bin/env python3
"""K17: refusals must take at most 10 ms while 2,000 connections open.

Each connection sends one request, which max_rate refuses. A refusal's time runs from the end of the send to the kernel's
timestamp of the response, so it omits this script's delays. --control opens one connection per 5 ms.
"""
from traffic import *
import resource, socket, struct

STAGES = [{"name": "model", "effect": "none"}]
STREAMS = [{"name": "s", "deadline": "10s", "max_rate": 1}]
CONNECTION_COUNT, MAX_REFUSAL_MS = 2000, 10
SO_TIMESTAMPNS, TIMESPEC = 35, struct.Struct("qq")

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with LoadedChain(STAGES, STREAMS) as cluster:
    cluster.start_workers("model", 1, lambda item: 0)
    cluster.wait_for_workers(1)
    cluster.complete_request("first")
    send_times_ns, durations_ms = {}, []
    for index in range(CONNECTION_COUNT):
        connection = cluster.enter_context(socket.create_connection(("127.0.0.1", cluster.port), timeout=60))
        connection.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        connection.sendall((f"POST /v1/streams/s/requests HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {cluster.token}\r\n"
                            f"Idempotency-Key: {index}\r\nContent-Length: 1\r\n\r\nx").encode())
        send_times_ns[connection] = time.time_ns()
        if IS_CONTROL:
            time.sleep(0.005)
    for connection, sent_at_ns in send_times_ns.items():
        response, control_messages, _, _ = connection.recvmsg(4096, socket.CMSG_SPACE(TIMESPEC.size))
        if response.startswith(b"HTTP/1.1 429") and control_messages:
            seconds, nanoseconds = TIMESPEC.unpack(control_messages[0][2])
            durations_ms.append((seconds * 10**9 + nanoseconds - sent_at_ns) / 1e6)
if len(durations_ms) < CONNECTION_COUNT / 2:
    fail_setup(f"only {len(durations_ms)} of {CONNECTION_COUNT} responses are refusals with a timestamp")
slow_count = sum(duration > MAX_REFUSAL_MS for duration in durations_ms)
print(f"refusals over {MAX_REFUSAL_MS} ms, of {len(durations_ms)}: {slow_count}; longest {max(durations_ms):.1f} ms")
sys.exit(slow_count > 0.001 * len(durations_ms))
