#!/usr/bin/env python3
"""A postponed request returns to its last checkpoint, which replaces an input that stays unreadable.

In a fail_late stream, "bill" (transactional) returns a large output. The store answers reads of that one object with status 500.
--control omits fail_late.
"""
import base64, http.server, time
from log_cluster import IS_CONTROL, LogCluster, describe_answer, run_case, wait_until
from mock_store import MockStore


def check_request_fails() -> bool:
    keys, failed_paths = list[str](), list[str]()
    store = MockStore()
    handler = next(subclass for subclass in http.server.BaseHTTPRequestHandler.__subclasses__() if hasattr(subclass, "send_content"))
    send_content = handler.send_content

    def fail_first_object(self: http.server.BaseHTTPRequestHandler, content: bytes, transfer_seconds: float = 0) -> None:
        path = self.path.split("?")[0]
        if len(content) == 300_000 and not failed_paths:
            failed_paths.append(path)
        self.send_error(500) if path in failed_paths else send_content(self, content, transfer_seconds)

    def bill_batch(items: list[dict]) -> list[dict]:
        keys.extend(item["key"] for item in items)
        return [{"output": base64.b64encode(bytes(300_000 * (item["key"] == "document"))).decode(), "effect": "AAAA"} for item in items]

    handler.send_content = fail_first_object
    with LogCluster(f"""stages: [{{name: bill, effect: transactional}}, {{name: model, effect: none}}]
streams: [{{name: s, deadline: 20s, reserved_rate: 5, fail_late: {str(not IS_CONTROL).lower()}}}]
{store.settings}""") as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_workers(bill_batch, stage="bill")
        cluster.start_workers(lambda items: [{"output": ""} for _ in items])
        cluster.wait_until_serving()
        started_at = time.monotonic()
        wait_until(lambda: cluster.call("POST", "document", b"x", "wait=accept")["http_status"] in (200, 202))
        status = describe_answer(cluster.call("GET", "document", query="wait=outcome"))
        print(f"after {time.monotonic() - started_at:.1f} s and {keys.count('document')} runs of bill: expected succeeded, got {status}")
    return status != "succeeded"


run_case(check_request_fails)
