"""The stage server's side of the batch protocol."""

import asyncio
import base64
import faulthandler
import subprocess
import sys
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Iterator
from pathlib import Path
from typing import Any

import pytest
from aiohttp.test_utils import TestClient, TestServer

from vireo import stage


@pytest.fixture(autouse=True)
def delay_watchdog(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    """Keep the watchdog from ending pytest on a slow machine."""
    monkeypatch.setattr(stage, "WATCHDOG_DELAY_S", 600)
    yield
    faulthandler.cancel_dump_traceback_later()


def post_batch(handler: stage.Handler, *payloads: bytes, timeout_ms: int = 60_000) -> Any:
    async def post() -> Any:
        server = TestServer(stage.create_app(handler, token="right"))
        async with TestClient(server, headers={"Vireo-Handler-Token": "right"}) as client:
            items = [{"payload": base64.b64encode(payload).decode()} for payload in payloads]
            response = await client.post("/", json={"items": items, "timeout_ms": timeout_ms})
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


def test_subclasses_of_bytes_and_str_are_encoded() -> None:
    class Label(bytes):
        pass

    class Name(str):
        pass

    results: list[stage.ItemResult] = [
        Label(b"a"),
        stage.Result(Label(b"a"), effect=Label(b"b"), skip_to=Name("index")),
    ]
    assert post_batch(lambda _: results, b"", b"") == [
        {"output": "YQ=="},
        {"output": "YQ==", "effect": "Yg==", "skip_to": "index"},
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


@pytest.mark.parametrize("retry_after_s", [None, 2])
def test_raised_stage_error_reaches_only_an_item_that_ran_alone(retry_after_s: int | None) -> None:
    def reject_batch(items: list[stage.Item]) -> list[bytes]:
        raise stage.StageError(items[0].payload.decode(), retry_after_s=retry_after_s)

    for result in post_batch(reject_batch, b"confidential", b""):
        assert "confidential" not in result["error"]["message"]
        assert result["error"]["in_doubt"] == (retry_after_s is None)
        assert result["error"].get("retry_after_ms") == (retry_after_s and 2000)
    (result,) = post_batch(reject_batch, b"confidential")
    assert (result["error"]["message"], result["error"]["in_doubt"]) == ("confidential", False)


@pytest.mark.parametrize("is_async", [False, True])
def test_cancelled_error_affects_only_its_item(is_async: bool) -> None:
    def handle_item(item: stage.Item) -> bytes:
        if item.payload:
            raise asyncio.CancelledError
        return b""

    async def await_item(item: stage.Item) -> bytes:
        return handle_item(item)

    assert post_batch(stage.per_item(await_item if is_async else handle_item), b"x", b"") == [
        describe_error("handler raised CancelledError", in_doubt=True),
        {"output": ""},
    ]


@pytest.mark.parametrize("is_per_item", [False, True])
def test_error_after_a_failed_task_group_reaches_its_item(is_per_item: bool) -> None:
    async def process_page(payload: bytes) -> None:
        await asyncio.sleep(0)
        if payload:
            raise ValueError

    async def handle_item(item: stage.Item) -> bytes:
        try:
            async with asyncio.TaskGroup() as pages:
                pages.create_task(process_page(item.payload))
        except ExceptionGroup:
            raise stage.StageError("invalid page") from None
        return b""

    async def handle_batch(items: list[stage.Item]) -> list[bytes]:
        return [await handle_item(item) for item in items]

    if is_per_item:
        results = post_batch(stage.per_item(handle_item), b"x", b"")
        assert results == [describe_error("invalid page"), {"output": ""}]
    else:
        assert post_batch(handle_batch, b"x") == [describe_error("invalid page")]


@pytest.mark.parametrize("fields", [{"final": 1}, {"skip_to": b"index"}, {"skip_to": "\udcff"}])
def test_invalid_result_field_affects_only_its_item(fields: dict[str, Any]) -> None:
    results: list[stage.ItemResult] = [stage.Result(b"", **fields), b""]
    invalid, valid = post_batch(lambda _: results, b"", b"")
    assert invalid["error"]["in_doubt"]
    assert valid == {"output": ""}


def test_error_has_boolean_flags_and_a_bounded_message() -> None:
    error = stage.StageError("x" * 5000, retryable=1)  # type: ignore[arg-type]
    (result,) = post_batch(lambda _: [error], b"")
    assert result["error"]["retryable"] is True
    assert len(result["error"]["message"]) == 1024


def test_no_batch_starts_beside_that_of_a_disconnected_worker() -> None:
    has_started, may_finish = threading.Event(), threading.Event()
    keys: list[str] = []

    def handle_item(item: stage.Item) -> bytes:
        keys.append(item.key)
        if item.key == "running":
            has_started.set()
            may_finish.wait(30)
        return b""

    def describe_batch(*keys: str) -> object:
        return {"items": [{"payload": "", "key": key} for key in keys]}

    async def check_responses() -> None:
        app = stage.create_app(stage.per_item(handle_item), token="t")
        async with TestClient(TestServer(app), headers={"Vireo-Handler-Token": "t"}) as client:

            async def wait_for_readiness(expected_status: int) -> None:
                async with asyncio.timeout(20):
                    while (await client.get("/")).status != expected_status:
                        pass

            call = asyncio.ensure_future(client.post("/", json=describe_batch("running", "next")))
            assert await asyncio.to_thread(has_started.wait, 30)
            call.cancel()
            await wait_for_readiness(503)
            response = await client.post("/", json=describe_batch("refused"))
            assert (await response.json())["results"][0]["error"]["not_started"]
            may_finish.set()
            await wait_for_readiness(200)
            await client.post("/", json=describe_batch("served"))

    asyncio.run(check_responses())
    assert keys == ["running", "served"]


def test_new_worker_waits_only_for_the_batches_that_precede_it() -> None:
    async def check_responses() -> None:
        started: asyncio.Queue[asyncio.Event] = asyncio.Queue()

        async def handle_item(item: stage.Item) -> bytes:
            if item.key == "blocked":
                started.put_nowait(may_finish := asyncio.Event())
                await may_finish.wait()
            return b""

        app = stage.create_app(stage.per_item(handle_item), token="t")
        async with TestClient(TestServer(app), headers={"Vireo-Handler-Token": "t"}) as client:

            async def post_item(worker_id: str, key: str) -> Any:
                batch = {"items": [{"payload": "", "key": key}]}
                headers = {"Vireo-Worker-Id": worker_id}
                response = await client.post("/", json=batch, headers=headers)
                return (await response.json())["results"][0]

            # In the second round, both workers are known to share the server.
            for is_refused in (True, False):
                call = asyncio.ensure_future(post_item("first", "blocked"))
                may_finish = await started.get()
                readiness = await client.get("/", headers={"Vireo-Worker-Id": "second"})
                results = [await post_item(worker_id, "") for worker_id in ("first", "second")]
                may_finish.set()
                assert await call == results[0] == {"output": ""}
                assert readiness.status == (503 if is_refused else 200)
                assert results[1].get("error", {}).get("not_started", False) == is_refused

    asyncio.run(check_responses())


def test_timeout_includes_the_transfer_of_the_request() -> None:
    async def send_slowly() -> AsyncIterator[bytes]:
        yield b'{"timeout_ms": 60000,'
        await asyncio.sleep(0.5)
        yield b'"items": [{"payload": ""}]}'

    async def post() -> Any:
        app = stage.create_app(lambda _: [b""], token="t")
        headers = {"Vireo-Handler-Token": "t", "Vireo-Timeout-Ms": "0.001"}
        async with TestClient(TestServer(app), headers=headers) as client:
            headers = {"Content-Type": "application/json"}
            return await (await client.post("/", data=send_slowly(), headers=headers)).json()

    assert asyncio.run(post())["results"][0]["error"]["not_started"]


def test_answer_leaves_time_to_send_large_outputs(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(stage, "_exit_on_timeout", lambda: None)
    monkeypatch.setattr(stage, "RESPONSE_BYTES_PER_S", 1)

    @stage.per_item
    async def handle_item(item: stage.Item) -> bytes:
        await asyncio.sleep(7.9 if item.payload else 0)
        return b"large"

    finished, slow = post_batch(handle_item, b"", b"slow", timeout_ms=8000)
    assert "output" in finished
    assert slow["error"]["in_doubt"]


@pytest.mark.parametrize("handler_name", ["hold_interpreter_lock", "block_event_loop"])
def test_blocked_process_exits_after_its_timeout(handler_name: str) -> None:
    program = Path(__file__).parent / "testdata" / "blocked_stage.py"
    process = subprocess.run(
        [sys.executable, program, handler_name],
        env={"PYTHONPATH": str(Path(stage.__file__).parents[1])},
        capture_output=True,
        text=True,
        timeout=40,
    )
    assert process.returncode == 1
    assert f"in {handler_name}" in process.stderr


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


def test_per_item_skips_an_item_that_has_expired() -> None:
    @stage.per_item
    def wait_briefly(_: stage.Item) -> bytes:
        time.sleep(0.1)
        return b""

    async def handle_batch() -> list[object]:
        items = [stage.Item(payload=b"", expires_in_ms=value) for value in (None, 50, 1e6)]
        results = wait_briefly(items)
        assert isinstance(results, Awaitable)
        return list(await results)

    assert asyncio.run(handle_batch()) == [b"", stage._NOT_STARTED, b""]
