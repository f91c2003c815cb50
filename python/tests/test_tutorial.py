"""Follows docs/tutorial.md in an empty directory."""

import re
import subprocess
from pathlib import Path

import pytest
from cluster import REPOSITORY

BLOCK = re.compile(r"(?:[Ss]ave as `(?P<name>[^`]+)`:\s+)?```(?P<kind>\w+)\n(?P<text>.*?)```", re.S)
# A reader waits for the line that `vireo up` prints.
WAIT_FOR_CLUSTER = "until [ -e data/cluster.json ]; do kill -0 $!; sleep 0.1; done\n"
STOP_ON_EXIT = "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n"


@pytest.mark.usefixtures("vireo_on_path")
def test_tutorial_works_as_written(tmp_path: Path) -> None:
    script, expected_outputs = STOP_ON_EXIT, []
    for block in BLOCK.finditer((REPOSITORY / "docs" / "tutorial.md").read_text()):
        if block["name"]:
            (tmp_path / block["name"]).write_text(block["text"])
        elif block["kind"] == "sh":
            script += block["text"] + (WAIT_FOR_CLUSTER if block["text"].endswith("&\n") else "")
        elif block["kind"] == "text":
            expected_outputs.append(block["text"])
    output = subprocess.check_output(["bash", "-ec", script], cwd=tmp_path, text=True)
    print(output)
    assert expected_outputs
    for expected in expected_outputs:
        assert expected in output
    assert re.search(r"^ *deadline +\d+ +\d+ +\d+$", output, re.M)
    assert "allow for stages that are 20% slower" in output
