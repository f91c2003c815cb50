"""The distribution, as pip builds and installs it."""

import ast
import re
import subprocess
import sys
from importlib.metadata import Distribution
from pathlib import Path

from cluster import REPOSITORY


def list_imported_packages(directory: Path) -> set[str]:
    names: set[str] = set()
    for path in directory.rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_bytes())):
            if isinstance(node, ast.Import):
                names.update(alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom) and node.module:
                names.add(node.module)
    return {name.partition(".")[0] for name in names} - sys.stdlib_module_names - {"vireo"}


def test_distribution_installs_vireo_and_declares_every_import(tmp_path: Path) -> None:
    command: list[str | Path] = [sys.executable, "-m", "pip", "install", "--quiet", "--no-index"]
    command += ["--no-deps", "--no-build-isolation", "--target", tmp_path, REPOSITORY / "python"]
    subprocess.run(command, check=True)
    (distribution,) = Distribution.discover(path=[str(tmp_path)])
    assert distribution.name == "vireo-sdk"
    assert (tmp_path / "vireo" / "py.typed").exists()
    requirements = [line for line in distribution.requires or [] if "extra ==" not in line]
    declared = {re.split("[<>=]", line)[0] for line in requirements}
    assert declared == list_imported_packages(tmp_path / "vireo")


def test_every_decoder_is_built_at_import() -> None:
    """Two threads that first decode one Struct type at once crash the interpreter in msgspec."""
    lazy_calls = {
        f"msgspec.{module}.{name}"
        for module in ("json", "msgpack")
        for name in ("decode", "Decoder")
    }
    assert not [
        f"{path.name}:{node.lineno}"
        for path in (REPOSITORY / "python" / "src").rglob("*.py")
        for function in ast.walk(ast.parse(path.read_bytes()))
        if isinstance(function, ast.FunctionDef | ast.AsyncFunctionDef)
        for node in ast.walk(function)
        if isinstance(node, ast.Call) and ast.unparse(node.func) in lazy_calls
    ]
