"""Submit requests to a Vireo cluster; `vireo.stage` serves a stage.

The clients resend a request that may have been accepted under the same key, never report such a
request as refused, and report an outcome as late unless this process's clock proves otherwise.
"""

from vireo._answer import (
    Answer,
    Error,
    PartCounts,
    Progress,
    RequestError,
    StageTiming,
    Status,
    StreamWorkers,
)
from vireo._async_client import AsyncClient
from vireo._bulk import BulkRequest
from vireo._client import Client
from vireo._config import Config
from vireo._outcomes import FeedError, Outcome
from vireo._recovery import Failure, RetryReport, RetryResult

__all__ = [
    "Answer",
    "AsyncClient",
    "BulkRequest",
    "Client",
    "Config",
    "Error",
    "Failure",
    "FeedError",
    "Outcome",
    "PartCounts",
    "Progress",
    "RequestError",
    "RetryReport",
    "RetryResult",
    "StageTiming",
    "Status",
    "StreamWorkers",
]
