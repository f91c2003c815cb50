"""The asyncio client."""

import asyncio
import os
from typing import Self, Unpack

import aiohttp
from yarl import URL

from vireo._answer import Answer
from vireo._call import Call, Gateways, GetOptions, SubmitOptions, add_key
from vireo._config import Config


class AsyncClient:
    """A client for one event loop of one process. Each open call uses one connection.

    Cancelling a call does not withdraw its request, so pass a key if you may cancel.
    """

    def __init__(self, config: Config) -> None:
        self._gateways = Gateways(config)
        self._process_id = os.getpid()
        self._urls = [url.rstrip("/") for url in config.urls]
        # With a connection limit, calls would use up their deadlines in a hidden queue.
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=config.create_ssl_context()),
            cookie_jar=aiohttp.DummyCookieJar(),
        )

    async def submit(self, stream: str, payload: bytes, **options: Unpack[SubmitOptions]) -> Answer:
        """Submit a request and return its answer, or raise RequestError."""
        return await self._run_call(Call(self._gateways, stream, payload, options))

    async def get(self, stream: str, key: str, **options: Unpack[GetOptions]) -> Answer:
        """Read an earlier request. An absent key raises RequestError with code "not_found"."""
        return await self._run_call(Call(self._gateways, stream, None, add_key(options, key)))

    async def cancel(self, stream: str, key: str) -> Answer:
        """Cancel a request, and return its outcome.

        That is "failed" with the code "cancelled", unless the request had an outcome already or
        a running batch gave it one. After "accepted" or "unknown", call again.
        """
        call = Call(self._gateways, stream, None, {"key": key}, is_cancel=True)
        return await self._run_call(call)

    async def close(self) -> None:
        """Close the connections."""
        self._check_process()
        await self._session.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _check_process(self) -> None:
        # The child shares the sockets and the event loop's selector with its parent.
        if os.getpid() != self._process_id:
            raise RuntimeError("this AsyncClient was created before a fork; create a new one")

    async def _run_call(self, call: Call) -> Answer:
        self._check_process()
        while not isinstance(step := await self._send_attempt(call), Answer):  # noqa: ASYNC110
            await asyncio.sleep(step)
        return step

    async def _send_attempt(self, call: Call) -> Answer | float:
        attempt = call.create_attempt()
        try:
            async with self._session.request(
                attempt.method,
                URL(self._urls[attempt.gateway_index] + attempt.target, encoded=True),
                data=attempt.body,
                headers=attempt.headers,
                timeout=aiohttp.ClientTimeout(total=attempt.timeout_s),
                allow_redirects=False,
            ) as response:
                body = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            was_sent = not isinstance(error, aiohttp.ClientConnectorError)
            return call.handle_transport_error(error, was_sent=was_sent)
        return call.handle_response(response.status, body)
