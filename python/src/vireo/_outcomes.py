"""The protocol of an outcome feed's reader, without I/O, so that both clients share it."""

import math
import time
from dataclasses import dataclass
from http import HTTPStatus
from typing import Literal, TypedDict
from urllib.parse import urlencode

import msgspec

from vireo._answer import Answer, Error, RequestError, StageTiming
from vireo._call import Attempt, Gateways, compute_backoff_s, quote_segment

MAX_WAIT_S = 60.0


class FeedOptions(TypedDict, total=False):
    """The keyword arguments of `outcomes`."""

    cursor: str | None
    """The `cursor` of an Outcome or a FeedError, after which the reader continues."""
    start: Literal["oldest", "now"]
    """Where a reader without a cursor starts. "now" is the time of its first iteration."""
    follow: bool
    """Whether to wait for new outcomes (the default), or to stop at the end of the feed."""


@dataclass(frozen=True, slots=True)
class Outcome(Answer):
    """An outcome from a feed."""

    cursor: str = ""
    """Store it with your own writes to process each outcome once."""


class FeedError(RequestError):
    """A feed cannot be read on. `cursor` continues after what `code` reports as lost, if anything.

    The codes of a loss are "outcomes_expired", "cursor_diverged" and "result_lost".
    """

    def __init__(self, code: str, message: str, cursor: str | None = None) -> None:
        super().__init__(code, message)
        self.cursor = cursor


class Record(msgspec.Struct):
    """One outcome of a page."""

    key: str
    request_id: str
    status: Literal["succeeded", "failed"]
    cursor: str
    completed_late: bool
    stages: tuple[StageTiming, ...]
    result: bytes | None
    error: Error | None
    result_url: str | None = None
    due_in_ms: float = 0


class _Page(msgspec.Struct):
    outcomes: list[Record] | None = None
    cursor: str | None = None
    error: Error | None = None


def _decode_page(body: bytes) -> _Page:
    try:
        return msgspec.json.decode(body, type=_Page)
    except msgspec.DecodeError:  # the response of a proxy
        return _Page()


class _Read:
    """One GET over all of its attempts. It is an Operation."""

    def __init__(self, gateways: Gateways, target: str, cursor: str | None, wait_s: float) -> None:
        self._gateways, self._target, self._cursor = gateways, target, cursor
        self._timeout_s = wait_s + gateways.config.attempt_timeout_s
        self._gateway_index = gateways.current_index
        self._ends_at = time.monotonic() + gateways.config.call_timeout_s
        self._failure_count = 0
        self._sent_at = self._sent_unix_s = math.nan

    def close(self) -> None:
        """Do nothing, since a read has no payload."""

    def create_attempt(self) -> Attempt:
        """Return the next HTTP request."""
        self._sent_at, self._sent_unix_s = time.monotonic(), time.time()
        headers = {"Authorization": f"Bearer {self._gateways.config.token}"}
        return Attempt(self._gateway_index, "GET", self._target, headers, None, self._timeout_s)

    def measure_elapsed_s(self) -> float:
        """Return the time since the last attempt began, including a suspension of the machine."""
        return max(time.monotonic() - self._sent_at, time.time() - self._sent_unix_s)

    def handle_transport_error(self, error: Exception, *, was_sent: bool) -> float:
        """React to an attempt that got no response."""
        self._gateways.is_unresponsive[self._gateway_index] = True
        return self._retry(f"{type(error).__name__}: {error}")

    def _handle_failure(self, status_code: int, page: _Page, next_cursor: str | None) -> float:
        if page.error is None:
            return self._retry(f"unexpected response with status {status_code}")
        if status_code >= HTTPStatus.INTERNAL_SERVER_ERROR:
            return self._retry(page.error.message)
        cursor = next_cursor if status_code == HTTPStatus.GONE else self._cursor
        raise FeedError(page.error.code, page.error.message, cursor)

    def _retry(self, message: str) -> float:
        self._gateways.skip(self._gateway_index)
        self._gateway_index = (self._gateway_index + 1) % len(self._gateways.config.urls)
        self._failure_count += 1
        if time.monotonic() >= self._ends_at:
            raise FeedError("unavailable", message, self._cursor)
        return compute_backoff_s(self._failure_count)


class PageRead(_Read):
    """Reads one page."""

    def handle_response(self, status_code: int, body: bytes) -> tuple[list[Record], str] | float:
        """Return the records and the cursor after them, or raise FeedError."""
        self._gateways.is_unresponsive[self._gateway_index] = False
        page = _decode_page(body)
        if status_code == HTTPStatus.OK and page.outcomes is not None and page.cursor:
            return page.outcomes, page.cursor
        return self._handle_failure(status_code, page, page.cursor)


class ResultRead(_Read):
    """Downloads a large result."""

    def __init__(self, gateways: Gateways, url: str, record: Record, cursor: str | None) -> None:
        super().__init__(gateways, url, cursor, 0)
        self._record = record

    def handle_response(self, status_code: int, body: bytes) -> bytes | float:
        """Return the result, or raise FeedError."""
        self._gateways.is_unresponsive[self._gateway_index] = False
        if status_code == HTTPStatus.OK:
            return body
        page = _decode_page(body)
        if page.error:
            page.error = Error(page.error.code, f"key {self._record.key!r}: {page.error.message}")
        return self._handle_failure(status_code, page, self._record.cursor)


class FeedReader:
    """The position of one iterator."""

    def __init__(self, gateways: Gateways, stream: str, options: FeedOptions) -> None:
        if unknown_names := options.keys() - FeedOptions.__optional_keys__:
            raise TypeError(f"unexpected keyword arguments {sorted(unknown_names)}")
        self._gateways = gateways
        self._path = f"/v1/streams/{quote_segment(stream)}/outcomes"
        self._cursor = options.get("cursor")
        self._start = options.get("start", "oldest")
        self._follows = options.get("follow", True)
        self.has_ended = False

    def create_page_read(self) -> PageRead:
        """Return the read of the next page."""
        wait_s = min(self._gateways.config.attempt_timeout_s, MAX_WAIT_S) if self._follows else 0
        query = {"cursor": self._cursor or "", "start": self._start, "wait_ms": int(wait_s * 1000)}
        return PageRead(self._gateways, f"{self._path}?{urlencode(query)}", self._cursor, wait_s)

    def create_result_read(self, record: Record) -> ResultRead | None:
        """Return the read of the next record's result, or None if the record holds it."""
        if record.result_url is None:
            return None
        return ResultRead(self._gateways, record.result_url, record, self._cursor)

    def take_record(self, record: Record, source: PageRead, result: bytes | None) -> Outcome:
        """Move past record, and judge its lateness now."""
        self._cursor = record.cursor
        elapsed_s = source.measure_elapsed_s()
        return Outcome(
            record.status,
            record.key,
            math.nan,
            elapsed_s,
            request_id=record.request_id,
            result=result or record.result or b"",
            error=record.error,
            late=elapsed_s * 1000 >= record.due_in_ms,
            completed_late=record.completed_late,
            stages=record.stages,
            cursor=record.cursor,
        )

    def finish_page(self, records: list[Record], cursor: str) -> None:
        """Move past a page whose records have been taken."""
        self._cursor = cursor
        self.has_ended = not records and not self._follows
