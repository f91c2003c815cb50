"""The calls that list and retry failures and hold stages, without I/O."""

import secrets
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime
from http import HTTPStatus
from typing import Generic, TypedDict, TypeVar
from urllib.parse import urlencode

import msgspec

from vireo._answer import Error
from vireo._call import Gateways, escape_key, quote_segment
from vireo._repeated import RepeatedCall

# A gateway fills a page for about a second.
PAGE_WAIT_S = 3.0
# It holds a page with retries this long while their cell has no leader.
RETRY_PAGE_WAIT_S = 20.0


class FailureFilter(TypedDict, total=False):
    """The keyword arguments of `list_failures`. A failure must match all of them."""

    stage: str
    error_code: str
    worker_version: str
    since: datetime
    """A naive one is local time."""
    until: datetime
    key: str
    key_prefix: str
    generation: int
    """By default `list_failures` selects all, and `retry_failures` generation 1."""


class RetryOptions(FailureFilter, total=False):
    """The keyword arguments of `retry_failures`."""

    rate: float
    """Retries per second; by default as many as spare capacity allows."""
    dry_run: bool
    repeat_at_most_once: bool
    """Also run an at_most_once stage that has started, whose effect may then be applied twice."""
    deadline_ms: float
    """The deadline of each retry; by default that of the failed request."""


class Failure(msgspec.Struct, frozen=True):
    """A failed request of a stream with keep_failed."""

    stream: str
    key: str
    request_id: str
    generation: int
    error: Error
    stage: str
    worker_version: str
    failed_at: datetime
    kept_until: datetime
    resume_stage: str
    """The first stage that a retry runs, or "" if every retry would repeat an effect."""
    at_most_once_started: bool
    size_bytes: int
    type: str
    deadline_ms: float


class RetryResult(msgspec.Struct, frozen=True):
    """What `retry_failures` did with one failure."""

    failure: Failure
    request_id: str | None = None
    """That of the next generation, which is durably accepted."""
    skip_reason: Error | None = None


class _FailurePage(msgspec.Struct):
    failures: list[Failure]
    next_page_token: str | None = None


class _RetryPage(msgspec.Struct):
    results: list[RetryResult]
    other_generation_count: int
    next_page_token: str | None = None


class _Hold(msgspec.Struct):
    held: bool


class _HoldState(msgspec.Struct):
    hold_version: int


class _ErrorDocument(msgspec.Struct):
    error: Error


_failure_page_decoder = msgspec.json.Decoder(_FailurePage)
_retry_page_decoder = msgspec.json.Decoder(_RetryPage)
_hold_decoder = msgspec.json.Decoder(_Hold)
_hold_state_decoder = msgspec.json.Decoder(_HoldState)
_error_decoder = msgspec.json.Decoder(_ErrorDocument)


@dataclass(slots=True)
class RetryReport:
    """The result of `retry_failures`."""

    retried: list[RetryResult] = field(default_factory=list)
    skipped: list[RetryResult] = field(default_factory=list)
    other_generation_count: int = 0
    """The failures that match except for their generation."""

    def add_page(self, page: _RetryPage) -> str | None:
        """Return the token of the next page, if there is one."""
        for result in page.results:
            (self.skipped if result.skip_reason else self.retried).append(result)
        self.other_generation_count += page.other_generation_count
        return page.next_page_token


Document = TypeVar("Document", bound=msgspec.Struct)


class _DocumentCall(RepeatedCall, Generic[Document]):
    """A call whose answer is one JSON document."""

    def __init__(
        self,
        gateways: Gateways,
        method: str,
        target: str,
        decoder: "msgspec.json.Decoder[Document]",
        wait_s: float = PAGE_WAIT_S,
    ) -> None:
        super().__init__(gateways, method, target, wait_s)
        self._decoder = decoder

    def handle_response(self, status_code: int, body: bytes) -> Document | float:
        """Return the document, or raise RequestError."""
        self._gateways.is_unresponsive[self._gateway_index] = False
        try:
            if status_code == HTTPStatus.OK:
                return self._decoder.decode(body)
            error = _error_decoder.decode(body).error
        except msgspec.DecodeError:  # the response of a proxy
            error = None
        return self._handle_error(status_code, error)


def _format_value(value: object) -> str:
    if isinstance(value, datetime):
        return value.astimezone(UTC).isoformat()
    if value is None:
        raise TypeError("a filter or option is None; omit it instead")
    return str(value).lower() if isinstance(value, bool) else str(value)


def _format_target(stream: str, resource: str, options: Mapping[str, object], token: str) -> str:
    query = {name: _format_value(value) for name, value in options.items()}
    if "key" in query:
        query["key"] = escape_key(query["key"])
    if token:
        query["page_token"] = token
    return f"/v1/streams/{quote_segment(stream)}/{resource}?{urlencode(query)}"


def create_list_call(
    gateways: Gateways, stream: str, options: FailureFilter, page_token: str
) -> _DocumentCall[_FailurePage]:
    """Return the call that lists one page."""
    target = _format_target(stream, "failures", options, page_token)
    return _DocumentCall(gateways, "GET", target, _failure_page_decoder)


def draw_call_id() -> int:
    """Return the ID by which a repeated page reports the retries of its earlier attempts."""
    return secrets.randbits(64) or 1


def create_retry_call(
    gateways: Gateways, stream: str, options: RetryOptions, call_id: int, page_token: str
) -> _DocumentCall[_RetryPage]:
    """Return the call that retries one page."""
    target = _format_target(stream, "retries", {**options, "call_id": call_id}, page_token)
    return _DocumentCall(gateways, "POST", target, _retry_page_decoder, RETRY_PAGE_WAIT_S)


def create_hold_read(gateways: Gateways, stage: str) -> _DocumentCall[_HoldState]:
    """Return the call that precedes a hold or a release of stage."""
    target = f"/v1/stages/{quote_segment(stage)}/hold"
    return _DocumentCall(gateways, "GET", target, _hold_state_decoder)


def create_hold_call(
    gateways: Gateways, stage: str, seen: _HoldState, *, is_held: bool
) -> _DocumentCall[_Hold]:
    """Return the call that holds or releases stage. A delayed attempt undoes no later call."""
    target = f"/v1/stages/{quote_segment(stage)}/hold?hold_version={seen.hold_version}"
    return _DocumentCall(gateways, "PUT" if is_held else "DELETE", target, _hold_decoder)
