"""Both clients against a gateway that follows a script."""

import asyncio
import copy
import io
import json
import pickle
import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlsplit

import pytest

import vireo
from vireo._call import Call, Gateways

# A step is a status code, a JSON body and a delay in seconds; status 0 closes the connection.
Step = tuple[int, dict[str, Any], float]
Submit = Callable[..., vireo.Answer]

DISCONNECT: Step = (0, {}, 0)
ACCEPTED: Step = (202, {"status": "accepted", "request_id": "0-1-1"}, 0)
OVERLOADED: Step = (429, {"status": "refused", "error": {"code": "overloaded", "message": ""}}, 0)
REVOKED: Step = (401, {"error": {"code": "unauthenticated", "message": ""}}, 0)


def create_outcome(delay_s: float = 0, **fields: object) -> Step:
    body = {"status": "succeeded", "late": False, "duplicate": False, "deadline_ms": 60_000}
    return (200, body | fields, delay_s)


class ScriptedGateway(ThreadingHTTPServer):
    """Answers with each of steps in turn, and repeats the last."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), ScriptedHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.steps: list[Step] = []
        self.requests: list[tuple[str, str | None, dict[str, list[str]]]] = []
        self.first_sent_times: list[str | None] = []
        self.bodies: list[bytes] = []
        self.elapsed_times_ms: list[float] = []


class ScriptedHandler(BaseHTTPRequestHandler):
    server: ScriptedGateway

    def do_POST(self) -> None:
        self.server.bodies.append(self.rfile.read(int(self.headers.get("Content-Length", 0))))
        steps, requests = self.server.steps, self.server.requests
        status_code, body, delay_s = steps[min(len(requests), len(steps) - 1)]
        query = parse_qs(urlsplit(self.path).query)
        requests.append((self.command, self.headers["Idempotency-Key"], query))
        self.server.first_sent_times.append(self.headers["Vireo-First-Sent"])
        self.server.elapsed_times_ms.append(float(self.headers.get("Vireo-Elapsed-Ms", 0)))
        time.sleep(delay_s)
        if status_code:
            key = self.headers["Idempotency-Key"] or urlsplit(self.path).path.rpartition("/")[2]
            body = {"stream": "team", "key": key} | body
            self.send_response(status_code)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    def do_GET(self) -> None:
        self.do_POST()

    def do_DELETE(self) -> None:
        self.do_POST()

    def do_PUT(self) -> None:
        self.do_POST()


@pytest.fixture
def gateway() -> Iterator[ScriptedGateway]:
    with ScriptedGateway() as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


@pytest.fixture
def closed_url() -> Iterator[str]:
    with socket.socket() as bound:
        bound.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{bound.getsockname()[1]}"


@pytest.fixture(params=["blocking", "asyncio"])
def submit(request: pytest.FixtureRequest) -> Submit:
    async def submit_async(config: vireo.Config, payload: Any, **options: Any) -> vireo.Answer:
        async with vireo.AsyncClient(config) as client:
            return await client.submit("team", payload, **options)

    def submit_once(
        *urls: str, timeout_s: float = 30, payload: Any = b"payload", **options: Any
    ) -> vireo.Answer:
        config = vireo.Config(urls, "token", call_timeout_s=timeout_s, attempt_timeout_s=1)
        if request.param == "asyncio":
            return asyncio.run(submit_async(config, payload, **options))
        with vireo.Client(config) as client:
            return client.submit("team", payload, **options)

    return submit_once


@pytest.mark.parametrize(
    "failure",
    [DISCONNECT, (504, {"status": "unknown"}, 0), (503, {"proxy": "page"}, 0), (0, {}, 1.5)],
    ids=["lost reply", "unknown", "proxy error", "silent gateway"],
)
def test_attempt_in_doubt_is_resent_under_the_same_key(
    gateway: ScriptedGateway, submit: Submit, failure: Step
) -> None:
    gateway.steps = [failure, create_outcome(duplicate=True)]
    answer = submit(gateway.url)
    assert (answer.status, answer.late) == ("succeeded", False)
    assert [(key, "elapsed_ms" in query) for _, key, query in gateway.requests] == [
        (answer.key, False),
        (answer.key, True),
    ]


@pytest.mark.parametrize("size_bytes", [1, 2 << 20])
def test_elapsed_time_of_a_resend_includes_its_connect(
    gateway: ScriptedGateway, submit: Submit, monkeypatch: pytest.MonkeyPatch, size_bytes: int
) -> None:
    connect = socket.socket.connect

    def connect_after_delay(sock: socket.socket, address: Any) -> None:
        time.sleep(0.2)
        connect(sock, address)

    monkeypatch.setattr(socket.socket, "connect", connect_after_delay)
    gateway.steps = [DISCONNECT, create_outcome()]
    answer = submit(gateway.url, payload=bytes(size_bytes))
    assert 400 <= float(gateway.requests[1][2]["elapsed_ms"][0]) <= answer.elapsed_s * 1000


@pytest.mark.parametrize("size_bytes", [1, 2 << 20])
def test_elapsed_time_of_a_resend_includes_its_tls_handshake_once(
    gateway: ScriptedGateway,
    submit: Submit,
    monkeypatch: pytest.MonkeyPatch,
    tmp_path: Path,
    size_bytes: int,
) -> None:
    def accept_after_delay() -> tuple[socket.socket, Any]:
        sock, address = gateway.socket.accept()
        sock.recv(1, socket.MSG_PEEK)  # the handshake has started
        time.sleep(0.2)
        return context.wrap_socket(sock, server_side=True), address

    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out ca.pem"
    command += " -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "ca.pem", tmp_path / "key.pem")
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "ca.pem"))
    monkeypatch.setattr(gateway, "get_request", accept_after_delay)
    gateway.steps = [create_outcome()]
    url = gateway.url.replace("http:", "https:")
    answer = submit(url, payload=bytes(size_bytes), key="k", started_at=time.monotonic())
    assert answer.status == "succeeded"
    assert 200 <= float(gateway.requests[-1][2]["elapsed_ms"][0]) <= answer.elapsed_s * 1000


def set_wall_clock(monkeypatch: pytest.MonkeyPatch, offset_s: float) -> None:
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + offset_s)


@pytest.mark.parametrize("size_bytes", [1, 2 << 20])
def test_first_sent_time_is_equal_in_every_attempt_and_in_a_continued_call(
    gateway: ScriptedGateway, submit: Submit, monkeypatch: pytest.MonkeyPatch, size_bytes: int
) -> None:
    gateway.steps, started_s = [DISCONNECT, REVOKED, create_outcome()], time.time()
    first = submit(gateway.url, payload=bytes(size_bytes))
    assert first.status == "unknown"
    set_wall_clock(monkeypatch, 86_400)  # as after a suspension
    started_at = copy.deepcopy(first).started_at
    assert submit(gateway.url, payload=bytes(size_bytes), key=first.key, started_at=started_at).late
    assert gateway.first_sent_times == gateway.first_sent_times[:1] * 3
    assert 0 <= float(gateway.first_sent_times[0] or 0) - started_s + 1e-3 < 30


UNPROVEN: dict[str, Any] = {"late": True, "completed_late": True, "duplicate": True}
CREATED: Step = (202, ACCEPTED[1] | {"duplicate": False}, 0)


@pytest.mark.parametrize(
    ("steps", "options", "is_late"),
    [
        ([CREATED, DISCONNECT, create_outcome(**UNPROVEN)], {"key": "k"}, False),
        ([create_outcome(late=True, completed_late=True)], {"key": "k"}, False),
        ([DISCONNECT, create_outcome(**UNPROVEN)], {}, False),
        ([DISCONNECT, create_outcome(**UNPROVEN, overdue=True)], {}, True),
        ([DISCONNECT, create_outcome(**UNPROVEN)], {"key": "k"}, True),
        ([CREATED, create_outcome(**UNPROVEN)], {"key": "k", "started_at": None}, True),
    ],
    ids=["accepted", "one attempt", "generated key", "overdue", "duplicate", "resend"],
)
def test_only_the_call_that_created_a_request_overrides_an_unproven_late_flag(
    gateway: ScriptedGateway,
    submit: Submit,
    steps: list[Step],
    options: dict[str, Any],
    is_late: bool,
) -> None:
    gateway.steps = steps
    if "started_at" in options:
        options = options | {"started_at": time.monotonic()}
    answer = submit(gateway.url, **options)
    assert (answer.completed_late, answer.late) == (True, is_late)


def test_suspension_of_the_machine_counts_for_lateness(monkeypatch: pytest.MonkeyPatch) -> None:
    call = Call(Gateways(vireo.Config(["http://127.0.0.1:1"], "t")), "team", b"", {"key": "k"})
    set_wall_clock(monkeypatch, 61)
    body = json.dumps({"stream": "team", "key": "k"} | create_outcome()[1]).encode()
    answer = call.handle_response(200, body)
    assert isinstance(answer, vireo.Answer)
    assert answer.late


def test_new_calls_return_to_an_unresponsive_gateway_only_after_it_responds() -> None:
    gateways = Gateways(vireo.Config(["http://127.0.0.1:1", "http://127.0.0.1:2"], "token"))
    gateways.current_index = 0
    call = Call(gateways, "team", b"payload", {})
    call.handle_transport_error(TimeoutError(), was_sent=True)
    call.handle_response(504, b"")
    assert Call(gateways, "team", b"payload", {}).create_attempt().gateway_index == 1
    assert call.create_attempt().gateway_index == 0
    call.handle_response(504, b"")
    call.handle_response(504, b"")
    assert Call(gateways, "team", b"payload", {}).create_attempt().gateway_index == 0


@pytest.mark.parametrize("later_step", [OVERLOADED, REVOKED])
def test_call_in_doubt_is_never_refused(
    gateway: ScriptedGateway, submit: Submit, later_step: Step
) -> None:
    gateway.steps = [DISCONNECT, later_step]
    assert submit(gateway.url, timeout_s=0.3).status == "unknown"


def test_wait_never_gets_a_later_request_with_its_key(
    gateway: ScriptedGateway, submit: Submit
) -> None:
    gateway.steps = [ACCEPTED, create_outcome(request_id="0-2-1")]
    answer = submit(gateway.url)
    assert (answer.status, answer.request_id) == ("accepted", "0-1-1")
    assert "expired" in str(answer.error)


@pytest.mark.parametrize("name", [{"key": "other"}, {"stream": "other"}])
def test_answer_for_another_request_is_never_returned(
    gateway: ScriptedGateway, submit: Submit, name: dict[str, Any]
) -> None:
    gateway.steps = [create_outcome(result="b3RoZXI=", **name), create_outcome(result="b3du")]
    assert submit(gateway.url).result == b"own"
    assert "elapsed_ms" in gateway.requests[1][2]


def test_expired_resend_ends_the_call(gateway: ScriptedGateway, submit: Submit) -> None:
    error = {"code": "resend_expired", "message": ""}
    gateway.steps = [DISCONNECT, (504, {"status": "unknown", "error": error}, 0)]
    assert (submit(gateway.url).status, len(gateway.requests)) == ("unknown", 2)


def test_refusal_for_overload_is_not_retried(gateway: ScriptedGateway, submit: Submit) -> None:
    gateway.steps = [OVERLOADED]
    assert submit(gateway.url, gateway.url).status == "refused"
    assert len(gateway.requests) == 1


def test_unreachable_gateway_leaves_no_doubt(
    gateway: ScriptedGateway, submit: Submit, closed_url: str
) -> None:
    assert submit(closed_url).status == "refused"
    gateway.steps = [create_outcome()]
    assert submit(closed_url, closed_url, gateway.url).status == "succeeded"
    assert "elapsed_ms" not in gateway.requests[0][2]


def test_accepted_request_is_only_read_afterwards(gateway: ScriptedGateway, submit: Submit) -> None:
    gateway.steps = [ACCEPTED, DISCONNECT]
    answer = submit(gateway.url, timeout_s=1)
    assert (answer.status, answer.request_id) == ("accepted", "0-1-1")
    assert {method for method, _, _ in gateway.requests[1:]} == {"GET"}


def test_lateness_is_judged_on_the_clients_clock(gateway: ScriptedGateway, submit: Submit) -> None:
    gateway.steps = [create_outcome(delay_s=0.05, deadline_ms=40)]
    assert submit(gateway.url).late


def test_duplicate_of_an_unknown_first_attempt_is_late(
    gateway: ScriptedGateway, submit: Submit
) -> None:
    gateway.steps = [DISCONNECT, create_outcome(duplicate=True)]
    assert submit(gateway.url, key="chosen by the caller").late


@pytest.mark.parametrize("key", ["", " a", "a\r\nb: c"])
def test_key_that_a_header_would_alter_is_rejected(
    submit: Submit, closed_url: str, key: str
) -> None:
    with pytest.raises(ValueError, match="key"):
        submit(closed_url, key=key)


def test_closed_client_raises_instead_of_resending(closed_url: str) -> None:
    client = vireo.Client(vireo.Config([closed_url], "token", call_timeout_s=1))
    client.close()
    with pytest.raises(RuntimeError, match="closed"):
        client.submit("team", b"payload")


def test_token_is_neither_sent_unencrypted_nor_shown() -> None:
    with pytest.raises(ValueError, match="unencrypted"):
        vireo.Config(["http://gateway.invalid"], "secret")
    assert "secret" not in repr(vireo.Config(["https://gateway.invalid"], "secret"))


def test_invalid_resend_leaves_the_call_unknown(gateway: ScriptedGateway, submit: Submit) -> None:
    gateway.steps = [DISCONNECT, (400, {"error": {"code": "invalid_request", "message": ""}}, 0)]
    assert submit(gateway.url).status == "unknown"


def test_cancel_of_an_absent_key_only_reads(gateway: ScriptedGateway) -> None:
    gateway.steps = [(404, {"error": {"code": "not_found", "message": ""}}, 0)]
    config = vireo.Config([gateway.url], "token", call_timeout_s=10)
    with vireo.Client(config) as client, pytest.raises(vireo.RequestError, match="not_found"):
        client.cancel("team", "k")
    assert [method for method, _, _ in gateway.requests] == ["GET"]


def test_first_attempt_states_its_elapsed_time_and_a_wait_below_its_timeout() -> None:
    config = vireo.Config(["http://127.0.0.1:1"], "token")
    call = Call(Gateways(config), "team", b"payload", {})
    time.sleep(0.02)
    headers = call.create_attempt().headers
    assert float(headers["Vireo-Elapsed-Ms"]) >= 20
    assert float(headers["Vireo-Wait-Ms"]) < config.attempt_timeout_s * 1000


def test_start_time_of_another_calls_key_proves_nothing(gateway: ScriptedGateway) -> None:
    gateway.steps = [ACCEPTED, create_outcome(duplicate=True)]
    with vireo.Client(vireo.Config([gateway.url], "token")) as client:
        accepted = client.submit("team", b"payload", key="k", wait="accept")
        untimed = client.get("team", "k", started_at=accepted.started_at)
        assert untimed.late
        assert client.get("team", "k", started_at=untimed.started_at).late


def test_upload_that_is_slow_to_store_gets_more_time(
    gateway: ScriptedGateway, submit: Submit
) -> None:
    gateway.steps = [create_outcome(delay_s=1.2)]
    assert submit(gateway.url, timeout_s=10, payload=bytes(1 << 20)).status == "succeeded"


def test_refusal_ends_an_upload_that_the_gateway_does_not_read(submit: Submit) -> None:
    body = json.dumps({"stream": "team", "key": "k"} | OVERLOADED[1]).encode()
    has_returned = threading.Event()

    def refuse_upload() -> None:
        with listener.accept()[0] as connection:
            connection.recv(1 << 10)
            connection.sendall(b"HTTP/1.1 429 X\r\nContent-Length: %d\r\n\r\n" % len(body) + body)
            has_returned.wait()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=refuse_upload, daemon=True).start()
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        answer = submit(url, timeout_s=2, payload=bytes(64 << 20), key="k")
        has_returned.set()
    assert answer.status == "refused"


def test_upload_reads_its_file_forward_and_restores_the_position(
    gateway: ScriptedGateway, submit: Submit
) -> None:
    class CompressedFile(io.BytesIO):
        rewind_count = 0

        def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
            self.rewind_count += whence == io.SEEK_SET and offset < self.tell()
            return super().seek(offset, whence)

    gateway.steps, file = [create_outcome()], CompressedFile(bytes(8 << 20))
    assert submit(gateway.url, payload=file).status == "succeeded"
    assert file.tell() == 0
    assert file.rewind_count < 8


def test_file_serves_one_call_at_a_time() -> None:
    gateways, file = Gateways(vireo.Config(["http://127.0.0.1:1"], "t")), io.BytesIO(bytes(1 << 20))
    first = Call(gateways, "team", file, {})
    with pytest.raises(ValueError, match="another call"):
        Call(gateways, "other", file, {})
    first.close()
    Call(gateways, "other", file, {}).close()


def create_bulk_step(**steps_by_key: Step) -> Step:
    answers = [{"stream": "team", "key": key} | step[1] for key, step in steps_by_key.items()]
    return (200, {"answers": answers}, 0)


def test_bulk_resends_only_requests_in_doubt_and_never_reports_them_as_refused(
    gateway: ScriptedGateway,
) -> None:
    gateway.steps = [
        create_bulk_step(a=ACCEPTED, b=OVERLOADED, c=(504, {"status": "unknown"}, 0)),
        DISCONNECT,
        create_bulk_step(other=ACCEPTED),
        create_bulk_step(c=OVERLOADED),
        create_bulk_step(c=ACCEPTED),
    ]
    with vireo.Client(vireo.Config([gateway.url], "token")) as client:
        answers = client.submit_many("team", [{"key": key, "payload": b"x"} for key in "abc"])
    statuses = [answer.status for answer in answers if isinstance(answer, vireo.Answer)]
    assert statuses == ["accepted", "refused", "accepted"]
    sent = ["".join(r["key"] for r in json.loads(body)["requests"]) for body in gateway.bodies]
    assert sent == ["abc", "c", "c", "c", "c"]
    assert ["elapsed_ms" in query for _, _, query in gateway.requests] == [False] + [True] * 4
    assert len(set(gateway.first_sent_times)) == 1


def test_bulk_sends_the_requests_of_a_key_together_and_in_order(gateway: ScriptedGateway) -> None:
    gateway.steps = [(409, {"error": {"code": "conflict", "message": ""}}, 0)]
    requests: list[vireo.BulkRequest] = [
        {"key": "a", "payload": b"", "type": "a1"},
        {"key": "b", "payload": b"", "type": "b1", "started_at": time.monotonic() - 1},
        {"key": "b", "payload": b"", "type": "b2"},
        {"key": "a", "payload": b"", "type": "a2"},
    ]
    with vireo.Client(vireo.Config([gateway.url], "token")) as client:
        client.submit_many("team", requests)
    sent = [[r["type"] for r in json.loads(body)["requests"]] for body in gateway.bodies]
    assert sent == [["a1", "a2"], ["b1"], ["b2"]]


def test_bulk_resends_the_requests_of_a_key_in_order(gateway: ScriptedGateway) -> None:
    unknown = {"stream": "team", "key": "a", "status": "unknown"}
    accepted = {"stream": "team", "key": "b"} | ACCEPTED[1]
    gateway.steps = [(200, {"answers": [unknown, unknown, accepted]}, 0), REVOKED]
    with vireo.Client(vireo.Config([gateway.url], "token")) as client:
        types = ("a1", "a2", "b")
        client.submit_many("team", [{"key": t[0], "payload": b"", "type": t} for t in types])
    sent = [[r["type"] for r in json.loads(body)["requests"]] for body in gateway.bodies]
    assert sent == [["a1", "a2", "b"], ["a1", "a2"]]


def test_all_attempts_and_pages_of_a_retry_have_one_call_id(gateway: ScriptedGateway) -> None:
    page = {"results": [], "other_generation_count": 0}
    gateway.steps = [DISCONNECT, (200, page | {"next_page_token": "t"}, 0), (200, page, 0)]
    with vireo.Client(vireo.Config([gateway.url], "token")) as client:
        client.retry_failures("team")
        client.retry_failures("team")
    call_ids = [query["call_id"] for _, _, query in gateway.requests]
    assert call_ids[0] == call_ids[1] == call_ids[2] != call_ids[3]


def test_release_is_not_repeated_after_a_conflict(gateway: ScriptedGateway) -> None:
    gateway.steps = [
        (200, {"hold_version": 0}, 0),
        (409, {"status": "error", "error": {"code": "conflict", "message": ""}}, 0),
        (200, {"hold_version": 2}, 0),
        (200, {"held": True}, 0),
    ]
    with vireo.Client(vireo.Config([gateway.url], "token")) as client:
        with pytest.raises(vireo.RequestError, match="conflict"):
            client.release_stage("scan")
        client.hold_stage("scan")
    versions = [query.get("hold_version") for _, _, query in gateway.requests]
    assert versions == [None, ["0"], None, ["2"]]


def test_bulk_divides_a_large_body_and_refuses_what_exceeds_a_limit(
    gateway: ScriptedGateway,
) -> None:
    gateway.steps = [REVOKED]
    large: vireo.BulkRequest = {"payload": bytes(256 << 10)}
    with vireo.Client(vireo.Config([gateway.url], "token", attempt_timeout_s=60)) as client:
        assert client.submit_many("team", []) == []
        with pytest.raises(vireo.RequestError, match="at most 1000"):
            client.submit_many("team", [{"payload": b""}] * 1001)
        with pytest.raises(vireo.RequestError, match="request 1 exceeds"):
            client.submit_many("team", [large, {"payload": large["payload"] + b"x"}])
        with pytest.raises(ValueError, match="not finite"):
            client.submit_many("team", [{"payload": b"", "deadline_ms": float("inf")}])
        assert gateway.bodies == []
        small: vireo.BulkRequest = {"payload": bytes(17_000)}
        answers = client.submit_many("team", [small] * 29 + [large])
    assert [type(answer) for answer in answers] == [vireo.RequestError] * 30
    assert [len(json.loads(body)["requests"]) for body in gateway.bodies] == [11, 11, 7, 1]


def test_bulk_sends_its_later_bodies_to_the_gateway_that_responds(gateway: ScriptedGateway) -> None:
    gateway.steps = [(409, {"error": {"code": "conflict", "message": ""}}, 0)]
    with ScriptedGateway() as failing:
        failing.steps = [DISCONNECT]
        threading.Thread(target=failing.serve_forever, args=[0.01]).start()
        config = vireo.Config([failing.url, gateway.url], "token", attempt_timeout_s=60)
        with vireo.Client(config) as client:
            client._gateways.current_index = 0
            client.submit_many("team", [{"payload": bytes(17_000)}] * 30)
        failing.shutdown()
    assert (len(failing.bodies), len(gateway.bodies)) == (1, 3)


@pytest.mark.parametrize(
    "field", [{"key": 5}, {"type": 5}, {"size_bytes": "1"}, {"options": {"psm": 6}}], ids=str
)
def test_bulk_names_a_field_of_the_wrong_type_before_it_sends(
    gateway: ScriptedGateway, field: Any
) -> None:
    gateway.steps = [REVOKED]
    invalid: Any = {"payload": b""} | field
    with (
        vireo.Client(vireo.Config([gateway.url], "token")) as client,
        pytest.raises(TypeError, match=f"request 1 .*{next(iter(field))}"),
    ):
        client.submit_many("team", [{"payload": b""}, invalid])
    assert gateway.bodies == []


@pytest.mark.parametrize("payload", [b"x", bytes(300_000)], ids=["inline", "upload"])
def test_first_attempt_states_the_time_that_it_was_blocked_in_its_connect(
    gateway: ScriptedGateway, submit: Submit, monkeypatch: pytest.MonkeyPatch, payload: bytes
) -> None:
    connect = socket.socket.connect

    def connect_slowly(sock: socket.socket, address: Any) -> None:
        time.sleep(0.3)
        connect(sock, address)

    monkeypatch.setattr(socket.socket, "connect", connect_slowly)
    gateway.steps = [create_outcome()]
    submit(gateway.url, payload=payload)
    assert gateway.elapsed_times_ms[0] >= 300


def test_start_time_of_another_machine_counts_by_the_wall_clock(
    gateway: ScriptedGateway, submit: Submit, monkeypatch: pytest.MonkeyPatch
) -> None:
    gateway.steps = [create_outcome()]
    with monkeypatch.context() as other_machine:
        monotonic = time.monotonic
        other_machine.setattr(time, "monotonic", lambda: monotonic() - 3600)
        other_machine.setattr("vireo._call._CLOCK_ID", "other", raising=False)
        pickled = pickle.dumps(submit(gateway.url).started_at)
    submit(gateway.url, key="k", started_at=pickle.loads(pickled))
    assert float(gateway.requests[-1][2]["elapsed_ms"][0]) < 600_000
    assert gateway.first_sent_times[-1] == gateway.first_sent_times[0]


def test_bulk_call_escapes_a_key_with_quotes(gateway: ScriptedGateway) -> None:
    gateway.steps = [REVOKED]
    with vireo.Client(vireo.Config([gateway.url], "token")) as client:
        client.submit_many("team", [{"key": '"k"', "payload": b""}])
    assert json.loads(gateway.bodies[0])["requests"][0]["key"] == r'"\"k\""'


@pytest.mark.parametrize(
    "later_step",
    [(404, {"error": {"code": "not_found", "message": ""}}, 0), create_outcome(request_id="0-1-2")],
    ids=["absent", "reused"],
)
def test_request_whose_outcome_expires_unread_stays_accepted(
    gateway: ScriptedGateway, submit: Submit, later_step: Step
) -> None:
    gateway.steps = [ACCEPTED, later_step]
    answer = submit(gateway.url)
    assert (answer.status, answer.request_id) == ("accepted", "0-1-1")
    assert answer.error is not None
    assert answer.error.code == "not_found"


@pytest.mark.parametrize("name", ["key", "type"])
def test_oversize_field_is_an_error_before_any_attempt(
    submit: Submit, closed_url: str, name: str
) -> None:
    with pytest.raises(vireo.RequestError, match=f"invalid_request: {name} has 30000 bytes"):
        submit(closed_url, **{name: "k" * 30_000})


def test_trace_context_is_limited_as_by_a_gateway() -> None:
    def get_trace_headers(traceparent: str, tracestate: str) -> list[str | None]:
        gateways = Gateways(vireo.Config(["http://127.0.0.1:1"], "token"))
        call = Call(gateways, "team", b"", {"traceparent": traceparent, "tracestate": tracestate})
        return [call.create_attempt().headers.get(name) for name in ("Traceparent", "Tracestate")]

    assert get_trace_headers("p", "a=b," * 6000) == ["p", ",".join(["a=b"] * 128)]
    assert get_trace_headers("p", "a" * 24_000) == ["p", None]
    assert get_trace_headers("p" * 24_000, "a=b") == [None, None]


def test_failure_filter_escapes_a_key_with_quotes(gateway: ScriptedGateway) -> None:
    gateway.steps = [(200, {"results": [], "other_generation_count": 0}, 0)]
    with vireo.Client(vireo.Config([gateway.url], "token")) as client:
        client.retry_failures("team", key='"k"')
    assert gateway.requests[0][2]["key"] == [r'"\"k\""']
