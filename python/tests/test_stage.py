"""The stage server's side of the batch protocol."""

import asyncio
import base64
import threading
from pathlib import Path
from typing import Any

import pytest
from aiohttp.test_utils import TestClient, TestServer

from vireo import stage


def post_batch(handler: stage.Handler, *payloads: bytes) -> Any:
    async def post() -> Any:
        server = TestServer(stage.create_app(handler, token="right"))
        async with TestClient(server, headers={"Vireo-Handler-Token": "right"}) as client:
            items = [{"payload": base64.b64encode(payload).decode()} for payload in payloads]
            response = await client.post("/", json={"items": items, "timeout_ms": 60_000})
            return (await response.json())["results"]

    return asyncio.run(post())


def describe_error(message: str, *, retryable: bool = False, in_doubt: bool = False) -> object:
    return {"error": {"message": message, "retryable": retryable, "in_doubt": in_doubt}}


def test_each_kind_of_result_is_encoded() -> None:
    results = [
        b"",
        stage.Result(b"a", effect=b"b", final=True),
        stage.StageError("busy", retryable=True),
    ]
    assert post_batch(lambda _: results, b"", b"", b"") == [  # type: ignore[arg-type, return-value]
        {"output": ""},
        {"output": "YQ==", "effect": "Yg==", "final": True},
        describe_error("busy", retryable=True),
    ]


@pytest.mark.parametrize("result", ["text", None, stage.Result("text")])  # type: ignore[arg-type]
def test_result_that_is_not_bytes_is_an_error(result: Any) -> None:
    assert "expected bytes" in post_batch(lambda _: [result], b"")[0]["error"]["message"]


def test_exception_leaves_the_batch_in_doubt_and_hides_the_payload(
    caplog: pytest.LogCaptureFixture,
) -> None:
    def parse_numbers(items: list[stage.Item]) -> list[bytes]:
        return [bytes(int(item.payload)) for item in items]

    expected = describe_error("handler raised ValueError", in_doubt=True)
    assert post_batch(parse_numbers, b"1", b"confidential") == [expected, expected]
    assert "parse_numbers" in caplog.text
    assert "confidential" not in caplog.text


def test_stop_iteration_is_an_exception_like_any_other() -> None:
    def take_first_words(items: list[stage.Item]) -> list[bytes]:
        return [next(iter(item.payload.split())) for item in items]

    expected = describe_error("handler raised StopIteration", in_doubt=True)
    assert post_batch(take_first_words, b"") == [expected]


def test_message_that_is_not_unicode_fails_only_its_item() -> None:
    error = stage.StageError(b"no file \xff".decode(errors="surrogateescape"))
    assert post_batch(lambda _: [error, b""], b"", b"") == [
        describe_error("no file ?"),
        {"output": ""},
    ]


def test_per_item_runs_coroutines_concurrently_and_isolates_exceptions() -> None:
    barrier = asyncio.Barrier(2)

    @stage.per_item
    async def parse_number(item: stage.Item) -> bytes:
        await asyncio.wait_for(barrier.wait(), 10)
        return bytes(int(item.payload))

    assert post_batch(parse_number, b"x", b"3") == [
        describe_error("handler raised ValueError", in_doubt=True),
        {"output": "AAAA"},
    ]


@pytest.mark.parametrize("is_async", [False, True])
def test_timeout_affects_only_the_running_item(
    is_async: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    has_exited = threading.Event()
    monkeypatch.setattr(stage, "_exit_on_timeout", has_exited.set)

    def handle_item(item: stage.Item) -> bytes:
        if item.payload:
            has_exited.wait(30)
        return b""

    async def await_item(item: stage.Item) -> bytes:
        return await asyncio.to_thread(handle_item, item)

    async def check_responses() -> None:
        app = stage.create_app(stage.per_item(await_item if is_async else handle_item), token="t")
        async with TestClient(TestServer(app), headers={"Vireo-Handler-Token": "t"}) as client:
            batch = {"items": [{"payload": text} for text in ("", "eA==", "")], "timeout_ms": 1000}
            first, slow, last = (await (await client.post("/", json=batch)).json())["results"]
            assert first == {"output": ""}
            assert slow["error"]["in_doubt"]
            assert last == first if is_async else last["error"]["not_started"]
            assert (await client.get("/")).status == 503
            results = (await (await client.post("/", json=batch)).json())["results"]
            assert all(result["error"]["not_started"] for result in results)
            assert await asyncio.to_thread(has_exited.wait, 30)

    asyncio.run(check_responses())


def test_per_item_starts_nothing_after_a_retry_delay() -> None:
    handler = stage.per_item(lambda _: stage.StageError("rate limit", retry_after_s=2))
    deferred, unstarted = post_batch(handler, b"", b"")
    assert deferred["error"]["retry_after_ms"] == 2000
    assert unstarted["error"]["not_started"]


def test_remote_host_needs_an_explicit_option() -> None:
    with pytest.raises(ValueError, match="allow_remote"):
        stage.serve(lambda _: [], host="stage.invalid")


@pytest.mark.parametrize(
    ("presented", "expected"), [(None, 401), ("", 401), ("wrong", 401), ("é", 401), ("right", 200)]
)
def test_wrong_or_missing_token_is_refused(presented: str | None, expected: int) -> None:
    async def list_statuses() -> list[int]:
        headers = {} if presented is None else {"Vireo-Handler-Token": presented}
        app = stage.create_app(lambda _: [], token="right")
        async with TestClient(TestServer(app), headers=headers) as client:
            responses = [await client.get("/"), await client.post("/", json={"items": []})]
            return [response.status for response in responses]

    assert asyncio.run(list_statuses()) == [expected, expected]


def test_default_token_is_private_and_kept(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.delenv("VIREO_HANDLER_TOKEN_FILE", raising=False)
    stage.create_app(lambda _: [])
    (path,) = (tmp_path / ".vireo").iterdir()
    token = path.read_text().strip()
    assert (path.name, path.stat().st_mode & 0o777) == ("handler.token", 0o600)

    async def list_statuses() -> list[int]:
        async with TestClient(TestServer(stage.create_app(lambda _: []))) as client:
            headers = [{}, {"Vireo-Handler-Token": token}]
            return [(await client.get("/", headers=header)).status for header in headers]

    assert asyncio.run(list_statuses()) == [401, 200]


@pytest.mark.parametrize("content", [b"", b"short\n", "a-token-in-utf-16".encode("utf-16")])
def test_invalid_token_file_stops_the_server(
    content: bytes, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "token").write_bytes(content)
    monkeypatch.setenv("VIREO_HANDLER_TOKEN_FILE", str(tmp_path / "token"))
    with pytest.raises(ValueError, match="must hold one token"):
        stage.create_app(lambda _: [])
