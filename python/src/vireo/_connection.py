"""Connections for urllib3 that add the duration of their connect to a resend."""

import time
from typing import Any

from urllib3.connection import HTTPConnection, HTTPSConnection

from vireo._call import add_connect_time
from vireo._handshake import measure_connect_time


class TimedConnection(HTTPConnection):
    """A plaintext connection."""

    _connect_s = 0.0

    def connect(self) -> None:
        started_at = time.monotonic()
        super().connect()
        self._connect_s = measure_connect_time(started_at, self.sock)

    def putrequest(self, method: str, url: str, *arguments: Any, **options: Any) -> None:
        if self.is_closed:  # without TLS, urllib3 connects only after it has formatted the request
            self.connect()
        if self._connect_s:
            url, self._connect_s = add_connect_time(method, url, self._connect_s), 0.0
        super().putrequest(method, url, *arguments, **options)


class TimedTLSConnection(TimedConnection, HTTPSConnection):
    """A TLS connection."""
