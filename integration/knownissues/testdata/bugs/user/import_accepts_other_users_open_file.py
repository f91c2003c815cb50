#!/usr/bin/env python3
"""A process of this machine pauses while it writes a file. The import runs as another user than the file's owner.
--control gives the file to the import's user. It needs root, to start the import as user 65534."""

import os
import shutil
import subprocess

from local_cluster import IS_CONTROL, VIREO, LocalCluster, run_case

USER_ID = 65534


def check_case() -> tuple[bool, str]:
    with LocalCluster() as cluster:
        cluster.directory.chmod(0o755)
        for name in ("scans", "state"):
            (cluster.directory / name).mkdir(0o755)
        os.chown(cluster.directory / "state", USER_ID, USER_ID)
        binary = shutil.copy(VIREO, cluster.directory)
        with (cluster.directory / "scans/a.pdf").open("wb", buffering=0) as file:
            if IS_CONTROL:
                os.fchown(file.fileno(), USER_ID, USER_ID)
            file.write(b"first half, ")
            result = subprocess.run([binary, "import", "--stream", "import", "--directory", "scans", "--state-dir", "state", "--url", cluster.manifest["url"]],
                                    cwd=cluster.directory, env={"VIREO_TOKEN": cluster.manifest["token"]}, user=USER_ID, group=USER_ID, extra_groups=[], timeout=60)
            file.write(b"second half")
        return b"first half, " in cluster.list_payloads(), f"the stage got {cluster.list_payloads()}; exit status {result.returncode}"


run_case(check_case)
