#!/usr/bin/env python3
"""A fail_late request whose deadline passes before the gateway reads it must not run (REF9, CAN6).

The request waits behind another on its connection, as it would at a paused gateway. After the deadline
the client closes its side of the connection, and the first request ends. --control keeps the connection open.
"""
from support import *

DEADLINE_SECONDS, CONNECTION_COUNT = 10, 8
is_released = threading.Event()


def format_post(stream: str, key: str) -> bytes:
    return (f"POST /v1/streams/{stream}/requests HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {cluster.token}\r\n"
            f"Idempotency-Key: {key}\r\nContent-Length: 0\r\n\r\n").encode()


def submit_expired_requests() -> list[dict]:
    """Return the outcomes, and the refusals of the deadline. Any other request was lost or refused for an unrelated reason."""
    for _ in range(100):  # a cold cost model admits any deadline
        cluster.complete_request(uuid.uuid4().hex)
    wait_until(lambda: cluster.submit(stream="blocking") == "succeeded")
    is_released.clear()
    connections = {uuid.uuid4().hex: socket.create_connection(("127.0.0.1", cluster.port), timeout=60) for _ in range(CONNECTION_COUNT)}
    for key, connection in connections.items():
        connection.sendall(format_post("blocking", key))
        connection.recv(1)  # the gateway sends this byte once it has read the request
        connection.sendall(format_post("s", key))
    time.sleep(DEADLINE_SECONDS + 2)
    if not IS_CONTROL:
        for connection in connections.values():
            connection.shutdown(socket.SHUT_WR)
    is_released.set()
    answers = []
    for key, connection in connections.items():
        with connection, connection.makefile() as responses:
            answer = next((json.loads(line) for line in responses if line.startswith('{"stream":"s"')), {})
        if answer.get("status") != "refused":
            answer = cluster.call_gateway("GET", f"/v1/streams/s/requests/{key}?wait=outcome")
        if answer.get("request_id") or get_code(answer) == "deadline_infeasible":
            answers.append(answer)
    return answers


stages = [{"name": "blocking", "effect": "none", "timeout": "5m"}, {"name": "model", "effect": "none"}]
streams = [{"name": "blocking", "deadline": "1h", "reserved_rate": 100, "route": ["blocking"]},
           {"name": "s", "deadline": f"{DEADLINE_SECONDS}s", "reserved_rate": 100, "route": ["model"], "fail_late": True}]
with Chain(stages, streams) as cluster:
    is_released.set()
    cluster.start_stage_worker("blocking", "--handler-url", cluster.serve_batches(lambda items: is_released.wait() and [{"output": ""}] * len(items)))
    cluster.start_stage_worker("model", "--handler-url", cluster.serve_batches(lambda items: [{"output": ""}] * len(items)))
    while not (answers := submit_expired_requests()):
        print("no request reached admission")
codes = [get_code(answer) for answer in answers]
print(f"expected deadline_infeasible, got {codes} with completed_late {[answer.get('completed_late') for answer in answers]}")
sys.exit("succeeded" in codes)
