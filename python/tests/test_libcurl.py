"""The option that docs/api.md gives libcurl against an automatic repeat."""

import ctypes
import socket
import threading
from socketserver import BaseRequestHandler, ThreadingTCPServer

import pytest
from cluster import REPOSITORY, TIMEOUT_S

CURLOPT_TIMEOUT, CURLOPT_FRESH_CONNECT = 13, 74
CURLOPT_URL, CURLOPT_PROXY, CURLOPT_POSTFIELDS = 10002, 10004, 10015


@pytest.mark.parametrize(("follows_manual", "expected_count"), [(True, 1), (False, 2)])
def test_empty_post_is_not_repeated_after_a_crash(
    follows_manual: bool, expected_count: int
) -> None:
    posts: list[bytes] = []

    class CrashingGateway(BaseRequestHandler):
        request: socket.socket

        def handle(self) -> None:
            with self.request.makefile("rb") as source:
                while request_line := source.readline():
                    while source.readline().strip():
                        pass
                    if request_line.startswith(b"POST"):
                        posts.append(request_line)
                        self.request.sendall(b"HTTP/1.")
                        return
                    self.request.sendall(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")

    is_advised = "`CURLOPT_FRESH_CONNECT`" in (REPOSITORY / "docs" / "api.md").read_text()
    curl = ctypes.CDLL("libcurl.so.4")
    curl.curl_easy_init.restype = ctypes.c_void_p
    handle = ctypes.c_void_p(curl.curl_easy_init())
    with ThreadingTCPServer(("127.0.0.1", 0), CrashingGateway) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_address[1]}/"
        curl.curl_easy_setopt(handle, CURLOPT_URL, url.encode())
        curl.curl_easy_setopt(handle, CURLOPT_PROXY, b"")
        curl.curl_easy_setopt(handle, CURLOPT_TIMEOUT, ctypes.c_long(TIMEOUT_S))
        curl.curl_easy_perform(handle)
        curl.curl_easy_setopt(handle, CURLOPT_POSTFIELDS, b"")
        is_fresh = ctypes.c_long(follows_manual and is_advised)
        curl.curl_easy_setopt(handle, CURLOPT_FRESH_CONNECT, is_fresh)
        curl.curl_easy_perform(handle)
        curl.curl_easy_cleanup(handle)
        server.shutdown()
    assert len(posts) == expected_count
