"""An idempotent HTTP call without I/O, which tries the gateways in turn."""

import math
import time
from http import HTTPStatus

from vireo._answer import Error, RequestError
from vireo._call import Attempt, Gateways, compute_backoff_s


def _measure_interval_s(started_at: float, started_unix_s: float) -> float:
    """The wall clock includes a suspension of the machine."""
    return max(time.monotonic() - started_at, time.time() - started_unix_s)


class RepeatedCall:
    """One call without a body, over all attempts. With handle_response it is an Operation."""

    def __init__(self, gateways: Gateways, method: str, target: str, wait_s: float) -> None:
        self._gateways, self._method, self._target = gateways, method, target
        self._timeout_s = wait_s + gateways.config.attempt_timeout_s
        self._gateway_index = gateways.current_index
        self._ends_at = time.monotonic() + gateways.config.call_timeout_s
        self._failure_count = 0
        self._sent_at = self._sent_unix_s = math.nan
        self._first_sent: tuple[float, float] | None = None

    def close(self) -> None:
        """Do nothing, since the call has no payload."""

    def create_attempt(self) -> Attempt:
        """Return the next HTTP request."""
        self._sent_at, self._sent_unix_s = time.monotonic(), time.time()
        self._first_sent = self._first_sent or (self._sent_at, self._sent_unix_s)
        headers = {"Authorization": f"Bearer {self._gateways.config.token}"}
        index = self._gateway_index
        return Attempt(index, self._method, self._target, headers, None, self._timeout_s)

    def measure_elapsed_s(self) -> float:
        """Return the time since the last attempt began."""
        return _measure_interval_s(self._sent_at, self._sent_unix_s)

    def measure_total_s(self) -> float:
        """Return the time since the first attempt began."""
        return _measure_interval_s(*self._first_sent) if self._first_sent else 0

    def handle_transport_error(self, error: Exception, *, was_sent: bool) -> float:
        """React to an attempt that got no response."""
        self._gateways.is_unresponsive[self._gateway_index] = True
        return self._retry(f"{type(error).__name__}: {error}")

    def _handle_error(self, status_code: int, error: Error | None) -> float:
        if error is None:
            return self._retry(f"unexpected response with status {status_code}")
        if status_code >= HTTPStatus.INTERNAL_SERVER_ERROR:
            return self._retry(error.message)
        raise self._create_error(error.code, error.message)

    def _create_error(self, code: str, message: str) -> RequestError:
        return RequestError(code, message)

    def _retry(self, message: str) -> float:
        self._gateways.skip(self._gateway_index)
        self._gateway_index = (self._gateway_index + 1) % len(self._gateways.config.urls)
        self._failure_count += 1
        if time.monotonic() >= self._ends_at:
            raise self._create_error("unavailable", message)
        return compute_backoff_s(self._failure_count)
