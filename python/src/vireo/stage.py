"""Serve a Python function as a stage, for `vireo worker --handler-url`.

from vireo import stage

def reverse_inputs(items: list[stage.Item]) -> list[bytes]:
    return [item.input[::-1] for item in items]

stage.serve(reverse_inputs)
"""

import asyncio
import inspect
import logging
import os
import traceback
from collections.abc import Awaitable, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeAlias

import msgspec
from aiohttp import web

from vireo._config import is_loopback
from vireo._handler_token import load_token, require_token

__all__ = ["Handler", "Item", "Result", "StageError", "create_app", "per_item", "serve"]

# A batch holds at most 16 MiB, which base64 and the other keys make larger.
MAX_REQUEST_BYTES = 64 << 20
MAX_THREADS = 256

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
    deadline_ms: float = 0
    """What was left of this stage's budget at the call. An overdue item must still be handled."""
    attempt: int = 1
    traceparent: str = ""
    tracestate: str = ""


class Result(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a stage returns for one item. Plain bytes stand for `Result(output)`."""

    output: bytes
    effect: bytes = b""
    """A transactional stage's side effect as data; it appears once in the effect feed."""
    final: bool = False
    """Make output the request's result, and skip the later stages."""
    skip_to: str = ""
    """A later stage or group; the request passes over the stages before it."""


class StageError(Exception):
    """Fails one item. Return it from a batch handler, or raise it under `per_item`.

    The message reaches the client. `retryable` asks for another attempt; `in_doubt` says
    that this one may have had its effect.
    """

    def __init__(self, message: str, *, retryable: bool = False, in_doubt: bool = False) -> None:
        super().__init__(message)
        self.retryable = retryable
        self.in_doubt = in_doubt


ItemResult: TypeAlias = Result | bytes | StageError
Handler: TypeAlias = Callable[[list[Item]], Sequence[ItemResult] | Awaitable[Sequence[ItemResult]]]


class _Batch(msgspec.Struct):
    items: list[Item]
    timeout_ms: float = 0


_CODECS: dict[str, tuple[Callable[[bytes], _Batch], Callable[[object], bytes]]] = {
    "application/msgpack": (msgspec.msgpack.Decoder(_Batch).decode, msgspec.msgpack.encode),
    "application/json": (msgspec.json.Decoder(_Batch).decode, msgspec.json.encode),
}
_ACCEPT_POST = {"Accept-Post": ", ".join(_CODECS)}


def per_item(handle_item: Callable[[Item], ItemResult | Awaitable[ItemResult]]) -> Handler:
    """Make a Handler of a function of one item. An exception affects only its own item.

    A batch's items are handled in turn, or concurrently if handle_item is a coroutine function.
    """

    async def await_item(result: Awaitable[ItemResult]) -> ItemResult:
        try:
            return await result
        except Exception as error:
            return _convert_exception(error)

    async def gather_items(results: list[ItemResult | Awaitable[ItemResult]]) -> list[ItemResult]:
        tasks = [
            asyncio.ensure_future(await_item(result)) if inspect.isawaitable(result) else result
            for result in results
        ]
        return [await task if inspect.isawaitable(task) else task for task in tasks]

    def call_item(item: Item) -> ItemResult | Awaitable[ItemResult]:
        try:
            return handle_item(item)
        except Exception as error:
            return _convert_exception(error)

    return lambda items: gather_items([call_item(item) for item in items])


def _convert_exception(error: Exception) -> StageError:
    if isinstance(error, StageError):
        return error
    # An exception's message may quote any payload of the batch, so only its type is reported.
    stack = "".join(traceback.format_tb(error.__traceback__))
    _logger.error("the handler raised %s\n%s", type(error).__name__, stack)
    return StageError(f"handler raised {type(error).__name__}", in_doubt=True)


def _encode_result(result: object) -> object:
    match result:
        case Result(output=bytes(), effect=bytes()):
            return result
        case bytes():
            return Result(result)
        case StageError(retryable=retryable, in_doubt=in_doubt):
            # A lone surrogate, as in an undecodable file name, would fail the whole response.
            message = str(result).encode(errors="replace").decode()
            return {"error": {"message": message, "retryable": retryable, "in_doubt": in_doubt}}
        case _:
            # A str would be read as base64, and could silently become other bytes.
            message = (
                f"handler returned {type(result).__name__}, expected bytes or a Result of bytes"
            )
            return _encode_result(StageError(message, in_doubt=True))


def _exit_on_timeout() -> None:
    # A thread cannot be cancelled, and would hold the model while later batches arrive.
    _logger.critical("a batch exceeded the stage timeout; exiting")
    os._exit(1)


def create_app(
    handler: Handler | Mapping[str, Handler], *, token: str | None = None
) -> web.Application:
    """Return an application that answers batches and readiness checks.

    One handler answers on every path. A mapping serves several stages, such as a fused group,
    each on the path /NAME.

    A plain function runs in a thread, so readiness checks are answered meanwhile. The process
    exits when a batch exceeds the stage's timeout. Every call must present token, which
    defaults as `serve` describes.
    """
    # Threads are created on demand: one for whole batches, or one per unit of --concurrency.
    threads = ThreadPoolExecutor(MAX_THREADS, "vireo-stage")

    def find_handler(request: web.Request) -> Handler:
        if not isinstance(handler, Mapping):
            return handler
        if (found := handler.get(request.match_info["path"])) is None:
            # A worker takes 404 for a service that is ready, and would send it batches.
            raise web.HTTPServiceUnavailable(text=f"expected a path among {sorted(handler)}\n")
        return found

    def call_in_thread(
        handle_batch: Handler, items: list[Item]
    ) -> Sequence[ItemResult] | Awaitable[Sequence[ItemResult]]:
        try:
            return handle_batch(items)
        except StopIteration as error:  # a future cannot hold it, and in Python 3.11 never ends
            return [_convert_exception(error)] * len(items)

    async def call_handler(handle_batch: Handler, items: list[Item]) -> Sequence[ItemResult]:
        try:
            loop = asyncio.get_running_loop()
            results = await loop.run_in_executor(threads, call_in_thread, handle_batch, items)
            return list(await results if inspect.isawaitable(results) else results)
        except Exception as error:
            return [_convert_exception(error)] * len(items)

    async def serve_batch(request: web.Request) -> web.Response:
        # A web page cannot send these content types to another origin.
        if request.content_type not in _CODECS:
            raise web.HTTPUnsupportedMediaType(headers=_ACCEPT_POST)
        decode_batch, encode_response = _CODECS[request.content_type]
        try:
            batch = decode_batch(await request.read())
        except msgspec.DecodeError as error:
            raise web.HTTPBadRequest(text=str(error)) from None
        timeout_s = batch.timeout_ms / 1000 or float("inf")
        watchdog = asyncio.get_running_loop().call_later(timeout_s, _exit_on_timeout)
        try:
            results = await call_handler(find_handler(request), batch.items)
        finally:
            watchdog.cancel()
        body = encode_response({"results": [_encode_result(result) for result in results]})
        return web.Response(body=body, content_type=request.content_type)

    async def serve_readiness(request: web.Request) -> web.Response:
        find_handler(request)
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
