"""Times both clients against a running cluster: measure_clients.py DATA_DIRECTORY STREAM."""

import asyncio
import os
import statistics
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager

import vireo

DURATION_S = 2
CONCURRENCY = 64


@contextmanager
def report_answers(name: str, payload: bytes) -> Iterator[list[vireo.Answer]]:
    answers: list[vireo.Answer] = []
    start_s, start_cpu_s = time.monotonic(), time.process_time()
    yield answers
    elapsed_s, cpu_s = time.monotonic() - start_s, time.process_time() - start_cpu_s
    latencies_s = [answer.elapsed_s for answer in answers if answer.status == "succeeded"]
    print(
        f"{name:9} {len(payload):7} B  {len(latencies_s) / elapsed_s:6.0f} requests/s"
        f"  median {statistics.median(latencies_s) * 1e3:6.1f} ms"
        f"  {cpu_s / len(answers) * 1e6:5.0f} us of CPU each"
        f"  {len(answers) - len(latencies_s)} not succeeded"
    )


def measure_blocking(config: vireo.Config, stream: str, payload: bytes) -> None:
    with vireo.Client(config) as client, report_answers("blocking", payload) as answers:
        end_s = time.monotonic() + DURATION_S
        while time.monotonic() < end_s:
            answers.append(client.submit(stream, payload))


async def measure_asyncio(config: vireo.Config, stream: str, payload: bytes) -> None:
    async def submit_until(end_s: float) -> None:
        while time.monotonic() < end_s:
            answers.append(await client.submit(stream, payload))

    async with vireo.AsyncClient(config) as client:
        with report_answers("asyncio", payload) as answers:
            end_s = time.monotonic() + DURATION_S
            await asyncio.gather(*(submit_until(end_s) for _ in range(CONCURRENCY)))


if __name__ == "__main__":
    config, stream = vireo.Config.load(sys.argv[1]), sys.argv[2]
    for size_bytes in (256, 4 << 10, 256 << 10):
        measure_blocking(config, stream, os.urandom(size_bytes))
        asyncio.run(measure_asyncio(config, stream, os.urandom(size_bytes)))
