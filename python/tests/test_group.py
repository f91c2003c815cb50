"""Several Python stages in one process, as a group."""

import asyncio
import json
from pathlib import Path

import pytest
from aiohttp.test_utils import TestClient, TestServer
from cluster import run_cluster

import vireo
from vireo import stage


@pytest.mark.usefixtures("vireo_on_path")
def test_group_runs_in_one_process_and_reports_each_stage(tmp_path: Path) -> None:
    config_path = Path(__file__).parent / "testdata" / "group" / "vireo.yaml"
    with run_cluster(config_path, tmp_path / "data") as config, vireo.Client(config) as client:
        answer = client.submit("team", b" text ")
        manifest = json.loads((tmp_path / "data" / "cluster.json").read_text())
    assert answer.result == b"TEXT"
    assert [timing.name for timing in answer.stages] == ["strip", "upper"]
    assert len(manifest["services"]) == 1


def test_path_without_a_handler_is_never_ready() -> None:
    async def get_statuses() -> list[int]:
        server = TestServer(stage.create_app({"scan": lambda _: []}, token="right"))
        async with TestClient(server, headers={"Vireo-Handler-Token": "right"}) as client:
            return [(await client.get(path)).status for path in ("/scan", "/sacn", "/")]

    assert asyncio.run(get_statuses()) == [200, 503, 503]
