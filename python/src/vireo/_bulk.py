"""A bulk submission, without I/O. Each of its requests follows the protocol of a single Call."""

import math
import time
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from http import HTTPStatus
from typing import Required, TypedDict

import msgspec

from vireo._answer import Answer, Error, RequestError
from vireo._call import Attempt, Call, Gateways, SubmitOptions, convert_start_time, escape_key
from vireo._payload import MAX_INLINE_BYTES

MAX_REQUEST_COUNT = 1000
# Half of a gateway's limit, which a link of 4 Mbit/s still sends within its read timeout.
MAX_BODY_BYTES = 4 << 20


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
    error: Error | None = None


_response_decoder = msgspec.json.Decoder(_Response)
_head_decoder = msgspec.json.Decoder(_AnswerHead)


class BulkCall:
    """An Operation. Each attempt carries the unanswered requests that state the same times."""

    def __init__(self, gateways: Gateways, stream: str, requests: Iterable[BulkRequest]) -> None:
        listed, now = list(requests), convert_start_time(time.monotonic())
        if len(listed) > MAX_REQUEST_COUNT:
            message = f"the call has {len(listed)} requests; expected at most {MAX_REQUEST_COUNT}"
            raise RequestError("payload_too_large", message)
        self._answers: dict[int, Answer | RequestError] = {}
        # The call and the JSON of each unanswered request, by its index.
        self._pending: dict[int, tuple[Call, bytes]] = {}
        self._sent_indexes: list[int] = []
        # All requests share the gateway, so that only one body waits for one that is silent.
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
            self._pending[index] = call, msgspec.json.encode(fields)

    def is_empty(self) -> bool:
        """Report whether there is no request to send."""
        return not self._pending

    def close(self) -> None:
        """Do nothing, since the payloads are copied."""

    def create_attempt(self) -> Attempt:
        """Return the attempt of the first unanswered request, with the body of all that fit."""
        first, _ = next(iter(self._pending.values()))
        parts: list[bytes] = []
        self._sent_indexes, size_bytes = [], 0
        postponed_keys: set[str] = set()  # a gateway keeps a key's order only within one body
        for index, (call, encoded) in self._pending.items():
            is_alike = call.get_attempt_class() == first.get_attempt_class()
            has_room = not parts or size_bytes + len(encoded) <= MAX_BODY_BYTES
            if not is_alike or not has_room or call.key in postponed_keys:
                postponed_keys.add(call.key)
            else:
                call.gateway_index = self._gateway_index
                self._sent_indexes.append(index)
                parts.append(encoded)
                size_bytes += len(encoded)
        attempt = first.create_attempt()
        del attempt.headers["Idempotency-Key"]
        attempt.headers["Content-Type"] = "application/json"
        body = b'{"requests":[%s]}' % b",".join(parts)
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
            return self._advance(lambda call, _: call.handle_response(status_code, body))
        if [head.key for head in heads] != [self._pending[i][0].key for i in self._sent_indexes]:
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
        for position, index in enumerate(self._sent_indexes):
            step: Answer | RequestError | float
            try:
                step = handle(self._pending[index][0], position)
            except RequestError as error:
                step = error
            if isinstance(step, Answer | RequestError):
                self._answers[index] = step
                del self._pending[index]
            else:
                delay_s = delay_s or step
                self._gateway_index = self._pending[index][0].gateway_index
        return delay_s if self._pending else [self._answers[i] for i in sorted(self._answers)]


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
