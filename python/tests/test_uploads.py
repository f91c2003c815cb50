"""Large payloads and results, through both clients and a Python stage."""

import asyncio
import io
import random
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import BinaryIO

import pytest
from cluster import run_cluster

import vireo

DOCUMENT = random.Random(1).randbytes(3 << 20)
Submit = Callable[[str, bytes | BinaryIO, str], vireo.Answer]


@pytest.fixture(scope="module")
def config(
    tmp_path_factory: pytest.TempPathFactory, request: pytest.FixtureRequest
) -> Iterator[vireo.Config]:
    request.getfixturevalue("vireo_on_path")
    path = Path(__file__).parent / "testdata" / "uploads" / "vireo.yaml"
    with run_cluster(path, tmp_path_factory.mktemp("uploads") / "data") as running:
        yield running


@pytest.fixture(params=["blocking", "asyncio"])
def submit(config: vireo.Config, request: pytest.FixtureRequest) -> Submit:
    async def submit_async(stream: str, payload: bytes | BinaryIO, key: str) -> vireo.Answer:
        async with vireo.AsyncClient(config) as client:
            return await client.submit(stream, payload, key="async " + key)

    def submit_once(stream: str, payload: bytes | BinaryIO, key: str) -> vireo.Answer:
        if request.param == "asyncio":
            return asyncio.run(submit_async(stream, payload, key))
        with vireo.Client(config) as client:
            return client.submit(stream, payload, key=key)

    return submit_once


@pytest.mark.parametrize("size_bytes", [0, 10, len(DOCUMENT)])
def test_file_and_bytes_are_the_same_request(
    submit: Submit, tmp_path: Path, size_bytes: int
) -> None:
    document, path = DOCUMENT[:size_bytes], tmp_path / "document"
    path.write_bytes(b"header" + document)
    with path.open("rb") as file:
        file.read(len(b"header"))
        first = submit("team", file, str(size_bytes))
    assert (first.status, first.late) == ("succeeded", False)
    assert first.result == document[::-1]
    duplicate = submit("team", document, str(size_bytes))
    assert (duplicate.request_id, duplicate.late) == (first.request_id, True)


def test_refusal_reaches_a_client_that_is_still_sending(submit: Submit) -> None:
    answer = submit("paused", bytes(99 << 20), "refused")
    assert (answer.status, answer.error and answer.error.code) == ("refused", "stream_paused")
    with pytest.raises(vireo.RequestError, match="payload_too_large"):
        submit("team", bytes(101 << 20), "too large")


def test_file_that_shrinks_is_an_error(submit: Submit) -> None:
    class ShrinkingFile(io.BytesIO):
        def read(self, size: int | None = -1, /) -> bytes:
            if size:
                self.truncate(len(DOCUMENT) // 2)
            return super().read(size)

    with pytest.raises(vireo.RequestError, match="the payload ended after"):
        submit("team", ShrinkingFile(DOCUMENT), "shrinking")


@pytest.mark.parametrize("size_bytes", [10, len(DOCUMENT)])
def test_repeat_with_the_same_file_sends_the_same_document(submit: Submit, size_bytes: int) -> None:
    document = DOCUMENT[:size_bytes]
    file = io.BytesIO(b"header" + document)
    file.seek(len(b"header"))
    assert submit("paused", file, "refused").status == "refused"
    assert submit("team", file, f"repeat {size_bytes}").result == document[::-1]
