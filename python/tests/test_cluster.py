"""The clients and Python stages against a real cluster."""

import asyncio
import dataclasses
import json
import multiprocessing
import os
import signal
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import REPOSITORY, run_cluster, wait_until

import vireo
from vireo._call import Call, _decoder

TRACEPARENT = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("cluster") / "data"


@pytest.fixture(scope="module")
def config(vireo_on_path: None, data_directory: Path) -> Iterator[vireo.Config]:
    with run_cluster(Path(__file__).parent / "testdata" / "vireo.yaml", data_directory) as config:
        yield config


@pytest.fixture
def client(config: vireo.Config) -> Iterator[vireo.Client]:
    with vireo.Client(config) as client:
        yield client


def test_request_passes_every_stage_on_time(client: vireo.Client) -> None:
    answer = client.submit(
        "team", b"", type="a&b", size_bytes=7, traceparent=TRACEPARENT, tracestate="k=v"
    )
    assert (answer.status, answer.late) == ("succeeded", False)
    assert answer.result.decode() == f"first:a&b:7:{TRACEPARENT}k=v;second:a&b:7:{TRACEPARENT}k=v;"
    assert [timing.name for timing in answer.stages] == ["first", "second"]


@pytest.mark.usefixtures("config")
def test_stage_that_vireo_up_starts_needs_its_token(data_directory: Path) -> None:
    nodes = json.loads((data_directory / "cluster.json").read_text())["nodes"]
    command = next(node["command"] for node in nodes if node["role"] == "worker")
    with pytest.raises(urllib.error.HTTPError, match="401"):
        urllib.request.urlopen(command[command.index("--handler-url") + 1])


@pytest.mark.parametrize("key", ["plain", "a/b?c#d %2F", "..", "résumé 履歴書", '"a\\b"', '"q"'])
def test_key_names_one_request_in_both_clients(
    config: vireo.Config, client: vireo.Client, key: str
) -> None:
    async def repeat_calls() -> list[vireo.Answer]:
        async with vireo.AsyncClient(config) as other:
            return [await other.submit("team", b"x", key=key), await other.get("team", key)]

    first = client.submit("team", b"x", key=key, wait="accept")
    timed = client.get("team", key, started_at=first.started_at)
    assert (timed.status, timed.late, timed.request_id) == ("succeeded", False, first.request_id)
    for untimed in asyncio.run(repeat_calls()):
        assert (untimed.request_id, untimed.late) == (first.request_id, True)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_children_of_a_fork_get_their_own_answers(
    config: vireo.Config, monkeypatch: pytest.MonkeyPatch, request: pytest.FixtureRequest
) -> None:
    # Any transport error fails the test, so a stalled gateway must not cause a timeout.
    client = vireo.Client(dataclasses.replace(config, attempt_timeout_s=25))
    request.addfinalizer(client.close)

    def submit_documents(number: int) -> None:
        for index in range(20):
            name = f"child-{number}-{index}"
            while (answer := client.submit("team", b"", type=name)).status == "refused":
                time.sleep(0.02)  # the one replica may have no room for four callers
            assert name.encode() in answer.result

    # A resend would hide that an attempt got another process's answer, a part of one, or none.
    def require_own_response(call: Call, status_code: int, body: bytes) -> vireo.Answer | float:
        assert _decoder.decode(body).key == call.key
        return handle_response(call, status_code, body)

    handle_response = Call.handle_response
    monkeypatch.setattr(Call, "handle_response", require_own_response)
    monkeypatch.delattr(Call, "handle_transport_error")
    client.submit("team", b"")  # leaves an idle connection
    context = multiprocessing.get_context("fork")
    children = [context.Process(target=submit_documents, args=[number]) for number in range(4)]
    for child in children:
        child.start()
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0] * 4
    submit_documents(4)  # the parent's connection is intact too


def test_async_client_raises_after_a_fork(
    config: vireo.Config, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def submit_as_child() -> None:
        async with vireo.AsyncClient(config) as client:
            with monkeypatch.context() as patch:
                patch.setattr(os, "getpid", lambda: -1)
                await client.submit("team", b"")

    with pytest.raises(RuntimeError, match="fork"):
        asyncio.run(submit_as_child())


def test_invalid_calls_name_their_cause(config: vireo.Config, client: vireo.Client) -> None:
    client.submit("team", b"one", key="taken")
    with pytest.raises(vireo.RequestError, match="conflict"):
        client.submit("team", b"two", key="taken")
    with pytest.raises(vireo.RequestError, match="not_found"):
        client.get("team", "absent")
    with pytest.raises(vireo.RequestError, match="unknown_stream"):
        client.submit("other", b"")
    with (
        vireo.Client(dataclasses.replace(config, token="wrong")) as stranger,
        pytest.raises(vireo.RequestError, match="unauthenticated"),
    ):
        stranger.submit("team", b"")


def test_stage_can_fail_retry_or_end_one_request(client: vireo.Client) -> None:
    assert client.submit("team", b"first fail").error == vireo.Error(
        "stage_error", "corrupt document"
    )
    assert client.submit("team", b"first end").result == b"ended"
    retried = client.submit("team", b"first fail once")
    assert (retried.status, retried.stages[0].attempts) == ("succeeded", 2)


def test_stage_can_skip_to_a_later_stage_only(client: vireo.Client) -> None:
    assert client.submit("team", b"first skip").result.startswith(b"skipped;second:")
    error = client.submit("team", b"first skip back").error
    assert error is not None
    assert error.code == "stage_error"
    assert error.message.startswith('skip_to is "first", expected a stage after "first"')


def test_cancel_returns_the_outcome(config: vireo.Config, client: vireo.Client) -> None:
    async def cancel(key: str) -> vireo.Answer:
        async with vireo.AsyncClient(config) as other:
            return await other.cancel("team", key)

    finished = client.submit("team", b"")
    assert client.cancel("team", finished.key).result == finished.result
    running = client.submit("team", b"first sleep", wait="accept")
    answer = asyncio.run(cancel(running.key))
    assert answer.error is not None
    assert (answer.status, answer.error.code) == ("failed", "cancelled")


def test_calls_survive_the_loss_of_a_gateway(config: vireo.Config, data_directory: Path) -> None:
    nodes = json.loads((data_directory / "cluster.json").read_text())["nodes"]
    gateway = next(node for node in nodes if node["role"] == "gateway")

    async def submit_during_kill(client: vireo.AsyncClient) -> list[vireo.Answer]:
        calls = [asyncio.create_task(client.submit("team", b"")) for _ in range(10)]
        await asyncio.sleep(0.2)
        os.kill(gateway["pid"], signal.SIGKILL)
        return await asyncio.gather(*calls)

    async def run_calls() -> list[vireo.Answer]:
        async with vireo.AsyncClient(config) as client:
            client._gateways.current_index = config.urls.index("http://" + gateway["address"])
            os.kill(gateway["pid"], signal.SIGSTOP)
            return await submit_during_kill(client)

    assert {answer.status for answer in asyncio.run(run_calls())} == {"succeeded"}
    wait_until(lambda: is_ready(gateway["address"]))


def is_ready(address: str) -> bool:
    try:
        urllib.request.urlopen(f"http://{address}/readyz").close()
    except OSError:
        return False
    return True


def test_crash_is_in_doubt_by_effect_mode(client: vireo.Client) -> None:
    for payload, code in [
        (b"second crash", "effect_unknown"),
        (b"first crash", "attempts_exhausted"),
    ]:
        error = client.submit("team", payload).error
        assert error is not None
        assert error.code == code
    wait_until(lambda: client.submit("team", b"").status == "succeeded")


@pytest.fixture
def admitting_gateways(config: vireo.Config) -> None:
    """Wait until every gateway admits requests after an earlier test's stage outage.

    The first success shows only that a worker is back: that request may have been accepted before
    the stage counted as unavailable, and each gateway refuses until its next grant.
    """
    wait_for_success(config)
    for url in config.urls:
        wait_for_success(dataclasses.replace(config, urls=(url,)))


def wait_for_success(config: vireo.Config) -> None:
    with vireo.Client(config) as client:
        wait_until(lambda: client.submit("team", b"").status == "succeeded")


@pytest.mark.usefixtures("admitting_gateways")
def test_neighbours_of_a_crashing_document_succeed(config: vireo.Config) -> None:
    async def submit_together(payloads: list[bytes]) -> list[vireo.Answer]:
        async with vireo.AsyncClient(config) as client:
            return await asyncio.gather(*(client.submit("team", payload) for payload in payloads))

    answers = asyncio.run(submit_together([b""] * 4 + [b"first crash"] + [b""] * 3))
    expected = ["succeeded"] * 4 + ["failed"] + ["succeeded"] * 3
    assert [answer.status for answer in answers] == expected, {answer.error for answer in answers}


@pytest.mark.usefixtures("admitting_gateways")
def test_hung_handler_is_replaced(client: vireo.Client) -> None:
    assert client.submit("team", b"first hang once").status == "succeeded"


@pytest.mark.usefixtures("vireo_on_path")
def test_example_counts_words(tmp_path: Path) -> None:
    config_path = REPOSITORY / "examples" / "python-stage" / "vireo.yaml"
    with run_cluster(config_path, tmp_path / "data") as config, vireo.Client(config) as client:
        assert json.loads(client.submit("texts", b"To be, to do").result) == {
            "to": 2,
            "be": 1,
            "do": 1,
        }


def test_options_reach_a_stage_unchanged_and_are_part_of_the_content(client: vireo.Client) -> None:
    options = {"note": ' +%2B&=,"\\\r\n\0 履歴 😀 ', "empty": ""}
    payload = b"first return options"
    answer = client.submit("team", payload, key="with options", options=options)
    assert json.loads(answer.result) == options
    reordered = dict(reversed(options.items()))
    resent = client.submit("team", payload, key="with options", options=reordered)
    assert resent.request_id == answer.request_id
    with pytest.raises(vireo.RequestError, match="conflict"):
        client.submit("team", payload, key="with options")
    for invalid in [{"a=b,c": "d"}, {" a": "b"}, {"a": "v" * 1_000_000}]:
        with pytest.raises(vireo.RequestError, match="invalid_request"):
            client.submit("team", payload, options=invalid)


def test_read_of_an_unfinished_request_has_its_progress(client: vireo.Client) -> None:
    def is_seen_running() -> bool:
        key = client.submit("team", b"second sleep", wait="accept").key
        while progress := client.get("team", key, wait="accept").progress:
            if (progress.state, progress.stage) == ("running", "second"):
                return bool(progress.worker and progress.since and progress.attempt == 1)
        return False

    wait_until(is_seen_running)


def test_bulk_answers_each_request_in_both_clients(
    config: vireo.Config, client: vireo.Client
) -> None:
    async def submit_async(requests: list[vireo.BulkRequest]) -> list[object]:
        async with vireo.AsyncClient(config) as other:
            return list(await other.submit_many("team", requests))

    request: vireo.BulkRequest = {"key": '"bulk"', "payload": b"", "type": "pdf", "size_bytes": 7}
    answers: list[vireo.Answer | vireo.RequestError] = []

    def is_accepted() -> bool:
        answers[:] = client.submit_many("team", [request])
        return isinstance(answers[0], vireo.Answer) and answers[0].status == "accepted"

    wait_until(is_accepted)
    first = answers[0]
    assert isinstance(first, vireo.Answer)
    outcome = client.get("team", '"bulk"', started_at=first.started_at)
    assert outcome.result == b"first:pdf:7:;second:pdf:7:;"

    resend = request | {"started_at": first.started_at}
    duplicate, conflict = asyncio.run(submit_async([resend, resend | {"payload": b"other"}]))
    assert isinstance(duplicate, vireo.Answer)
    assert (duplicate.status, duplicate.request_id) == ("accepted", first.request_id)
    assert isinstance(conflict, vireo.RequestError)
    assert conflict.code == "conflict"
