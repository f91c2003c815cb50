"""Connections for urllib3 that add the duration of their connect to a resend."""

import time
from typing import Any

from urllib3.connection import HTTPConnection, HTTPSConnection

from vireo._call import add_connect_time


class TimedConnection(HTTPConnection):
    """A plaintext connection."""

    # None once a request has counted the connect.
    _connect_started_at: float | None = None

    def connect(self) -> None:
        self._connect_started_at = time.monotonic()
        super().connect()

    def putrequest(self, method: str, url: str, *arguments: Any, **options: Any) -> None:
        if self.is_closed:  # without TLS, urllib3 connects only after it has formatted the request
            self.connect()
        started_at, self._connect_started_at = self._connect_started_at, None
        if started_at is not None:
            url = add_connect_time(method, url, time.monotonic() - started_at)
        super().putrequest(method, url, *arguments, **options)


class TimedTLSConnection(TimedConnection, HTTPSConnection):
    """A TLS connection."""
