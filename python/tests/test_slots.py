"""A worker with several slots, each with a Python process of its own."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import run_cluster, wait_until

import vireo


@pytest.mark.usefixtures("vireo_on_path")
def test_crash_in_one_slot_leaves_the_batch_of_another_running(tmp_path: Path) -> None:
    config_path = Path(__file__).parent / "testdata" / "slots" / "vireo.yaml"
    with (
        ThreadPoolExecutor() as threads,
        run_cluster(config_path, tmp_path / "data") as config,
        vireo.Client(config) as client,
    ):
        waiting = threads.submit(client.submit, "team", f"wait {tmp_path}".encode())
        try:
            wait_until((tmp_path / "wait").exists)
            crashed = client.submit("team", f"crash {tmp_path}".encode())
        finally:
            (tmp_path / "release").touch()
        answer = waiting.result()
        manifest = json.loads((tmp_path / "data" / "cluster.json").read_text())
    assert crashed.error is not None
    assert crashed.error.code == "effect_unknown"
    assert answer.result == (tmp_path / "wait").read_bytes() != (tmp_path / "crash").read_bytes()
    assert [node["role"] for node in manifest["nodes"]].count("worker") == 1
