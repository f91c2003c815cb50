"""Both clients' iterators over an outcome feed, against a real cluster."""

import asyncio
import dataclasses
import random
import socket
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from cluster import run_cluster, submit_until_admitted, wait_until

import vireo

ListOutcomes = Callable[[str, str | None], list[vireo.Outcome]]


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("outcomes") / "data"


@pytest.fixture(scope="module")
def config(vireo_on_path: None, data_directory: Path) -> Iterator[vireo.Config]:
    path = Path(__file__).parent / "testdata" / "uploads" / "outcomes.yaml"
    with run_cluster(path, data_directory) as running:
        yield running


@pytest.fixture
def client(config: vireo.Config) -> Iterator[vireo.Client]:
    with vireo.Client(config) as client:
        yield client


@pytest.fixture(params=["blocking", "asyncio"])
def client_kind(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture
def list_outcomes(config: vireo.Config, client_kind: str) -> ListOutcomes:
    async def list_async(stream: str, cursor: str | None) -> list[vireo.Outcome]:
        async with vireo.AsyncClient(config) as client:
            return [item async for item in client.outcomes(stream, cursor=cursor, follow=False)]

    def list_all(stream: str, cursor: str | None) -> list[vireo.Outcome]:
        if client_kind == "asyncio":
            return asyncio.run(list_async(stream, cursor))
        with vireo.Client(config) as client:
            return list(client.outcomes(stream, cursor=cursor, follow=False))

    return list_all


def mark_end(client: vireo.Client, stream: str) -> str:
    """Add an outcome, and return the cursor after it."""
    key = submit_until_admitted(client, stream, b"").key
    return next(outcome.cursor for outcome in client.outcomes(stream) if outcome.key == key)


def test_small_and_large_results_arrive_once_after_a_cursor(
    client: vireo.Client, list_outcomes: ListOutcomes
) -> None:
    cursor = mark_end(client, "team")
    payloads = [b"ab", random.Random(1).randbytes(3 << 20), b"", b"x" * 10_000]
    keys = [submit_until_admitted(client, "team", payload).key for payload in payloads]
    outcomes = list_outcomes("team", cursor)
    assert [outcome.key for outcome in outcomes] == keys
    assert [outcome.result[::-1] for outcome in outcomes] == payloads
    assert [outcome.key for outcome in list_outcomes("team", outcomes[1].cursor)] == keys[2:]


def test_lateness_is_judged_when_an_outcome_is_yielded(client: vireo.Client) -> None:
    outcomes = client.outcomes("team", cursor=mark_end(client, "team"))
    for _ in range(2):
        submit_until_admitted(client, "team", b"x" * 10_000, deadline_ms=5000)
    assert not next(outcomes).late
    time.sleep(5)
    assert next(outcomes).late


def test_expired_outcomes_raise_an_error_whose_cursor_continues(
    client: vireo.Client, list_outcomes: ListOutcomes
) -> None:
    cursor = mark_end(client, "brief")
    submit_until_admitted(client, "brief", b"")
    wait_until(lambda: not list_outcomes("brief", None))
    with pytest.raises(vireo.FeedError, match="outcomes_expired") as raised:
        list_outcomes("brief", cursor)
    key = submit_until_admitted(client, "brief", b"").key
    assert [outcome.key for outcome in list_outcomes("brief", raised.value.cursor)] == [key]


def test_lost_result_raises_an_error_whose_cursor_continues(
    client: vireo.Client, list_outcomes: ListOutcomes, client_kind: str, data_directory: Path
) -> None:
    stream = f"lost-{client_kind}"
    known_paths = set(data_directory.rglob("*"))
    submit_until_admitted(client, stream, b"x" * 300_001)
    for path in set(data_directory.rglob("*")) - known_paths:
        if "objects" in path.parts and path.is_file():
            path.unlink()
    key = submit_until_admitted(client, stream, b"").key
    with pytest.raises(vireo.FeedError, match="result_lost") as raised:
        list_outcomes(stream, None)
    assert [outcome.key for outcome in list_outcomes(stream, raised.value.cursor)] == [key]


def test_reader_passes_a_dead_gateway_and_gives_up_without_a_live_one(
    config: vireo.Config, client: vireo.Client
) -> None:
    cursor = mark_end(client, "team")
    key = submit_until_admitted(client, "team", b"").key
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        dead_url = f"http://127.0.0.1:{unused.getsockname()[1]}"
        with vireo.Client(dataclasses.replace(config, urls=[dead_url, *config.urls])) as mixed:
            mixed._gateways.current_index = 0
            assert next(mixed.outcomes("team", cursor=cursor)).key == key
        dead_config = dataclasses.replace(config, urls=[dead_url], call_timeout_s=0.2)
        with vireo.Client(dead_config) as dead, pytest.raises(vireo.FeedError) as raised:
            next(dead.outcomes("team", cursor=cursor))
    assert (raised.value.code, raised.value.cursor) == ("unavailable", cursor)
