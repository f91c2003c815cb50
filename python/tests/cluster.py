"""Runs real clusters for the tests."""

import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Unpack

import vireo
from vireo._call import SubmitOptions

REPOSITORY = Path(__file__).resolve().parents[2]
TIMEOUT_S = 60


def wait_until(is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline, f"the condition did not hold within {TIMEOUT_S} s"
        time.sleep(0.02)


def submit_until_admitted(
    client: vireo.Client, stream: str, payload: bytes, **options: Unpack[SubmitOptions]
) -> vireo.Answer:
    """Repeat a refused submission, which a stall of the machine can cause at any time."""
    deadline = time.monotonic() + TIMEOUT_S
    while (answer := client.submit(stream, payload, **options)).status == "refused":
        assert time.monotonic() < deadline, answer
        time.sleep(0.02)
    return answer


@contextmanager
def run_until_exit(command: Sequence[str | Path], data_directory: Path) -> Iterator[None]:
    """Run a `vireo up` command beside data_directory while the context is open."""
    with subprocess.Popen(command, cwd=data_directory.parent) as process:
        try:
            wait_until(lambda: (data_directory / "cluster.json").exists() or process.poll())
            assert process.poll() is None, "vireo up failed"
            yield
        finally:
            process.terminate()


@contextmanager
def run_cluster(config_path: Path, data_directory: Path) -> Iterator[vireo.Config]:
    command: list[str | Path] = ["vireo", "up", "--config", config_path]
    command += ["--data-dir", data_directory, "--listen", "127.0.0.1:0"]
    with run_until_exit(command, data_directory):
        yield vireo.Config.load(data_directory)
