#!/usr/bin/env python3
"""NLS2 (IMP5): a directory that reaches its new path in two steps runs twice.

200 files are imported, and their directory leaves its path. Trigger: the command is repeated when 80 files have reached the
new path, and again when all have. --control has 120 files in the first step.
"""

import time

from local_cluster import BACKGROUND_STREAM, IS_CONTROL, LocalCluster, require, run_case, write_file

FILE_COUNT, RETENTION_S = 200, 10


def check_case() -> tuple[bool, str]:
    with LocalCluster(streams=[{**BACKGROUND_STREAM, "retention": f"{RETENTION_S}s"}]) as cluster:
        def import_files(directory: str, file_count: int) -> int:
            for index in range(file_count):
                write_file(cluster.directory / f"{directory}/{index}.pdf", f"document {index}")
            return int(cluster.run_command("import", "--stream", "import", "--directory", directory)[0])

        require(import_files("old/scans", FILE_COUNT) == 0, "the first import failed")
        (cluster.directory / "old").rename(cluster.directory / "archive")
        time.sleep(RETENTION_S + 6)
        require(import_files("new/scans", 120 if IS_CONTROL else 80) == 0, "the import of the first step failed")
        status = import_files("new/scans", FILE_COUNT)
        repeated_count = len({item["request_id"] for item in cluster.items_by_stage["extract"]}) - FILE_COUNT
        return repeated_count > 0, f"{repeated_count} unchanged documents ran twice; exit status {status}"


run_case(check_case)
