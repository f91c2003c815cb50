"""Connections for urllib3 that add the duration of their connect to a submission."""

import time
from typing import Any

from urllib3.connection import HTTPConnection, HTTPSConnection

from vireo._call import ELAPSED_HEADER, add_connect_time, add_first_connect_time


class TimedConnection(HTTPConnection):
    """A plaintext connection."""

    # None once a request has counted the connect.
    _connect_started_at: float | None = None
    _connect_s = 0.0

    def connect(self) -> None:
        self._connect_started_at = time.monotonic()
        super().connect()

    def putrequest(self, method: str, url: str, *arguments: Any, **options: Any) -> None:
        if self.is_closed:  # without TLS, urllib3 connects only after it has formatted the request
            self.connect()
        started_at, self._connect_started_at = self._connect_started_at, None
        self._connect_s = 0 if started_at is None else time.monotonic() - started_at
        if self._connect_s:
            url = add_connect_time(method, url, self._connect_s)
        super().putrequest(method, url, *arguments, **options)

    def putheader(self, header: str, *values: str) -> None:  # type: ignore[override]
        if self._connect_s and header == ELAPSED_HEADER:
            is_tls = isinstance(self, HTTPSConnection)
            values = (add_first_connect_time(values[0], self._connect_s, is_tls=is_tls),)
        super().putheader(header, *values)


class TimedTLSConnection(TimedConnection, HTTPSConnection):
    """A TLS connection."""
