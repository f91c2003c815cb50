"""Listing and retrying failures, and holding a stage, on a real cluster."""

import asyncio
import dataclasses
import json
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cluster import run_cluster

import vireo


@pytest.fixture(scope="module")
def configs(
    vireo_on_path: None, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[tuple[vireo.Config, vireo.Config]]:
    """Yield the configurations with the client token and with the admin token."""
    data_directory = tmp_path_factory.mktemp("cluster") / "data"
    with run_cluster(Path(__file__).parent / "testdata/recovery.yaml", data_directory) as config:
        token = json.loads((data_directory / "cluster.json").read_text())["admin_token"]
        yield config, dataclasses.replace(config, token=token)


def test_client_retries_each_failure_once(configs: tuple[vireo.Config, vireo.Config]) -> None:
    keys = ["a/1", "a/2 &", "a/3"]
    with vireo.Client(configs[0]) as client:
        for key in keys:
            assert client.submit("team", b"first fail", key=key).status == "failed"
        hour_ago = datetime.now(UTC) - timedelta(hours=1)
        failures = list(client.list_failures("team", key_prefix="a/", since=hour_ago))
        assert [(failure.key, failure.stage) for failure in failures] == [
            (key, "first") for key in keys
        ]
        assert not list(client.list_failures("team", until=hour_ago))
        assert len(client.retry_failures("team", key_prefix="a/", dry_run=True).retried) == 3

        report = client.retry_failures("team", key_prefix="a/", rate=2)  # two pages
        assert [result.failure.key for result in report.retried] == keys
        for result in report.retried:
            second = client.get("team", result.failure.key, generation=2)
            assert (second.request_id, second.generation) == (result.request_id, 2)
        first = client.get("team", keys[0])
        assert (first.generation, first.latest_generation) == (1, 2)
        assert client.retry_failures("team", key_prefix="a/") == vireo.RetryReport([], [], 3)
        with pytest.raises(vireo.RequestError, match="forbidden"):
            client.hold_stage("first")


def test_async_client_cancels_a_retry_at_a_held_stage(
    configs: tuple[vireo.Config, vireo.Config],
) -> None:
    async def run_scenario() -> None:
        async with vireo.AsyncClient(configs[0]) as client, vireo.AsyncClient(configs[1]) as admin:
            await client.submit("team", b"first fail", key="b")
            assert [failure.key async for failure in admin.list_failures("team", key="b")] == ["b"]
            await admin.hold_stage("first")
            assert len((await admin.retry_failures("team", key="b")).retried) == 1
            answer = await client.cancel("team", "b", generation=2)
            await admin.release_stage("first")
            assert answer.error is not None
            assert answer.error.code == "cancelled"

    asyncio.run(run_scenario())
