"""Submits a PDF as a scan three times, beside reserved previews, and prints how long it takes.

python3 time_scan.py DATA_DIRECTORY SCAN PREVIEW exits with status 1 if a scan takes over 1.5 times
its slowest page plus the split and the join, or if under 99% of the previews are on time.
"""

import asyncio
import sys
from pathlib import Path

import vireo

SCAN_COUNT, PREVIEW_INTERVAL_S = 3, 0.4
MAX_PAGE_RATIO, REQUIRED_ON_TIME = 1.5, 0.99


async def time_scan(client: vireo.AsyncClient, scan: bytes) -> bool:
    """Return whether the scan has succeeded within its limit."""
    answer = await client.submit("archive", scan, type="scan")
    if answer.status != "succeeded" or answer.parts is None:
        print(f"the scan is {answer.status}: {answer.error}")
        return False
    # The entry of ocr is that of the page that took longest, with its time in the queue.
    split_s, page_s, join_s = (timing.run_ms / 1000 for timing in answer.stages)
    limit_s = MAX_PAGE_RATIO * page_s + split_s + join_s
    print(
        f"{answer.parts.total} pages in {answer.elapsed_s:.2f} s, limit {limit_s:.2f} s:"
        f" split {split_s:.2f} s, slowest page {page_s:.2f} s, join {join_s:.2f} s"
    )
    return answer.elapsed_s <= limit_s


async def time_scans(config: vireo.Config, scan: bytes, preview: bytes) -> bool:
    async with vireo.AsyncClient(config) as client:
        previews, verdicts = [], []
        for _ in range(SCAN_COUNT):
            timing = asyncio.create_task(time_scan(client, scan))
            while not timing.done():
                previews.append(asyncio.create_task(client.submit("previews", preview, type="pdf")))
                await asyncio.sleep(PREVIEW_INTERVAL_S)
            verdicts.append(timing.result())
        answers = await asyncio.gather(*previews)
    on_time_count = sum(answer.status == "succeeded" and not answer.late for answer in answers)
    print(f"{on_time_count} of {len(answers)} previews on time")
    return all(verdicts) and on_time_count >= REQUIRED_ON_TIME * len(answers)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    documents = Path(sys.argv[2]).read_bytes(), Path(sys.argv[3]).read_bytes()
    sys.exit(0 if asyncio.run(time_scans(vireo.Config.load(sys.argv[1]), *documents)) else 1)
