"""A bulk submission, without I/O. Each of its requests follows the protocol of a single Call."""

import math
import time
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from http import HTTPStatus
from itertools import takewhile
from typing import Required, TypedDict

import msgspec

from vireo._answer import Answer, Error, RequestError
from vireo._call import Attempt, Call, Gateways, SubmitOptions, convert_start_time, escape_key
from vireo._payload import MAX_INLINE_BYTES

MAX_REQUEST_COUNT = 1000
# A body then passes every link and proxy that its requests would pass one by one.
MAX_BODY_BYTES = MAX_INLINE_BYTES


class BulkRequest(TypedDict, total=False):
    """One request of `submit_many`. The fields are the arguments of `submit`."""

    payload: Required[bytes]
    """At most 256 KiB."""
    key: str
    size_bytes: int
    type: str
    part_count: int
    options: Mapping[str, str]
    deadline_ms: float
    started_at: float


# msgspec caches the analysis of a type at its first use, which is not thread-safe.
msgspec.convert({"payload": b""}, BulkRequest)


class _Response(msgspec.Struct):
    answers: list[msgspec.Raw]


class _AnswerHead(msgspec.Struct):
    key: str
    status: str
    stream: str | None = None
    error: Error | None = None


_response_decoder = msgspec.json.Decoder(_Response)
_head_decoder = msgspec.json.Decoder(_AnswerHead)


@dataclass(slots=True, eq=False)
class _PendingRequest:
    index: int
    call: Call
    encoded: bytes
    attempt_count: int = 0


class BulkCall:
    """An Operation. Its requests share a gateway, and a timeout that restarts with each answer."""

    def __init__(self, gateways: Gateways, stream: str, requests: Iterable[BulkRequest]) -> None:
        listed, now = list(requests), convert_start_time(time.monotonic())
        if len(listed) > MAX_REQUEST_COUNT:
            message = f"the call has {len(listed)} requests; expected at most {MAX_REQUEST_COUNT}"
            raise RequestError("payload_too_large", message)
        self._timeout_s = gateways.config.call_timeout_s
        self._ends_at = now + self._timeout_s
        self._answers: dict[int, Answer | RequestError] = {}
        # The unanswered requests of each key, in order. No queue is empty.
        self._queues: dict[str, deque[_PendingRequest]] = {}
        self._sent: list[_PendingRequest] = []
        self._gateway_index = gateways.current_index
        for index, request in enumerate(listed):
            _validate_request(index, request)
            options: SubmitOptions = {"wait": "accept"}
            if "key" in request:
                options["key"] = request["key"]
            if "started_at" in request:
                options["started_at"] = request["started_at"]
            call = Call(gateways, stream, b"", options, now)
            fields = {name: value for name, value in request.items() if name != "started_at"}
            fields |= {"key": escape_key(call.key), "options": dict(request.get("options", {}))}
            pending = _PendingRequest(index, call, msgspec.json.encode(fields))
            self._queues.setdefault(call.key, deque()).append(pending)

    def is_empty(self) -> bool:
        """Report whether there is no request to send."""
        return not self._queues

    def close(self) -> None:
        """Do nothing, since the payloads are copied."""

    def _sort_queues(self) -> list[deque[_PendingRequest]]:
        """New requests come first, and resends take turns, so that no cell delays the others."""
        return sorted(
            self._queues.values(),
            key=lambda queue: queue[0].attempt_count if queue[0].call.is_in_doubt() else -1,
        )

    def create_attempt(self) -> Attempt:
        """Return the attempt of the next request, with the others that state the same times."""
        queues = self._sort_queues()
        first, attempt_class = queues[0][0], queues[0][0].call.get_attempt_class()
        self._sent, free_bytes = [], MAX_BODY_BYTES
        for queue in queues:
            alike = list(takewhile(lambda r: r.call.get_attempt_class() == attempt_class, queue))
            # A gateway submits the same content of a key only once if one body has all of it.
            if self._sent and sum(len(request.encoded) for request in alike) > free_bytes:
                break
            for request in alike:
                free_bytes -= len(request.encoded)
                if request is first or free_bytes >= 0:
                    request.call.gateway_index = self._gateway_index
                    request.call.ends_at = self._ends_at
                    request.attempt_count += 1
                    self._sent.append(request)
        attempt = first.call.create_attempt()
        del attempt.headers["Idempotency-Key"]
        attempt.headers["Content-Type"] = "application/json"
        body = b'{"requests":[%s]}' % b",".join(request.encoded for request in self._sent)
        return replace(attempt, target=attempt.target.replace("/requests?", "/bulk?"), body=body)

    def handle_transport_error(
        self, error: Exception, *, was_sent: bool
    ) -> list[Answer | RequestError] | float:
        """React to an attempt that got no response."""
        return self._advance(lambda call, _: call.handle_transport_error(error, was_sent=was_sent))

    def handle_response(self, status_code: int, body: bytes) -> list[Answer | RequestError] | float:
        """Give each request its answer, or else the response to the whole attempt."""
        try:
            answers = _response_decoder.decode(body).answers
            heads = [_head_decoder.decode(answer) for answer in answers]
        except msgspec.DecodeError:
            return self._advance(
                lambda call, _: call.handle_response(status_code, _add_key(body, call.key))
            )
        if [head.key for head in heads] != [request.call.key for request in self._sent]:
            error = ConnectionError("the answers name other keys")
            return self.handle_transport_error(error, was_sent=True)

        def handle_answer(call: Call, position: int) -> Answer | float:
            if heads[position].status == "error":
                document = msgspec.json.encode({"error": heads[position].error})
                return call.handle_response(HTTPStatus.BAD_REQUEST, document)
            return call.handle_response(status_code, bytes(answers[position]))

        return self._advance(handle_answer)

    def _advance(
        self, handle: Callable[[Call, int], Answer | float]
    ) -> list[Answer | RequestError] | float:
        delay_s = 0.0
        answered: list[tuple[_PendingRequest, Answer | RequestError]] = []
        for position, request in enumerate(self._sent):
            step: Answer | RequestError | float
            try:
                step = handle(request.call, position)
            except RequestError as error:
                step = error
            if isinstance(step, Answer | RequestError):
                self._record_answer(request, step)
                answered.append((request, step))
            else:
                delay_s, self._gateway_index = delay_s or step, request.call.gateway_index
        for request, answer in answered:
            if _is_progress(answer):
                self._ends_at = time.monotonic() + self._timeout_s
            self._derive_answers(request, answer)
        if time.monotonic() >= self._ends_at:
            cause = Error("unavailable", f"no request got an answer for {self._timeout_s:g} s")
            while self._queues:
                request = next(iter(self._queues.values()))[0]
                answer = request.call.give_up(cause)
                self._record_answer(request, answer)
                self._derive_answers(request, answer)
        if not self._queues:
            return [self._answers[index] for index in sorted(self._answers)]
        return delay_s if self._sort_queues()[0][0].call.is_in_doubt() else 0.0

    def _record_answer(self, request: _PendingRequest, answer: Answer | RequestError) -> None:
        self._answers[request.index] = answer
        self._queues[request.call.key].remove(request)
        if not self._queues[request.call.key]:
            del self._queues[request.call.key]

    def _derive_answers(self, request: _PendingRequest, answer: Answer | RequestError) -> None:
        """As a gateway does within a body: an unknown is shared, and an accept by a duplicate."""
        if isinstance(answer, RequestError) or answer.status == "refused":
            return
        for later in list(self._queues.get(request.call.key, ())):
            if answer.status == "unknown" and answer.error:
                self._record_answer(
                    later, replace(later.call.give_up(answer.error), status="unknown")
                )
            elif later.encoded == request.encoded:
                self._record_answer(later, answer)


def _is_progress(answer: Answer | RequestError) -> bool:
    if isinstance(answer, RequestError) or answer.error is None:
        return True
    return answer.status == "refused" and answer.error.code != "unavailable"


def _add_key(body: bytes, key: str) -> bytes:
    """Return the refusal or the unknown of a whole attempt as that of key, and any other body."""
    try:
        head = _head_decoder.decode(body)
    except msgspec.DecodeError:
        return body
    is_shared = not head.key and head.status in ("refused", "unknown")
    return msgspec.json.encode(msgspec.structs.replace(head, key=key)) if is_shared else body


def _validate_request(index: int, request: BulkRequest) -> None:
    if unknown_names := request.keys() - BulkRequest.__annotations__.keys():
        raise TypeError(f"request {index} has the unexpected fields {sorted(unknown_names)}")
    if not isinstance(request.get("payload"), bytes):
        raise TypeError(f"the payload of request {index} is not bytes")
    # A gateway would reject the whole body, and name an index within that.
    try:
        msgspec.convert({**request, "started_at": 0}, BulkRequest)
    except msgspec.ValidationError as error:
        raise TypeError(f"request {index} has a field of the wrong type: {error}") from None
    # JSON would turn it into null, which selects the stream's deadline.
    if not math.isfinite(request.get("deadline_ms", 0)):
        raise ValueError(f"deadline_ms of request {index} is not finite")
    if len(request["payload"]) > MAX_INLINE_BYTES:
        message = f"the payload of request {index} exceeds {MAX_INLINE_BYTES} bytes; use submit"
        raise RequestError("payload_too_large", message)
