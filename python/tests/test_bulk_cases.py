"""The bulk calls that the tests of all SDKs share, and the timeout of a call with many bodies."""

import asyncio
import json
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest

import vireo
from vireo._bulk import BulkCall
from vireo._call import Gateways

CASES_PATH = Path(__file__).parents[2] / "api/testdata/bulk_cases.json"
CASES = json.loads(CASES_PATH.read_bytes())["cases"]


def create_document(key: str, status: str, code: str | None = None) -> dict[str, Any]:
    document = {"stream": "s", "key": key, "status": status}
    return document | ({"error": {"code": code, "message": ""}} if code else {"request_id": "1"})


class FakeGateway(ThreadingHTTPServer):
    """Behaves as CASES_PATH describes."""

    def __init__(self, case: dict[str, Any]) -> None:
        super().__init__(("127.0.0.1", 0), FakeHandler)
        self.case, self.submission_count = case, 0
        self.payloads_by_key: dict[str, str] = {}

    def submit_request(self, request: dict[str, Any]) -> dict[str, Any]:
        self.submission_count += 1
        key, kind = request["key"], request.get("type")
        key = json.loads(key) if key.startswith('"') else key
        if kind == "refused":
            return create_document(key, "refused", "rate_limited")
        if kind == "down" or (kind == "recovering" and not self.payloads_by_key):
            return create_document(key, "unknown", "unavailable")
        if self.payloads_by_key.setdefault(key, request["payload"]) != request["payload"]:
            return create_document(key, "error", "conflict")
        return create_document(key, "accepted")


class FakeHandler(BaseHTTPRequestHandler):
    server: FakeGateway

    def do_POST(self) -> None:
        body, case = self.rfile.read(int(self.headers["Content-Length"])), self.server.case
        document: dict[str, Any] = {}
        if len(body) > case.get("max_body_bytes", 8 << 20):
            self.send_response(413)
        elif case.get("is_refused_whole"):
            self.send_response(503)
            document = create_document("", "refused", "unavailable")
        else:
            self.send_response(200)
            document["answers"] = list(
                map(self.server.submit_request, json.loads(body)["requests"])
            )
        self.end_headers()
        self.wfile.write(json.dumps(document).encode())


@contextmanager
def start_gateway(case: dict[str, Any]) -> Iterator[FakeGateway]:
    with FakeGateway(case) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield server
        finally:
            server.shutdown()


def list_requests(case: dict[str, Any]) -> list[vireo.BulkRequest]:
    requests: list[vireo.BulkRequest] = []
    started_at = float("nan")
    for item in case["requests"]:
        payload = item.get("payload", "a").encode() * item.get("payload_count", 1)
        for suffix in range(item["count"]) if "count" in item else [""]:
            key, kind = f"{item['key']}{suffix}", item.get("type", "")
            requests.append({"key": key, "payload": payload, "type": kind})
            if item.get("is_resend"):
                requests[-1]["started_at"] = started_at
    return requests


@pytest.mark.parametrize("is_async", [False, True], ids=["blocking", "asyncio"])
@pytest.mark.parametrize("case", CASES, ids=[case["name"] for case in CASES])
def test_bulk_case(case: dict[str, Any], *, is_async: bool) -> None:
    async def submit_async() -> list[vireo.Answer | vireo.RequestError]:
        async with vireo.AsyncClient(config) as client:
            return await client.submit_many("s", requests)

    with start_gateway(case) as gateway:
        url, requests = f"http://127.0.0.1:{gateway.server_port}", list_requests(case)
        timeout_s = case.get("timeout_ms", 30_000) / 1000
        config = vireo.Config([url], "token", call_timeout_s=timeout_s, attempt_timeout_s=30)
        with vireo.Client(config) as client:
            answers = asyncio.run(submit_async()) if is_async else client.submit_many("s", requests)
    expected = [status for status, count in case["status_counts"] for _ in range(count)]
    assert [getattr(answer, "status", "error") for answer in answers] == expected
    assert gateway.submission_count == case.get("submission_count", gateway.submission_count)


def test_timeout_restarts_with_an_answer_and_then_refuses_the_unsent_requests(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    clock_s = [time.monotonic()]
    monkeypatch.setattr(time, "monotonic", lambda: clock_s[0])
    gateways = Gateways(vireo.Config(["http://127.0.0.1:1"], "token", call_timeout_s=60))
    call = BulkCall(gateways, "s", [{"key": key, "payload": bytes(200_000)} for key in "abcde"])
    for key in "abc":
        assert call.create_attempt().timeout_s == 5
        clock_s[0] += 50
        body = json.dumps({"answers": [create_document(key, "accepted")]}).encode()
        assert call.handle_response(200, body) == 0
    call.create_attempt()
    clock_s[0] += 61
    answers = call.handle_transport_error(TimeoutError(), was_sent=True)
    assert isinstance(answers, list)
    statuses = [getattr(answer, "status", "error") for answer in answers]
    assert statuses == ["accepted", "accepted", "accepted", "unknown", "refused"]
