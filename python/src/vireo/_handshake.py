"""Separates a TCP connect from its TLS handshake, which the gateway adds to a request's age."""

import math
import ssl
import time


class TimedSSLSocket(ssl.SSLSocket):
    """Records the start of a blocking handshake."""

    def do_handshake(self, block: bool = False) -> None:
        self.handshake_started_at = time.monotonic()
        super().do_handshake(block)


class TimedSSLObject(ssl.SSLObject):
    """Records the first step of an asyncio handshake."""

    handshake_started_at = math.inf

    def do_handshake(self) -> None:
        self.handshake_started_at = min(self.handshake_started_at, time.monotonic())
        super().do_handshake()


def measure_connect_time(started_at: float, ssl_object: object) -> float:
    """Return the seconds from started_at to the handshake of ssl_object, or to now without TLS."""
    if isinstance(ssl_object, TimedSSLSocket | TimedSSLObject):
        return max(ssl_object.handshake_started_at - started_at, 0)  # 0 for a pooled connection
    return time.monotonic() - started_at


def create_handshake_headers(started_at: float, ssl_object: object) -> dict[str, str]:
    """Return the header that states a handshake which began after started_at and has just ended.

    A gateway sees neither how long a proxy held the ClientHello, nor which call waited for it.
    """
    if not isinstance(ssl_object, TimedSSLSocket | TimedSSLObject):
        return {}
    if ssl_object.handshake_started_at < started_at:  # a pooled connection
        return {}
    handshake_s = time.monotonic() - ssl_object.handshake_started_at
    return {"Vireo-Handshake-Ms": f"{handshake_s * 1000:.3f}"}
