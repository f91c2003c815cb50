"""The payload is an action, wait or crash, and the directory in which to record it."""

import os
import time
from pathlib import Path

from vireo import stage


def wait_for_file(path: Path) -> None:
    while not path.exists():
        time.sleep(0.01)


def handle_item(item: stage.Item) -> bytes:
    action, directory = item.payload.decode().split(" ", 1)
    Path(directory, action).write_text(str(os.getpid()))
    if action == "crash":
        os._exit(1)
    wait_for_file(Path(directory, "release"))
    return str(os.getpid()).encode()


stage.serve(stage.per_item(handle_item))
