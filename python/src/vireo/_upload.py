"""A blocking upload that stops at an early response. urllib3 would send the whole body first."""

import contextlib
import http.client
import selectors
import socket
import ssl
import time
from collections.abc import Iterable
from urllib.parse import urlsplit

from vireo._call import (
    ELAPSED_HEADER,
    Attempt,
    Operation,
    Value_co,
    add_connect_time,
    add_first_connect_time,
)
from vireo._payload import LargePayload


def send_upload(
    call: Operation[Value_co],
    attempt: Attempt,
    payload: LargePayload,
    url: str,
    ssl_context: ssl.SSLContext,
) -> Value_co | float:
    """Make attempt on a connection of its own, which an incomplete body leaves unusable."""
    parts = urlsplit(url)
    connection = (
        http.client.HTTPSConnection(parts.netloc, timeout=attempt.timeout_s, context=ssl_context)
        if parts.scheme == "https"
        else http.client.HTTPConnection(parts.netloc, timeout=attempt.timeout_s)
    )
    is_connected, started_at = False, time.monotonic()
    try:
        connection.connect()
        is_connected = True
        connect_s, is_tls = time.monotonic() - started_at, parts.scheme == "https"
        target = add_connect_time(attempt.method, attempt.target, connect_s)
        connection.putrequest(attempt.method, target)
        headers = dict(attempt.headers)
        headers[ELAPSED_HEADER] = add_first_connect_time(
            headers[ELAPSED_HEADER], connect_s, is_tls=is_tls
        )
        for name, text in headers.items():
            connection.putheader(name, text.encode())
        connection.endheaders()
        with http.client.HTTPResponse(connection.sock) as response:
            # A response may precede the reset.
            with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                _send_body(connection.sock, payload, response, attempt.timeout_s)
            connection.sock.settimeout(attempt.timeout_s)
            response.begin()
            body = response.read()
    except (OSError, http.client.HTTPException) as error:
        return call.handle_transport_error(error, was_sent=is_connected)
    finally:
        connection.close()
    return call.handle_response(response.status, body)


def _send_body(
    sock: socket.socket,
    parts: Iterable[bytes],
    response: http.client.HTTPResponse,
    timeout_s: float,
) -> None:
    """Send parts until response begins. sock is left non-blocking."""
    sock.setblocking(False)
    with selectors.DefaultSelector() as selector:
        selector.register(sock, selectors.EVENT_READ | selectors.EVENT_WRITE)
        for part in parts:
            unsent = memoryview(part)
            while unsent:
                if not (events := selector.select(timeout_s)):
                    raise TimeoutError(f"the gateway read nothing for {timeout_s:g} s")
                # A TLS socket is also readable for a session ticket.
                with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
                    if events[0][1] & selectors.EVENT_READ:
                        response.fp.peek(1)
                        return
                    unsent = unsent[sock.send(unsent) :]
