"""The protocol of an outcome feed's reader, without I/O, so that both clients share it."""

import math
from dataclasses import dataclass, replace
from http import HTTPStatus
from typing import Literal, TypedDict
from urllib.parse import urlencode

import msgspec

from vireo._answer import Answer, Error, PartCounts, RequestError, StageTiming
from vireo._call import Attempt, Gateways, quote_segment
from vireo._repeated import RepeatedCall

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
    result_bytes: int | None = None
    due_in_ms: float = 0
    generation: int = 1
    parts: PartCounts | None = None


class _Page(msgspec.Struct):
    outcomes: list[Record] | None = None
    cursor: str | None = None
    error: Error | None = None


_page_decoder = msgspec.json.Decoder(_Page)


def _decode_page(body: bytes) -> _Page:
    try:
        return _page_decoder.decode(body)
    except msgspec.DecodeError:  # the response of a proxy
        return _Page()


class _Read(RepeatedCall):
    """One GET of a feed."""

    def __init__(self, gateways: Gateways, target: str, cursor: str | None, wait_s: float) -> None:
        super().__init__(gateways, "GET", target, wait_s)
        self._cursor = cursor

    def _handle_failure(self, status_code: int, page: _Page, next_cursor: str | None) -> float:
        if page.error and status_code == HTTPStatus.GONE:
            raise FeedError(page.error.code, page.error.message, next_cursor)
        return self._handle_error(status_code, page.error)

    def _create_error(self, code: str, message: str) -> RequestError:
        return FeedError(code, message, self._cursor)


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

    def create_attempt(self) -> Attempt:
        """Return the next HTTP request."""
        return replace(super().create_attempt(), content_type="application/octet-stream")

    def handle_response(self, status_code: int, body: bytes) -> bytes | float:
        """Return the result, or raise FeedError."""
        self._gateways.is_unresponsive[self._gateway_index] = False
        if status_code == HTTPStatus.OK and len(body) == self._record.result_bytes:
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
        target = f"{self._path}?{urlencode(query)}"
        return PageRead(self._gateways, target, self._cursor, wait_s)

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
            parts=record.parts,
            generation=record.generation,
            latest_generation=record.generation,
            cursor=record.cursor,
        )

    def finish_page(self, records: list[Record], source: PageRead, cursor: str) -> None:
        """Move past a page whose records have been taken."""
        if self._start == "now" and not self._cursor:
            # The suffix moves the cursor back to the time of the first iteration.
            self._cursor = f"{cursor}~{math.ceil(source.measure_total_s() * 1000)}"
            return
        self._cursor = cursor
        self.has_ended = not records and not self._follows
