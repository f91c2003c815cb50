"""The resend protocol of one call, without I/O, so that both clients share it."""

import functools
import math
import random
import re
import secrets
import time
from collections.abc import Mapping
from dataclasses import dataclass, replace
from http import HTTPStatus
from typing import Literal, Protocol, TypedDict, TypeVar, cast
from urllib.parse import quote, urlencode

import msgspec

from vireo._answer import Answer, Error, PartCounts, Progress, RequestError, StageTiming, Status
from vireo._config import Config
from vireo._headers import check_lengths, format_options, format_trace_headers
from vireo._payload import LargePayload, Payload, prepare_payload

MIN_BACKOFF_S = 0.02
MAX_BACKOFF_S = 1.0
# The gateway answers "accepted" after this part of an attempt's timeout. An attempt that timed out
# would not learn whether it had created the request, which decides whether its outcome is timed.
WAIT_SHARE = 0.5
# A gateway is silent while it stores an upload. Each upload that times out multiplies the timeout.
UPLOAD_TIMEOUT_FACTOR = 4
# As the elapsed time of a resend, this makes it only look its key up.
MAX_ELAPSED_MS = 365 * 86_400_000
ELAPSED_HEADER = "Vireo-Elapsed-Ms"
# A gateway counts a TLS handshake itself, so ELAPSED_HEADER omits up to this much of a TLS connect.
MAX_HANDSHAKE_S = 0.1
# Names this process's monotonic clock, which a fork shares.
_CLOCK_ID = secrets.token_hex(8)

_CONTROL_OR_SURROGATE = re.compile(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]")

Wait = Literal["accept", "outcome"]


class _WaitOptions(TypedDict, total=False):
    """The keyword arguments of both `get` and `submit`."""

    wait: Wait
    """Whether to return once the request is logged, or with its outcome (the default)."""
    started_at: float
    """`Answer.started_at` of the key's first call here, or unpickled. It marks a resend."""


class GetOptions(_WaitOptions, total=False):
    """The keyword arguments of `get`."""

    generation: int
    """1 for the submitted request (the default), 2 for its first retry, and so on."""


class SubmitOptions(_WaitOptions, total=False):
    """The keyword arguments of `submit`."""

    key: str
    """The idempotency key, unique within the stream. It is generated if absent."""
    size_bytes: int
    """The size of the document that the payload refers to; by default the payload's."""
    type: str
    part_count: int
    """A hint for admission: the number of parts into which a stage will split the request."""
    options: Mapping[str, str]
    """For the stages. They override the stream's, and a resend must have the same ones."""
    deadline_ms: float
    traceparent: str
    tracestate: str


def create_read(
    gateways: "Gateways", stream: str, key: str, options: GetOptions, *, is_cancel: bool = False
) -> "Call":
    """Return the Call that reads or cancels key."""
    others = {name: value for name, value in options.items() if name != "generation"}
    call = Call(gateways, stream, None, cast(SubmitOptions, others | {"key": key}))
    call.is_cancel, call.generation = is_cancel, options.get("generation", 1)
    return call


class _Document(msgspec.Struct):
    """A gateway's response."""

    stream: str | None = None
    key: str | None = None
    status: Status | None = None
    request_id: str | None = None
    error: Error | None = None
    result: bytes | None = None
    late: bool = True
    completed_late: bool = False
    overdue: bool = False
    duplicate: bool = True
    deadline_ms: float = 0
    stages: tuple[StageTiming, ...] = ()
    generation: int = 1
    latest_generation: int = 1
    progress: Progress | None = None
    best_effort: bool = False
    parts: PartCounts | None = None


_decoder = msgspec.json.Decoder(_Document)


@dataclass(frozen=True, slots=True)
class Attempt:
    """One HTTP request. The transport must neither repeat it nor follow a redirect.

    If the transport connects first, it must pass target through add_connect_time,
    and ELAPSED_HEADER through add_first_connect_time.
    """

    gateway_index: int
    method: str
    target: str
    headers: dict[str, str]
    body: bytes | LargePayload | None
    timeout_s: float
    content_type: str | None = None
    """If set, a response with status 200 and another Content-Type is a proxy's."""

    def is_proxy_page(self, status_code: int, content_type: str | None) -> bool:
        """Report whether the transport must pass the response on without its body."""
        return status_code == HTTPStatus.OK and self.content_type not in {None, content_type}


Value_co = TypeVar("Value_co", covariant=True)


class Operation(Protocol[Value_co]):
    """What a client repeats until a handle method returns a value, and not a delay in seconds."""

    def create_attempt(self) -> Attempt: ...
    def handle_transport_error(self, error: Exception, *, was_sent: bool) -> Value_co | float: ...
    def handle_response(self, status_code: int, body: bytes) -> Value_co | float: ...
    def close(self) -> None: ...


def add_connect_time(method: str, target: str, connect_s: float) -> str:
    """Return target, with connect_s added to elapsed_ms if it is a resend.

    A gateway cannot see how long a connect has waited, and that is a part of the deadline.
    """
    if method != "POST":
        return target
    return re.sub(
        r"(?<=[?&]elapsed_ms=)[0-9.]+",
        lambda match: f"{min(float(match[0]) + connect_s * 1000, MAX_ELAPSED_MS):.3f}",
        target,
    )


def add_first_connect_time(elapsed_ms: str, connect_s: float, *, is_tls: bool) -> str:
    """Return the value of the header Vireo-Elapsed-Ms after a connect that took connect_s."""
    added_s = max(connect_s - MAX_HANDSHAKE_S, 0) if is_tls else connect_s
    return f"{min(float(elapsed_ms) + added_s * 1000, MAX_ELAPSED_MS):.3f}"


class _StartTime(float):
    """A `time.monotonic()`, which stops while the machine is suspended, and its Unix time."""

    unix_s: float
    clock_id: str | None = None


@functools.lru_cache  # the requests of a bulk call share an attempt only if their times are equal
def _convert_unix_time(unix_s: float) -> float:
    return time.monotonic() - max(time.time() - unix_s, 0)


def convert_start_time(started_at: float) -> _StartTime:
    if not isinstance(started_at, _StartTime):
        converted = _StartTime(started_at)
        converted.unix_s = time.time() - (time.monotonic() - started_at)
    elif started_at.clock_id == _CLOCK_ID:
        return started_at
    else:  # another process has pickled it
        converted = _StartTime(_convert_unix_time(started_at.unix_s))
        converted.unix_s = started_at.unix_s
    converted.clock_id = _CLOCK_ID
    return converted


class Gateways:
    """The gateway that new calls use. Races are harmless, so it needs no lock."""

    def __init__(self, config: Config) -> None:
        self.config = config
        self.current_index = random.randrange(len(config.urls))
        # Whether the last attempt at each gateway got no response.
        self.is_unresponsive = [False] * len(config.urls)

    def skip(self, failed_index: int) -> None:
        """Move past failed_index, unless another call already has, or only that gateway responds.

        A call that fails still tries every gateway, and so finds one that has recovered.
        """
        if self.current_index == failed_index:
            count = len(self.config.urls)
            indexes = [(failed_index + 1 + step) % count for step in range(count)]
            self.current_index = min(indexes, key=self.is_unresponsive.__getitem__)


class Call:
    """One submit, or one get or cancel if payload is None, over all of its attempts.

    Each handle method returns the answer, or the seconds to wait before the next attempt.
    """

    def __init__(
        self,
        gateways: Gateways,
        stream: str,
        payload: Payload | None,
        options: SubmitOptions,
        now_of_bulk_call: float | None = None,
    ) -> None:
        _validate_arguments(payload, options)
        now = now_of_bulk_call or time.monotonic()
        self._gateways = gateways
        self._stream = stream
        self._path = f"/v1/streams/{quote_segment(stream)}/requests"
        self.is_cancel, self.generation = False, 1
        self._options = options
        self._options_header = format_options(options.get("options", {}))
        self.key = options["key"] if "key" in options else secrets.token_hex(16)
        check_lengths(stream=stream, type=str(options.get("type", "")))
        if now_of_bulk_call is None:  # in a body, a long key is an error of only its request
            check_lengths(key=self.key)
        self._is_start_unknown = math.isnan(options.get("started_at", now))
        self._started_at = convert_start_time(
            now if self._is_start_unknown else options.get("started_at", now)
        )
        self.ends_at = now + gateways.config.call_timeout_s
        # Whether _started_at is known to be the time of the key's first attempt.
        self._is_timed = (
            not self._is_start_unknown if "started_at" in options else "key" not in options
        )
        # Whether no other call can have made an attempt, so that this one has timed the request.
        self._has_created = "key" not in options
        # Whether an attempt may have been accepted, which rules out a refusal.
        self._is_in_doubt = "started_at" in options or payload is None
        self._request_id: str | None = None
        self.gateway_index = gateways.current_index
        self._attempt_count = 0
        self._failure_count = 0
        self._upload_timeout_s = gateways.config.attempt_timeout_s
        self._payload = None if payload is None else prepare_payload(payload)

    def close(self) -> None:
        """End all use of the payload."""
        if isinstance(self._payload, LargePayload):
            self._payload.release()

    def get_attempt_class(self) -> tuple[float, bool, bool]:
        """Return a value that is equal for submissions whose attempts state the same times."""
        return self._started_at, self._is_start_unknown, self._is_in_doubt

    def is_in_doubt(self) -> bool:
        """Report whether an attempt may have been accepted."""
        return self._is_in_doubt

    def _is_read(self) -> bool:
        # An accepted request is not submitted again: its key could have expired.
        return self._payload is None or self._request_id is not None

    def create_attempt(self) -> Attempt:
        """Return the next HTTP request."""
        config, now = self._gateways.config, time.monotonic()
        headers = {"Authorization": f"Bearer {config.token}"}
        query: dict[str, object] = {"wait": self._options.get("wait", "outcome")}
        if self._is_in_doubt and self._request_id is None and self._attempt_count > 0:
            # A request that outlasts every attempt must still be known as accepted.
            query["wait"] = "accept"
        elapsed_ms = f"{(now - self._started_at) * 1000:.3f}"
        if self._is_timed if self._is_read() else self._is_in_doubt:
            query["elapsed_ms"] = MAX_ELAPSED_MS if self._is_start_unknown else elapsed_ms
        written_key = escape_key(self.key)
        if self._is_read():
            method, path, body = "GET", f"{self._path}/{quote_segment(written_key)}", None
            if self.is_cancel and self._request_id:
                method, query = "DELETE", {}
                headers["Vireo-Request-Id"] = self._request_id
            elif self.is_cancel:
                # Without the ID, an attempt that is delayed could cancel a later request.
                query["wait"] = "accept"
            if self.generation != 1:
                query["generation"] = self.generation
        else:
            method, path, body = "POST", self._path, self._payload
            headers["Idempotency-Key"] = written_key
            headers[ELAPSED_HEADER] = elapsed_ms
            if not self._is_start_unknown:
                headers["Vireo-First-Sent"] = f"{self._started_at.unix_s:.6f}"
            self._add_submit_options(headers, query)
        self._attempt_count += 1
        is_upload = isinstance(body, LargePayload)
        timeout_s = self._upload_timeout_s if is_upload else config.attempt_timeout_s
        timeout_s = max(min(timeout_s, self.ends_at - now), MIN_BACKOFF_S)
        headers["Vireo-Wait-Ms"] = f"{min(timeout_s * WAIT_SHARE, 86_400) * 1000:.0f}"
        target = f"{path}?{urlencode(query)}"
        return Attempt(self.gateway_index, method, target, headers, body, timeout_s)

    def _add_submit_options(self, headers: dict[str, str], query: dict[str, object]) -> None:
        if isinstance(self._payload, LargePayload):
            # A slow outcome must not cause a second upload.
            headers["Content-Length"], query["wait"] = str(self._payload.size_bytes), "accept"
        if self._options_header:
            headers["Vireo-Options"] = self._options_header
        headers |= format_trace_headers(
            self._options.get("traceparent", ""), self._options.get("tracestate", "")
        )
        for name in ("size_bytes", "type", "part_count", "deadline_ms"):
            if name in self._options:
                query[name] = self._options.get(name)

    def handle_transport_error(self, error: Exception, *, was_sent: bool) -> Answer | float:
        """React to an attempt that got no response."""
        self._gateways.is_unresponsive[self.gateway_index] = True
        self._is_in_doubt |= was_sent
        if was_sent and isinstance(error, TimeoutError):
            self._upload_timeout_s *= UPLOAD_TIMEOUT_FACTOR
        return self._retry(Error("unavailable", f"{type(error).__name__}: {error}"))

    def handle_response(self, status_code: int, body: bytes) -> Answer | float:
        """React to a response, or raise RequestError."""
        self._gateways.is_unresponsive[self.gateway_index] = False
        try:
            document = _decoder.decode(body)
        except msgspec.DecodeError:
            document = _Document()
        error = document.error or Error("unavailable", f"unexpected status {status_code}")
        if document.status and (document.stream, document.key) != (self._stream, self.key):
            self._is_in_doubt = True
            return self._retry(Error("unavailable", "an answer names another stream or key"))
        if self._request_id and document.request_id not in (None, self._request_id):
            message = "the request has expired, and its key names another"
            return self._handle_request_error(Error("not_found", message))
        match document.status:
            case "succeeded" | "failed":
                return self._convert_outcome(document.status, document)
            case "accepted":
                return self._handle_accepted(document)
            case "refused" if error.code != "unavailable" and not self._is_in_doubt:
                return self._create_answer("refused", error)
            case "refused":
                return self._retry(error)
            case "unknown" if error.code == "resend_expired":
                return self._create_answer("unknown", error)
            case None if document.error and status_code < HTTPStatus.INTERNAL_SERVER_ERROR:
                return self._handle_request_error(error)
            case _:  # "unknown", or the response of a proxy
                # It has a request_id if only a large result is unavailable.
                self._request_id = self._request_id or document.request_id
                self._is_in_doubt = True
                return self._retry(error)

    def _record_origin(self, document: _Document) -> None:
        if not self._is_read() and not document.duplicate:
            self._is_timed = True
            self._has_created |= "started_at" not in self._options

    def _handle_accepted(self, document: _Document) -> Answer | float:
        is_submission = not self._is_read()
        self._record_origin(document)
        self._request_id, self._is_in_doubt, self._failure_count = document.request_id, True, 0
        if self._options.get("wait") == "accept" or time.monotonic() >= self.ends_at:
            answer = self._create_answer("accepted", None)
            return replace(answer, progress=document.progress, best_effort=document.best_effort)
        return 0.0 if is_submission else MIN_BACKOFF_S

    def _handle_request_error(self, error: Error) -> Answer:
        # Any other error, such as a revoked token or an expired outcome, undoes no earlier attempt.
        is_about_request = error.code in ("conflict", "result_lost")
        if not is_about_request and self._is_in_doubt and self._payload is not None:
            return self.give_up(error)
        raise RequestError(error.code, error.message)

    def _retry(self, error: Error) -> Answer | float:
        gateway_count = len(self._gateways.config.urls)
        self._gateways.skip(self.gateway_index)
        self.gateway_index = (self.gateway_index + 1) % gateway_count
        self._failure_count += 1
        if not self._is_in_doubt:
            has_untried_gateway = self._failure_count < gateway_count
            return 0.0 if has_untried_gateway else self._create_answer("refused", error)
        backoff_s = compute_backoff_s(self._failure_count)
        if time.monotonic() + backoff_s >= self.ends_at:
            return self.give_up(error)
        return backoff_s

    def give_up(self, error: Error) -> Answer:
        """Return the strongest answer that the attempts so far prove."""
        if self._request_id:
            return self._create_answer("accepted", error)
        return self._create_answer("unknown" if self._is_in_doubt else "refused", error)

    def _create_answer(self, status: Status, error: Error | None) -> Answer:
        elapsed_s = time.monotonic() - self._started_at
        is_untimed = self._is_start_unknown or (self._is_read() and not self._is_timed)
        started_at = math.nan if is_untimed else self._started_at
        return Answer(status, self.key, started_at, elapsed_s, self._request_id, error=error)

    def _convert_outcome(self, status: Status, document: _Document) -> Answer:
        self._record_origin(document)
        elapsed_s = time.monotonic() - self._started_at
        # The monotonic clock omits a suspension, and the wall clock can be set back.
        max_elapsed_s = max(elapsed_s, time.time() - self._started_at.unix_s)
        # late also means that the cluster could not tell. overdue is a proof.
        is_flagged = document.overdue if self._has_created else document.late
        return Answer(
            status,
            self.key,
            self._started_at if self._is_timed else math.nan,
            elapsed_s,
            request_id=document.request_id,
            result=document.result or b"",
            error=document.error,
            late=is_flagged or not self._is_timed or max_elapsed_s * 1000 > document.deadline_ms,
            completed_late=document.completed_late,
            stages=document.stages,
            parts=document.parts,
            generation=document.generation,
            latest_generation=document.latest_generation,
        )


def escape_key(key: str) -> str:
    """Return the written form of key, since the gateway removes one level of quotes."""
    if not key.startswith('"'):
        return key
    return '"' + key.replace("\\", "\\\\").replace('"', '\\"') + '"'


def compute_backoff_s(failure_count: int) -> float:
    """Return the delay after failure_count consecutive failures."""
    backoff_s = min(MIN_BACKOFF_S * (1 << min(failure_count - 1, 10)), MAX_BACKOFF_S)
    return backoff_s * random.uniform(0.5, 1)


def quote_segment(text: str) -> str:
    """Return text as one segment of a path."""
    # An unescaped "." or ".." would be resolved as a relative path.
    return quote(text, safe="").replace(".", "%2E")


def _validate_arguments(payload: Payload | None, options: SubmitOptions) -> None:
    if unknown_names := options.keys() - SubmitOptions.__optional_keys__:
        raise TypeError(f"unexpected keyword arguments {sorted(unknown_names)}")
    if payload is None:
        return
    if "started_at" in options and "key" not in options:
        raise ValueError("started_at marks a resend, which needs the key of the first attempt")
    # A header loses surrounding spaces, which would make two keys collide.
    key = options.get("key", "generated")
    if not key or key != key.strip(" ") or _CONTROL_OR_SURROGATE.search(key):
        raise ValueError(
            f"key {key!r} is empty, or has surrounding spaces, a control character or a surrogate"
        )
