"""Connections for urllib3 that add the duration of their connect to a resend."""

import time
from typing import Any

from urllib3.connection import HTTPConnection, HTTPSConnection

from vireo._call import add_connect_time
from vireo._handshake import create_handshake_headers, measure_connect_time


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
        headers = {}
        if started_at is not None:
            url = add_connect_time(method, url, measure_connect_time(started_at, self.sock))
            headers = create_handshake_headers(started_at, self.sock)
        super().putrequest(method, url, *arguments, **options)
        for name, text in headers.items():
            self.putheader(name, text)


class TimedTLSConnection(TimedConnection, HTTPSConnection):
    """A TLS connection."""
