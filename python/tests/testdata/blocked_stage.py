"""Sends one batch to the handler that the argument names, which never returns."""

import asyncio
import re
import sys
import threading

from aiohttp.test_utils import TestClient, TestServer

from vireo import stage


def hold_interpreter_lock(_: list[stage.Item]) -> list[bytes]:
    return [re.sub(rb"(a+)+b", b"", b"a" * 100)]


async def block_event_loop(_: list[stage.Item]) -> list[bytes]:
    threading.Event().wait()
    return []


async def post_batch(handler: stage.Handler) -> None:
    server = TestServer(stage.create_app(handler, token="t"))
    async with TestClient(server, headers={"Vireo-Handler-Token": "t"}) as client:
        await client.post("/", json={"items": [{"payload": ""}], "timeout_ms": 3000})


asyncio.run(post_batch(globals()[sys.argv[1]]))
