"""What a call returns or raises."""

from dataclasses import dataclass, field
from datetime import datetime
from typing import Literal

import msgspec

Status = Literal["succeeded", "failed", "accepted", "refused", "unknown"]


class Error(msgspec.Struct, frozen=True):
    """The cause of a failure, a refusal or an unknown."""

    code: str
    message: str


class PartCounts(msgspec.Struct, frozen=True):
    """The parts of a request that a stage has split."""

    total: int
    failed: int


class StageTiming(msgspec.Struct, frozen=True):
    """A request's time at one stage."""

    name: str
    budget_ms: float
    queue_ms: float
    run_ms: float
    batch_size: int
    attempts: int


class StreamWorkers(msgspec.Struct, frozen=True):
    """The workers of a stage that run one stream's requests."""

    stream: str
    worker_count: int
    longest_run_ms: float


class Progress(msgspec.Struct, frozen=True):
    """Where an unfinished request was while it was read. None means that a value is not known."""

    state: str
    """Such as "queued", "running", "held" or "unknown"; docs/progress.md lists them."""
    stage: str | None = None
    detail: str | None = None
    since: datetime | None = None
    """By the gateway's clock, like estimated_finish."""
    state_ms: float | None = None
    attempt: int | None = None
    worker: str | None = None
    version: str | None = None
    parts_done: int | None = None
    part_count: int | None = None
    estimated_finish: datetime | None = None
    estimated_remaining_ms: float | None = None
    busy_workers: tuple[StreamWorkers, ...] = ()
    """Only for an admin token."""


@dataclass(frozen=True, slots=True)
class Answer:
    """The state of a request as one call saw it."""

    status: Status
    key: str
    started_at: float
    """The `time.monotonic()` of the key's first attempt, for a call that continues this one.

    It is NaN if another call may have made that attempt, at an unknown time. Pass it on
    unchanged: it also carries the first-sent time, which must be equal in every attempt.
    """
    elapsed_s: float
    request_id: str | None = None
    result: bytes = field(default=b"", repr=False)
    error: Error | None = None
    late: bool = False
    """True for an outcome unless this process received it inside the deadline."""
    completed_late: bool = False
    """True if the leader received the result after the deadline, or cannot exclude that."""
    stages: tuple[StageTiming, ...] = ()
    generation: int = 1
    """That of an outcome: 1 for the submitted request, 2 for its first retry, and so on."""
    latest_generation: int = 1
    """With an outcome: the key's newest generation."""
    parts: PartCounts | None = None
    """With the outcome of a request that was split."""
    progress: Progress | None = None
    """Set if `get` with `wait="accept"` finds the request unfinished."""
    best_effort: bool = False
    """With "accepted": the stream has `autoscale: never`, so no time is promised."""


class RequestError(Exception):
    """The call is invalid, unauthorized or conflicting, or names an absent key."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"
