"""The asyncio client."""

import asyncio
import os
import time
from collections.abc import AsyncIterator, Iterable
from contextlib import closing
from typing import Any, Self, Unpack

import aiohttp
from yarl import URL

from vireo._answer import Answer, RequestError
from vireo._bulk import BulkCall, BulkRequest
from vireo._call import (
    ELAPSED_HEADER,
    Call,
    Gateways,
    GetOptions,
    Operation,
    SubmitOptions,
    Value_co,
    add_connect_time,
    add_first_connect_time,
    create_read,
)
from vireo._config import Config
from vireo._outcomes import FeedOptions, FeedReader, Outcome
from vireo._payload import LargePayload, Payload
from vireo._recovery import (
    Failure,
    FailureFilter,
    RetryOptions,
    RetryReport,
    create_hold_call,
    create_hold_read,
    create_list_call,
    create_retry_call,
    draw_call_id,
)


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
            connector=_TimedConnector(limit=0, ssl=config.create_ssl_context()),
            cookie_jar=aiohttp.DummyCookieJar(),
            timeout=aiohttp.ClientTimeout(),
        )

    async def submit(
        self, stream: str, payload: Payload, **options: Unpack[SubmitOptions]
    ) -> Answer:
        """Submit a request and return its answer, or raise RequestError."""
        return await self._run_call(Call(self._gateways, stream, payload, options))

    async def submit_many(
        self, stream: str, requests: Iterable[BulkRequest]
    ) -> list[Answer | RequestError]:
        """Submit up to 1,000 requests, and return the accept, refusal or error of each in order."""
        call = BulkCall(self._gateways, stream, requests)
        return [] if call.is_empty() else await self._run_call(call)

    async def get(self, stream: str, key: str, **options: Unpack[GetOptions]) -> Answer:
        """Read an earlier request. An absent key raises RequestError with code "not_found"."""
        return await self._run_call(create_read(self._gateways, stream, key, options))

    async def cancel(self, stream: str, key: str, *, generation: int = 1) -> Answer:
        """Cancel a request, and return its outcome.

        That is "failed" with the code "cancelled", unless the request had an outcome already or
        a running batch gave it one. After "accepted" or "unknown", call again.
        """
        call = create_read(self._gateways, stream, key, {"generation": generation}, is_cancel=True)
        return await self._run_call(call)

    async def outcomes(self, stream: str, **options: Unpack[FeedOptions]) -> AsyncIterator[Outcome]:
        """Yield each outcome of a stream that has outcome_feed, or raise FeedError."""
        reader = FeedReader(self._gateways, stream, options)
        while not reader.has_ended:
            page_read = reader.create_page_read()
            records, cursor = await self._run_call(page_read)
            for record in records:
                result_read = reader.create_result_read(record)
                result = await self._run_call(result_read) if result_read else None
                yield reader.take_record(record, page_read, result)
            reader.finish_page(records, page_read, cursor)

    async def list_failures(
        self, stream: str, **options: Unpack[FailureFilter]
    ) -> AsyncIterator[Failure]:
        """Yield the failures of a stream with keep_failed that have not been retried."""
        token: str | None = ""
        while token is not None:
            page = await self._run_call(create_list_call(self._gateways, stream, options, token))
            for failure in page.failures:
                yield failure
            token = page.next_page_token

    async def retry_failures(self, stream: str, **options: Unpack[RetryOptions]) -> RetryReport:
        """Start the next generation of each failure that matches, and return all results.

        It waits while admission refuses. A call that is repeated retries nothing twice.
        """
        report, call_id = RetryReport(), draw_call_id()
        token: str | None = ""
        while token is not None:
            call = create_retry_call(self._gateways, stream, options, call_id, token)
            token = report.add_page(await self._run_call(call))
        return report

    async def hold_stage(self, stage: str) -> None:
        """Make requests wait before a stage. It needs an admin token."""
        seen = await self._run_call(create_hold_read(self._gateways, stage))
        await self._run_call(create_hold_call(self._gateways, stage, seen, is_held=True))

    async def release_stage(self, stage: str) -> None:
        """End a hold. It needs an admin token."""
        seen = await self._run_call(create_hold_read(self._gateways, stage))
        await self._run_call(create_hold_call(self._gateways, stage, seen, is_held=False))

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

    async def _run_call(self, call: Operation[Value_co]) -> Value_co:
        with closing(call):
            self._check_process()
            while isinstance(step := await self._send_attempt(call), float | int):  # noqa: ASYNC110
                await asyncio.sleep(step)
        return step

    async def _send_attempt(self, call: Operation[Value_co]) -> Value_co | float:
        attempt = call.create_attempt()
        transfer, payload = _Transfer(attempt.timeout_s), attempt.body
        data = transfer.read_parts(payload) if isinstance(payload, LargePayload) else payload
        try:
            async with (
                transfer.timeout,
                self._session.request(
                    attempt.method,
                    URL(self._urls[attempt.gateway_index] + attempt.target, encoded=True),
                    data=data,
                    headers=attempt.headers,
                    allow_redirects=False,
                ) as response,
            ):
                body = await transfer.read_body(response)
        except (aiohttp.ClientError, TimeoutError) as error:
            if isinstance(error.__cause__, RequestError):
                raise error.__cause__ from None
            was_sent = not isinstance(error, aiohttp.ClientConnectorError)
            return call.handle_transport_error(error, was_sent=was_sent)
        finally:
            transfer.has_ended = True
        is_proxy_page = attempt.is_proxy_page(response.status, response.headers.get("Content-Type"))
        return call.handle_response(response.status, b"" if is_proxy_page else body)


class _TimedConnector(aiohttp.TCPConnector):
    """Adds the duration of a connect to a submission."""

    async def connect(
        self, req: aiohttp.ClientRequest, *arguments: Any, **options: Any
    ) -> aiohttp.connector.Connection:
        started_at = time.monotonic()
        connection = await super().connect(req, *arguments, **options)
        connect_s = time.monotonic() - started_at
        req.url = URL(add_connect_time(req.method, str(req.url), connect_s), encoded=True)
        if elapsed_ms := req.headers.get(ELAPSED_HEADER):
            is_tls = req.is_ssl()
            req.headers[ELAPSED_HEADER] = add_first_connect_time(
                elapsed_ms, connect_s, is_tls=is_tls
            )
        return connection


class _Transfer:
    """The bodies of one attempt, whose timeout restarts with each part."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self.timeout = asyncio.timeout(timeout_s)
        self.has_ended = False

    def _restart_timeout(self) -> None:
        if not self.has_ended and not self.timeout.expired():
            self.timeout.reschedule(asyncio.get_running_loop().time() + self._timeout_s)

    async def read_parts(self, payload: LargePayload) -> AsyncIterator[bytes]:
        offset = 0
        while offset < payload.size_bytes:
            part = await asyncio.to_thread(payload.read_part, offset)
            offset += len(part)
            self._restart_timeout()
            yield part

    async def read_body(self, response: aiohttp.ClientResponse) -> bytes:
        parts = []
        async for part in response.content.iter_any():
            parts.append(part)
            if not response.content.is_eof():
                self._restart_timeout()
        return b"".join(parts)
