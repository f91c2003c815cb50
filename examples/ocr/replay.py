"""Submits the files of a trace at their times, and prints each stream's share on time.

python3 replay.py DATA_DIRECTORY TRACE exits with status 1 if a stream has less than 99%.
"""

import asyncio
import csv
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

import vireo

REQUIRED_ON_TIME = 0.99


async def submit_row(client: vireo.AsyncClient, row: dict[str, str], start_time: float) -> str:
    """Return "on time", "late", or the status of an answer that is not a success."""
    await asyncio.sleep(start_time + float(row["time_s"]) - time.monotonic())
    document = await asyncio.to_thread(Path(row["path"]).read_bytes)
    answer = await client.submit(row["stream"], document, type=row["type"])
    if answer.status != "succeeded":
        return answer.status
    return "late" if answer.late else "on time"


async def replay_rows(config: vireo.Config, rows: list[dict[str, str]]) -> list[str]:
    async with vireo.AsyncClient(config) as client:
        start_time = time.monotonic()
        return await asyncio.gather(*(submit_row(client, row, start_time) for row in rows))


def replay_trace(data_directory: str, trace_path: str) -> bool:
    """Return whether every stream had REQUIRED_ON_TIME."""
    with open(trace_path, newline="", encoding="utf-8-sig") as file:
        rows = list(csv.DictReader(file))
    verdicts = asyncio.run(replay_rows(vireo.Config.load(data_directory), rows))
    counts_by_stream: dict[str, Counter[str]] = defaultdict(Counter)
    for row, verdict in zip(rows, verdicts, strict=True):
        counts_by_stream[row["stream"]][verdict] += 1
    shares = []
    for stream, counts in sorted(counts_by_stream.items()):
        shares.append(counts["on time"] / counts.total())
        print(f"{stream:>12} {shares[-1]:8.2%} on time  {dict(counts)}")
    return min(shares) >= REQUIRED_ON_TIME


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    sys.exit(0 if replay_trace(sys.argv[1], sys.argv[2]) else 1)
