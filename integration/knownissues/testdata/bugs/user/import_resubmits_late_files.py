#!/usr/bin/env python3
"""NLT2 (IMP5): `--resubmit` runs succeeded documents again if their files arrive after their moved manifest.

A manifest of 100 files is imported, and its outcomes expire unread. A trial resubmits 20 of them, which succeed.
The manifest is then imported at a new path before those 20 files are there. --control writes all files first.
"""
import shutil
import time

from local_cluster import BACKGROUND_STREAM, IS_CONTROL, LocalCluster, require, run_case, write_file


def check_case() -> tuple[bool, str]:
    with LocalCluster(streams=[{**BACKGROUND_STREAM, "retention": "6s"}]) as cluster:
        def write_source(parent: str, row_count: int, first_file_index: int = 0) -> None:
            write_file(cluster.directory / parent / "files.csv", "path\n" + "".join(f"{index}.pdf\n" for index in range(row_count)))
            for index in range(first_file_index, row_count):
                write_file(cluster.directory / parent / f"{index}.pdf", f"{'trial' if index < 20 else 'document'} {index}")

        def run_import(parent: str, *flags: str) -> int:
            return cluster.run_command("import", "--stream", "import", *flags, "--manifest", f"{parent}/files.csv")[0]

        write_source("old", 100)
        require(run_import("old", "--wait", "accept") == 0, "the first import failed")
        shutil.rmtree(cluster.directory / "old")
        time.sleep(14)  # beyond the retention
        write_source("trial", 20)
        run_import("trial")
        require(run_import("trial", "--resubmit", "expired") == 0, "the trial failed")
        shutil.rmtree(cluster.directory / "trial")
        time.sleep(14)
        cluster.items_by_stage["extract"].clear()
        write_source("new", 100, 0 if IS_CONTROL else 20)
        run_import("new")
        write_source("new", 100)
        run_import("new")
        require(run_import("new", "--resubmit", "expired") == 0, "the resubmission failed")
        repeated_count = sum(payload.startswith(b"trial") for payload in cluster.list_payloads())
        return repeated_count > 0, f"{repeated_count} of the trial's 20 succeeded documents ran again"


run_case(check_case)
