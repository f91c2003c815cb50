"""Builds vireo, and puts it and this interpreter first on PATH."""

import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import REPOSITORY


@pytest.fixture(scope="session")
def vireo_on_path(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    directory = tmp_path_factory.mktemp("bin")
    command = ["go", "build", "-buildvcs=false", "-o", str(directory), "./cmd/vireo"]
    subprocess.run(command, cwd=REPOSITORY, check=True)
    directories = [str(directory), str(Path(sys.executable).parent), os.environ["PATH"]]
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", os.pathsep.join(directories))
        patch.setenv("PYTHONPATH", str(REPOSITORY / "python" / "src"))
        yield
