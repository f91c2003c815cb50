"""The blocking client."""

import os
import ssl
import time
from collections.abc import Iterable, Iterator
from contextlib import closing
from typing import Self, Unpack

import urllib3
from urllib3.exceptions import ClosedPoolError, ConnectTimeoutError, HTTPError

from vireo._answer import Answer, RequestError
from vireo._bulk import BulkCall, BulkRequest
from vireo._call import Call, Gateways, GetOptions, Operation, SubmitOptions, Value_co, create_read
from vireo._config import Config
from vireo._connection import TimedConnection, TimedTLSConnection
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
from vireo._upload import send_upload

MAX_IDLE_CONNECTIONS = 64


class Client:
    """A blocking client that any number of threads may share, and that survives a fork."""

    def __init__(self, config: Config) -> None:
        self._gateways = Gateways(config)
        self._ssl_context = config.create_ssl_context()
        self._is_closed = False
        self._pools_by_process_id: dict[int, list[urllib3.HTTPConnectionPool]] = {}

    def submit(self, stream: str, payload: Payload, **options: Unpack[SubmitOptions]) -> Answer:
        """Submit a request and return its answer, or raise RequestError."""
        return self._run_call(Call(self._gateways, stream, payload, options))

    def submit_many(
        self, stream: str, requests: Iterable[BulkRequest]
    ) -> list[Answer | RequestError]:
        """Submit up to 1,000 requests, and return the accept, refusal or error of each in order."""
        call = BulkCall(self._gateways, stream, requests)
        return [] if call.is_empty() else self._run_call(call)

    def get(self, stream: str, key: str, **options: Unpack[GetOptions]) -> Answer:
        """Read an earlier request. An absent key raises RequestError with code "not_found"."""
        return self._run_call(create_read(self._gateways, stream, key, options))

    def cancel(self, stream: str, key: str, *, generation: int = 1) -> Answer:
        """Cancel a request, and return its outcome.

        That is "failed" with the code "cancelled", unless the request had an outcome already or
        a running batch gave it one. After "accepted" or "unknown", call again.
        """
        call = create_read(self._gateways, stream, key, {"generation": generation}, is_cancel=True)
        return self._run_call(call)

    def outcomes(self, stream: str, **options: Unpack[FeedOptions]) -> Iterator[Outcome]:
        """Yield each outcome of a stream that has outcome_feed, or raise FeedError."""
        reader = FeedReader(self._gateways, stream, options)
        while not reader.has_ended:
            page_read = reader.create_page_read()
            records, cursor = self._run_call(page_read)
            for record in records:
                result_read = reader.create_result_read(record)
                result = self._run_call(result_read) if result_read else None
                yield reader.take_record(record, page_read, result)
            reader.finish_page(records, page_read, cursor)

    def list_failures(self, stream: str, **options: Unpack[FailureFilter]) -> Iterator[Failure]:
        """Yield the failures of a stream with keep_failed that have not been retried."""
        token: str | None = ""
        while token is not None:
            page = self._run_call(create_list_call(self._gateways, stream, options, token))
            yield from page.failures
            token = page.next_page_token

    def retry_failures(self, stream: str, **options: Unpack[RetryOptions]) -> RetryReport:
        """Start the next generation of each failure that matches, and return all results.

        It waits while admission refuses. A call that is repeated retries nothing twice.
        """
        report, call_id = RetryReport(), draw_call_id()
        token: str | None = ""
        while token is not None:
            call = create_retry_call(self._gateways, stream, options, call_id, token)
            token = report.add_page(self._run_call(call))
        return report

    def hold_stage(self, stage: str) -> None:
        """Make requests wait before a stage. It needs an admin token."""
        seen = self._run_call(create_hold_read(self._gateways, stage))
        self._run_call(create_hold_call(self._gateways, stage, seen, is_held=True))

    def release_stage(self, stage: str) -> None:
        """End a hold. It needs an admin token."""
        seen = self._run_call(create_hold_read(self._gateways, stage))
        self._run_call(create_hold_call(self._gateways, stage, seen, is_held=False))

    def close(self) -> None:
        """Close the connections."""
        self._is_closed = True
        for pool in self._pools_by_process_id.get(os.getpid(), []):
            pool.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _get_pools(self) -> list[urllib3.HTTPConnectionPool]:
        """Return this process's pools. A socket shared with a parent would mix their answers."""
        if self._is_closed:
            raise RuntimeError("the client is closed")
        if pools := self._pools_by_process_id.get(os.getpid()):
            return pools
        urls = self._gateways.config.urls
        manager = urllib3.PoolManager(
            len(urls), maxsize=MAX_IDLE_CONNECTIONS, ssl_context=self._ssl_context
        )
        pools = [manager.connection_from_url(url) for url in urls]
        for pool in pools:
            pool.ConnectionCls = TimedTLSConnection if pool.scheme == "https" else TimedConnection
        # An ancestor's pools stay referenced, since closing one takes a lock that it may have held.
        return self._pools_by_process_id.setdefault(os.getpid(), pools)

    def _run_call(self, call: Operation[Value_co]) -> Value_co:
        with closing(call):
            while isinstance(step := self._send_attempt(call), float | int):
                time.sleep(step)
        return step

    def _send_attempt(self, call: Operation[Value_co]) -> Value_co | float:
        attempt, pools = call.create_attempt(), self._get_pools()
        if isinstance(attempt.body, LargePayload):
            url = self._gateways.config.urls[attempt.gateway_index]
            return send_upload(call, attempt, attempt.body, url, self._ssl_context)
        try:
            response = pools[attempt.gateway_index].urlopen(
                attempt.method,
                attempt.target,
                body=attempt.body,
                # http.client writes headers as Latin-1, and the gateway reads UTF-8.
                headers={
                    name: text.encode().decode("latin-1") for name, text in attempt.headers.items()
                },
                timeout=attempt.timeout_s,
                retries=False,
                redirect=False,
            )
        except ClosedPoolError:
            raise RuntimeError("the client is closed") from None
        except HTTPError as error:
            is_unverified = any(
                isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args
            )
            # ConnectTimeoutError is the base class of every failure to connect.
            was_sent = not (isinstance(error, ConnectTimeoutError) or is_unverified)
            return call.handle_transport_error(error, was_sent=was_sent)
        is_proxy_page = attempt.is_proxy_page(response.status, response.headers.get("Content-Type"))
        return call.handle_response(response.status, b"" if is_proxy_page else response.data)
