"""Serve a Python function as a stage, for `vireo worker --handler-url`.

from vireo import stage

def reverse_inputs(items: list[stage.Item]) -> list[bytes]:
    return [item.input[::-1] for item in items]

stage.serve(reverse_inputs)
"""

import asyncio
import faulthandler
import functools
import inspect
import logging
import math
import os
import time
import traceback
from collections.abc import Awaitable, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeAlias

import msgspec
from aiohttp import web

from vireo._config import is_loopback
from vireo._handler_token import load_token, require_token
from vireo._parts import Part, PartInfo, PartResult, copy_parts

__all__ = [
    "Handler",
    "Item",
    "Part",
    "PartInfo",
    "PartResult",
    "Result",
    "StageError",
    "create_app",
    "per_item",
    "serve",
]

# A batch may hold a payload and an input of 1 GiB each, which base64 makes larger.
MAX_REQUEST_BYTES = 3 << 30
MAX_THREADS = 256
# After a timeout, the response has this long to reach the worker before the process exits.
EXIT_DELAY_S = 0.5
# A process whose handler keeps the event loop from running exits this long after the timeout.
WATCHDOG_DELAY_S = 2.0
# The worker keeps no more than this many bytes of an error's message.
MAX_MESSAGE_LENGTH = 1024
# A low estimate of the rate at which a response is encoded, sent and decoded.
RESPONSE_BYTES_PER_S = 50e6
_STDERR_DESCRIPTOR = 2
_WORKER_ID_HEADER = "Vireo-Worker-Id"
# A worker whose ID has been evicted counts as new once more.
_MAX_WORKER_IDS = 1024

_logger = logging.getLogger(__name__)


class Item(msgspec.Struct, frozen=True, kw_only=True):
    """One request at this stage."""

    payload: bytes
    """The request's original payload."""
    input: bytes = b""
    """The previous stage's output; empty at the first stage."""
    request_id: str = ""
    idempotency_key: str = ""
    """The same for every attempt at this stage. An idempotent stage writes under it."""
    stream: str = ""
    key: str = ""
    size_bytes: int = 0
    type: str = ""
    options: dict[str, str] = {}
    """The request's, over those that its stream had when it was accepted."""
    deadline_ms: float = 0
    """What was left of this stage's budget at the call. An overdue item must still be handled."""
    expires_in_ms: float | None = None
    """With fail_late, the time from the call after which the item should not start."""
    attempt: int = 1
    traceparent: str = ""
    tracestate: str = ""
    part: PartInfo | None = None
    """Set between a split and its join; payload, size_bytes and type then are the part's."""
    parts: Sequence[PartResult] = ()
    """At the join of a request that was split; input then is the splitting stage's output."""


class Result(msgspec.Struct, frozen=True):
    """What a stage returns for one item. Plain bytes stand for `Result(output)`."""

    output: bytes = b""
    effect: bytes = b""
    """A transactional stage's side effect as data; it appears once in the effect feed."""
    final: bool = False
    """Make output the request's result, and skip the later stages."""
    skip_to: str = ""
    """A later stage; the request passes over the stages before it."""
    parts: Sequence[Part] = ()
    """Split the request into these, unless there are none. The join gets output as its input."""


class _EncodedResult(msgspec.Struct, frozen=True, omit_defaults=True):
    """A Result in a response: it always has output, and never the fields of a subclass."""

    output: bytes
    effect: bytes = b""
    final: bool = False
    skip_to: str = ""
    parts: list[Part] = []


class StageError(Exception):
    """Fails one item. Return it from a batch handler, or raise it under `per_item`.

    Raised for a batch of several items, it names none of them. They are all in doubt, or deferred
    with `retry_after_s`, and none gets the message.

    The message reaches the client. `retryable` asks for another attempt; `in_doubt` says
    that this one may have had its effect. `retry_after_s` asks for another attempt after a
    fault of the handler's own service, such as a rate limit: the replica gets no item of this
    stream for that long, and the attempt counts only once the request's deadline has passed.
    """

    def __init__(
        self,
        message: str,
        *,
        retryable: bool = False,
        in_doubt: bool = False,
        retry_after_s: float | None = None,
    ) -> None:
        super().__init__(message)
        self.retryable = bool(retryable)
        self.in_doubt = bool(in_doubt)
        self.retry_after_s = None if retry_after_s is None else float(retry_after_s)


_NOT_STARTED = StageError("the item was not started")
_TIMED_OUT = StageError("the item was still running at the stage's timeout", in_doubt=True)

ItemResult: TypeAlias = Result | bytes | StageError
_HandlerResult: TypeAlias = Sequence[ItemResult] | Awaitable[Sequence[ItemResult]]
Handler: TypeAlias = Callable[[list[Item]], _HandlerResult]


class _Batch(msgspec.Struct):
    items: list[Item]
    timeout_ms: float = 0


_CODECS: dict[str, tuple[Callable[[bytes], _Batch], Callable[..., bytes]]] = {
    "application/msgpack": (msgspec.msgpack.Decoder(_Batch).decode, msgspec.msgpack.encode),
    "application/json": (msgspec.json.Decoder(_Batch).decode, msgspec.json.encode),
}
_ACCEPT_POST = {"Accept-Post": ", ".join(_CODECS)}


class _ItemHandler:
    """A Handler whose results so far are known at any time."""

    def __init__(self, handle_item: Callable[[Item], ItemResult | Awaitable[ItemResult]]) -> None:
        self._handle_item = handle_item

    def __call__(self, items: list[Item]) -> Awaitable[list[ItemResult]]:
        return self.handle_items(items, [_NOT_STARTED] * len(items), lambda: True)

    def handle_items(
        self, items: list[Item], results: list[ItemResult], may_start: Callable[[], bool]
    ) -> Awaitable[list[ItemResult]]:
        """Keep results current. Each item but the first starts only if may_start returns true."""
        pending: dict[int, Awaitable[ItemResult]] = {}
        started_at = time.monotonic()
        for index, item in enumerate(items):
            elapsed_ms = (time.monotonic() - started_at) * 1000
            if item.expires_in_ms is not None and elapsed_ms >= item.expires_in_ms:
                results[index] = _NOT_STARTED
                continue
            # In this order, an item that another thread reads as not started at the timeout
            # never starts.
            results[index] = _TIMED_OUT
            if index > 0 and not may_start():
                results[index] = _NOT_STARTED
                break
            result = self._call_item(item)
            if inspect.isawaitable(result):
                pending[index] = result
                continue
            results[index] = result
            if isinstance(result, StageError) and result.retry_after_s is not None:
                break
        return _await_items(pending, results)

    def _call_item(self, item: Item) -> ItemResult | Awaitable[ItemResult]:
        try:
            return self._handle_item(item)
        except (Exception, asyncio.CancelledError) as error:
            return _convert_exception(error)


async def _await_items(
    pending: dict[int, Awaitable[ItemResult]], results: list[ItemResult]
) -> list[ItemResult]:
    async def await_item(index: int) -> None:
        try:
            results[index] = await pending[index]
        except (Exception, asyncio.CancelledError) as error:
            results[index] = _convert_exception(error)

    # Each item has a task of its own, whose cancellation must not end the wait for the others.
    await asyncio.gather(*map(await_item, pending), return_exceptions=True)
    return results


def per_item(handle_item: Callable[[Item], ItemResult | Awaitable[ItemResult]]) -> Handler:
    """Make a Handler of a function of one item. An exception or timeout affects only its own item.

    A batch's items are handled in turn, or concurrently if handle_item is a coroutine function.
    Those that have not started after half of the stage's timeout go back to the queue.
    """
    return _ItemHandler(handle_item)


def _convert_exception(error: BaseException, item_count: int = 1) -> StageError:
    """Return the result of each of the item_count items for which a handler raised error."""
    if isinstance(error, StageError) and item_count == 1:
        return error
    # An exception's message may quote any payload of the batch, so only its type is reported.
    message = f"handler raised {type(error).__name__}"
    if isinstance(error, StageError) and error.retry_after_s is not None:
        return StageError(message, in_doubt=error.in_doubt, retry_after_s=error.retry_after_s)
    _logger.error("the %s\n%s", message, "".join(traceback.format_tb(error.__traceback__)))
    return StageError(message, in_doubt=True)


def _encode_result(result: object) -> object:
    match result:
        case Result(bytes(output), bytes(effect), final, skip_to, parts):
            is_name = skip_to is None or (isinstance(skip_to, str) and skip_to.isprintable())
            copied_parts = copy_parts(parts)
            if is_name and isinstance(final, bool | None) and copied_parts is not None:
                return _EncodedResult(output, effect, final, skip_to, copied_parts)
            message = (
                "handler returned an invalid Result: final must be a bool, skip_to a name, and"
                " parts a list of Part with a payload of bytes"
            )
            return _encode_result(StageError(message, in_doubt=True))
        case bytes():
            return _EncodedResult(result)
        case StageError(retryable=retryable, in_doubt=in_doubt):
            # A lone surrogate, as in an undecodable file name, would fail the whole response.
            message = str(result)[:MAX_MESSAGE_LENGTH].encode(errors="replace").decode()
            error = {"message": message, "retryable": retryable, "in_doubt": in_doubt}
            if result is _NOT_STARTED:
                error["not_started"] = True
            if result.retry_after_s is not None:
                error["retry_after_ms"] = result.retry_after_s * 1000
            return {"error": error}
        case _:
            # A str would be read as base64, and could silently become other bytes.
            message = (
                f"handler returned {type(result).__name__}, expected bytes or a Result of bytes"
            )
            return _encode_result(StageError(message, in_doubt=True))


def _convert_subclass(value: bytes | str) -> memoryview | str:
    """Return the content of an instance of a subclass, which msgspec does not encode."""
    return memoryview(value) if isinstance(value, bytes) else str.__str__(value)


def _count_output_bytes(result: object) -> int:
    output = result.output if isinstance(result, Result) else result
    parts = copy_parts(result.parts) if isinstance(result, Result) else None
    part_bytes = sum(len(part.payload) for part in parts or ())
    return part_bytes + (len(output) if isinstance(output, bytes) else 0)


def _exit_on_timeout() -> None:
    # A thread cannot be cancelled, and would hold the model while later batches arrive.
    _logger.critical("a batch exceeded the stage timeout; exiting")
    os._exit(1)


class _Caller(msgspec.Struct, frozen=True, eq=False):
    """The worker that waits for one batch."""

    worker_id: str | None
    connection: asyncio.BaseTransport | None
    timeout_at: float
    """The batch's timeout on the clock of time.monotonic, or infinity."""

    def is_connected(self) -> bool:
        return self.connection is not None and not self.connection.is_closing()


class _BatchRunner:
    """Runs the batches of one process, which exits soon after the first timeout."""

    def __init__(self) -> None:
        # Threads are created on demand: one for whole batches, or one per unit of --concurrency.
        self._threads = ThreadPoolExecutor(MAX_THREADS, "vireo-stage")
        self._running: dict[_Caller, asyncio.Task[Sequence[ItemResult]]] = {}
        # By worker ID, the batches that were running at its first call or readiness check.
        self._earlier_batches: dict[str | None, set[_Caller]] = {}
        self._is_exiting = False

    def find_refusal(self, worker_id: str | None) -> str | None:
        """Return the reason for which no batch of worker_id may start, if there is one."""
        earlier_batches = self._earlier_batches.setdefault(worker_id, set(self._running))
        if len(self._earlier_batches) > _MAX_WORKER_IDS:
            del self._earlier_batches[next(iter(self._earlier_batches))]
        if self._is_exiting:
            return "exiting after a timeout"
        if not all(caller.is_connected() for caller in self._running):
            # A restarted worker does not know of that batch, and handlers need not be reentrant.
            return "still running the batch of a worker that has disconnected"
        if worker_id and not earlier_batches.isdisjoint(self._running):
            # A worker whose machine has vanished leaves its connection open.
            return "still running the batch of an earlier worker"
        return None

    async def run_batch(
        self, handler: Handler, items: list[Item], caller: _Caller
    ) -> Sequence[ItemResult]:
        """Return by caller.timeout_at, with the results that exist by then."""
        is_awaited = caller.is_connected() and time.monotonic() < caller.timeout_at
        if self.find_refusal(caller.worker_id) or not is_awaited or not items:
            return [_NOT_STARTED] * len(items)
        self._running[caller] = asyncio.create_task(self._supervise_batch(handler, items, caller))
        # A server may cancel a call whose connection has closed, which stops no thread.
        return await asyncio.shield(self._running[caller])

    async def _supervise_batch(
        self, handler: Handler, items: list[Item], caller: _Caller
    ) -> Sequence[ItemResult]:
        timeout_s = caller.timeout_at - time.monotonic()
        results: list[ItemResult] = [_TIMED_OUT] * len(items)

        def get_remaining_s() -> float:
            """Return the time left for the handler, less that for sending the outputs so far."""
            response_s = sum(map(_count_output_bytes, results)) / RESPONSE_BYTES_PER_S
            return caller.timeout_at - time.monotonic() - min(response_s, timeout_s / 4)

        def may_start() -> bool:
            # The first quarter needs no count, which takes time for each item.
            is_early = caller.timeout_at - time.monotonic() >= timeout_s * 3 / 4
            return caller.is_connected() and (is_early or get_remaining_s() >= timeout_s / 2)

        call: Callable[[], _HandlerResult] = functools.partial(handler, items)
        if isinstance(handler, _ItemHandler):
            results[1:] = [_NOT_STARTED] * (len(items) - 1)
            call = functools.partial(handler.handle_items, items, results, may_start)
        try:
            self._reset_watchdog()
            task = asyncio.ensure_future(self._call_handler(call, len(items)))
            await asyncio.wait([task], timeout=timeout_s * 3 / 4)
            if not task.done():
                await asyncio.wait([task], timeout=get_remaining_s())
            if task.done():
                return task.result()
            self._is_exiting = True
            exit_delay_s = max(caller.timeout_at - time.monotonic(), 0) + EXIT_DELAY_S
            asyncio.get_running_loop().call_later(exit_delay_s, _exit_on_timeout)
            return results.copy()
        finally:
            if not self._is_exiting:
                del self._running[caller]
                self._reset_watchdog()

    def _reset_watchdog(self) -> None:
        """Schedule an exit that needs neither the event loop nor the interpreter lock."""
        timeout_at = min((caller.timeout_at for caller in self._running), default=math.inf)
        if timeout_at == math.inf:
            faulthandler.cancel_dump_traceback_later()
        else:
            delay_s = max(timeout_at - time.monotonic(), 0) + WATCHDOG_DELAY_S
            faulthandler.dump_traceback_later(delay_s, exit=True, file=_STDERR_DESCRIPTOR)

    async def _call_handler(
        self, call: Callable[[], _HandlerResult], item_count: int
    ) -> Sequence[ItemResult]:
        def call_in_thread() -> _HandlerResult:
            try:
                return call()
            except StopIteration as error:  # a future cannot hold it, and in 3.11 never ends
                return [_convert_exception(error)] * item_count

        try:
            loop = asyncio.get_running_loop()
            results = await loop.run_in_executor(self._threads, call_in_thread)
            return list(await results if inspect.isawaitable(results) else results)
        except (Exception, asyncio.CancelledError) as error:
            return [_convert_exception(error, item_count)] * item_count


def create_app(
    handler: Handler | Mapping[str, Handler], *, token: str | None = None
) -> web.Application:
    """Return an application that answers batches and readiness checks.

    One handler answers on every path. A mapping serves the several stages of one worker,
    each on the path /NAME.

    A plain function runs in a thread, so readiness checks are answered meanwhile. The process
    exits when a batch exceeds the stage's timeout. Every call must present token, which
    defaults as `serve` describes.
    """
    runner = _BatchRunner()

    def find_handler(request: web.Request) -> Handler:
        if not isinstance(handler, Mapping):
            return handler
        if (found := handler.get(request.match_info["path"])) is None:
            # A worker takes 404 for a service that is ready, and would send it batches.
            raise web.HTTPServiceUnavailable(text=f"expected a path among {sorted(handler)}\n")
        return found

    async def serve_batch(request: web.Request) -> web.Response:
        arrived_at = time.monotonic()
        # A web page cannot send these content types to another origin.
        if request.content_type not in _CODECS:
            raise web.HTTPUnsupportedMediaType(headers=_ACCEPT_POST)
        decode_batch, encode_response = _CODECS[request.content_type]
        try:
            batch = decode_batch(await request.read())
        except msgspec.DecodeError as error:
            raise web.HTTPBadRequest(text=str(error)) from None
        timeout_ms = float(request.headers.get("Vireo-Timeout-Ms", batch.timeout_ms or math.inf))
        worker_id = request.headers.get(_WORKER_ID_HEADER)
        timeout_at = arrived_at + timeout_ms / 1000
        caller = _Caller(worker_id, request.transport, timeout_at)
        results = await runner.run_batch(find_handler(request), batch.items, caller)
        response = {"results": [_encode_result(result) for result in results]}
        body = encode_response(response, enc_hook=_convert_subclass)
        return web.Response(body=body, content_type=request.content_type)

    async def serve_readiness(request: web.Request) -> web.Response:
        find_handler(request)
        if refusal := runner.find_refusal(request.headers.get(_WORKER_ID_HEADER)):
            raise web.HTTPServiceUnavailable(text=f"{refusal}\n")
        return web.Response(text="ready\n", headers=_ACCEPT_POST)

    check_token = require_token(load_token() if token is None else token)
    app = web.Application(client_max_size=MAX_REQUEST_BYTES, middlewares=[check_token])
    app.add_routes([web.post("/{path:.*}", serve_batch), web.get("/{path:.*}", serve_readiness)])
    return app


def serve(
    handler: Handler | Mapping[str, Handler],
    *,
    port: int | None = None,
    host: str = "127.0.0.1",
    allow_remote: bool = False,
) -> None:
    """Serve handler until SIGTERM, on port, the environment's PORT or 8000.

    A mapping of stage names to handlers serves each on the path /NAME.

    Every call must present the token in the file that VIREO_HANDLER_TOKEN_FILE names, or else in
    ~/.vireo/handler.token, which is created if it is missing. `vireo worker` reads the same files.
    The server has no TLS, so a host that is not loopback needs allow_remote.
    """
    if not (allow_remote or is_loopback(host)):
        raise ValueError(f"host {host!r} is not loopback; set allow_remote to serve it without TLS")
    port = int(os.environ.get("PORT", "8000")) if port is None else port
    web.run_app(create_app(handler), host=host, port=port, access_log=None, print=None)
