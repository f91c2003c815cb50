#!/usr/bin/env python3
"""NLS1 (IMP5): a moved source runs twice if a small part of it was imported first.

200 files are imported, and their directory is renamed. Trigger: a trial manifest with 3 of the rows is imported and deleted
before the full manifest. --control leaves the trial out.
"""

import time

from local_cluster import BACKGROUND_STREAM, IS_CONTROL, LocalCluster, require, run_case, write_file

FILE_COUNT, RETENTION_S = 200, 10


def check_case() -> tuple[bool, str]:
    with LocalCluster(streams=[{**BACKGROUND_STREAM, "retention": f"{RETENTION_S}s"}]) as cluster:
        def import_rows(name: str, row_count: int) -> int:
            write_file(cluster.directory / name, "path\n" + "".join(f"{index}.pdf\n" for index in range(row_count)))
            return int(cluster.run_command("import", "--stream", "import", "--manifest", name)[0])

        for index in range(FILE_COUNT):
            write_file(cluster.directory / f"old/{index}.pdf", f"document {index}")
        require(import_rows("old/all.csv", FILE_COUNT) == 0, "the first import failed")
        (cluster.directory / "old").rename(cluster.directory / "new")
        time.sleep(RETENTION_S + 6)
        if not IS_CONTROL:
            require(import_rows("new/trial.csv", 3) == 0, "the trial failed")
            (cluster.directory / "new/trial.csv").unlink()
        status = import_rows("new/all.csv", FILE_COUNT)
        repeated_count = len({item["request_id"] for item in cluster.items_by_stage["extract"]}) - FILE_COUNT
        return repeated_count > 0, f"{repeated_count} unchanged documents ran twice; exit status {status}"


run_case(check_case)
