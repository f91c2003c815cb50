"""Both clients' iterators against a gateway that follows a script."""

import asyncio
import json
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, NamedTuple
from urllib.parse import parse_qsl, urlsplit

import pytest

import vireo


class Response(NamedTuple):
    body: bytes
    content_type: str = "application/json"
    status_code: int = 200
    delay_s: float = 0


class FeedGateway(ThreadingHTTPServer):
    """Answers with each of responses in turn."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), FeedHandler)
        self.responses: list[Response] = []
        self.queries: list[dict[str, str]] = []


class FeedHandler(BaseHTTPRequestHandler):
    server: FeedGateway

    def do_GET(self) -> None:
        self.server.queries.append(dict(parse_qsl(urlsplit(self.path).query)))
        response = self.server.responses.pop(0)
        time.sleep(response.delay_s)
        self.send_response(response.status_code)
        self.send_header("Content-Type", response.content_type)
        self.end_headers()
        self.wfile.write(response.body)


@pytest.fixture
def gateway() -> Iterator[FeedGateway]:
    with FeedGateway() as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


ListOutcomes = Callable[..., list[vireo.Outcome]]


@pytest.fixture(params=["blocking", "asyncio"])
def list_outcomes(request: pytest.FixtureRequest, gateway: FeedGateway) -> ListOutcomes:
    config = vireo.Config([f"http://127.0.0.1:{gateway.server_port}"], "token")

    async def list_async(**options: Any) -> list[vireo.Outcome]:
        async with vireo.AsyncClient(config) as client:
            return [outcome async for outcome in client.outcomes("team", follow=False, **options)]

    def list_all(**options: Any) -> list[vireo.Outcome]:
        if request.param == "asyncio":
            return asyncio.run(list_async(**options))
        with vireo.Client(config) as client:
            return list(client.outcomes("team", follow=False, **options))

    return list_all


def create_page(cursor: str, **result_fields: object) -> Response:
    record = {"key": "k", "request_id": "0-1-1", "status": "succeeded", "cursor": cursor}
    fields = {"completed_late": False, "stages": [], "result": None, "error": None}
    outcomes = [record | fields | result_fields] if result_fields else []
    return Response(json.dumps({"outcomes": outcomes, "cursor": cursor}).encode())


@pytest.mark.parametrize(
    "proxy_page", [Response(b"<h1>", "text/html"), Response(b"<p>", "application/octet-stream")]
)
def test_proxy_page_is_not_taken_for_a_result(
    gateway: FeedGateway, list_outcomes: ListOutcomes, proxy_page: Response
) -> None:
    page = create_page("first", result_url="/result", result_bytes=4)
    result = Response(b"data", "application/octet-stream")
    gateway.responses = [page, proxy_page, result, create_page("end")]
    assert [outcome.result for outcome in list_outcomes()] == [b"data"]


def test_start_now_is_rewound_by_the_time_of_all_attempts(
    gateway: FeedGateway, list_outcomes: ListOutcomes
) -> None:
    failure = Response(b"", status_code=503, delay_s=0.2)
    gateway.responses = [failure, create_page("now"), create_page("next", result="")]
    gateway.responses.append(create_page("end"))
    assert len(list_outcomes(start="now")) == 1
    cursors = [query.get("cursor", "").partition("~") for query in gateway.queries]
    assert [cursor[:2] for cursor in cursors] == [("", ""), ("", ""), ("now", "~"), ("next", "")]
    assert int(cursors[2][2]) >= 200


def test_first_error_after_start_now_has_the_rewound_cursor(
    gateway: FeedGateway, list_outcomes: ListOutcomes
) -> None:
    denial = json.dumps({"error": {"code": "forbidden", "message": "denied"}}).encode()
    gateway.responses = [create_page("now"), Response(denial, status_code=403)]
    with pytest.raises(vireo.FeedError) as raised:
        list_outcomes(start="now")
    assert raised.value.cursor == gateway.queries[1]["cursor"]
