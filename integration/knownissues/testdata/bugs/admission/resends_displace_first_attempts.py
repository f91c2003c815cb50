#!/usr/bin/env python3
"""YD1, YD2: resends from a frozen gateway must not get the first attempts at the others refused (REF5, REF13).

A client sends round robin with a deadline of 2 s, and after its timeout resends to the next gateway. YD1: 50 requests/s exceed a capacity of 20/s.
YD2 (--reserved): 21 reserved requests/s fit, and each resend has 1.2 s left for a batch of 1.3 s. --control freezes no gateway.
"""
from traffic import *

IS_RESERVED = "--reserved" in sys.argv
TIMEOUT_SECONDS, RATE, GATEWAY_COUNT, WORKER_COUNT, ITEM_SECONDS = (0.8, 21, 3, 40, 1.3) if IS_RESERVED else (1.85, 50, 2, 2, 0.1)


async def post_request(gateway_index: int, key: str, query: str) -> dict:
    reader, writer = await asyncio.open_connection("127.0.0.1", ports[gateway_index % GATEWAY_COUNT])
    with contextlib.closing(writer):
        writer.write((f"POST /v1/streams/s/requests?wait=accept{query} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
                      f"Authorization: Bearer {cluster.token}\r\nIdempotency-Key: {key}\r\nContent-Length: 1\r\n\r\nx").encode())
        return json.loads((await reader.read()).partition(b"\r\n\r\n")[2])


async def submit_request(index: int) -> str | None:
    """Return the status of the first attempt, or None if it had no response."""
    await asyncio.sleep(index / RATE)
    key, started_at = uuid.uuid4().hex, time.monotonic()
    with contextlib.suppress(asyncio.TimeoutError, OSError, ValueError):
        return (await asyncio.wait_for(post_request(index, key, ""), TIMEOUT_SECONDS))["status"]
    with contextlib.suppress(asyncio.TimeoutError, OSError, ValueError):
        await asyncio.wait_for(post_request(index + 1, key, f"&elapsed_ms={int(1000 * (time.monotonic() - started_at))}"), 10)
    return None


async def send_load(seconds: int) -> list[str | None]:
    return await asyncio.gather(*map(submit_request, range(RATE * seconds)))


streams = [{"name": "s", "deadline": "2s", **({"reserved_rate": 24} if IS_RESERVED else {})}]
with LoadedChain([{"name": "model", "effect": "none", "max_batch": 1}], streams) as cluster:
    ports = [cluster.port, *(cluster.start_gateway(f"gateway-{index}") for index in range(1, GATEWAY_COUNT))]
    cluster.start_workers("model", WORKER_COUNT, lambda item: ITEM_SECONDS)
    cluster.wait_for_workers(WORKER_COUNT)
    cluster.complete_request("warm-up")
    cluster.run_load("s", 10, 5)
    if IS_RESERVED:
        cluster.run_load("s", RATE, 13)
    if not IS_CONTROL:
        cluster.gateway.send_signal(signal.SIGSTOP)
    statuses = [status for status in asyncio.run(send_load(30))[10 * RATE:] if status]
max_refusal_count = RATE if IS_RESERVED else len(statuses) - 20
print(f"refusals of {len(statuses)} first attempts from 10 s: expected at most {max_refusal_count}, got {statuses.count('refused')}")
sys.exit(statuses.count("refused") > max_refusal_count)
