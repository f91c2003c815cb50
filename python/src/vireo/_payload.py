"""Payloads that go to the cluster's object store."""

import contextlib
import io
import os
import threading
from collections.abc import Iterator
from typing import BinaryIO

from vireo._answer import RequestError

MAX_INLINE_BYTES = 256 << 10
MAX_PAYLOAD_BYTES = 1 << 30
PART_BYTES = 256 << 10

Payload = bytes | BinaryIO
"""Bytes, or a seekable binary file from its current position, which a call restores at its end."""

# The payload that uses each file, by the IDs of the process and the file object.
_payloads_by_file: dict[tuple[int, int], "LargePayload"] = {}


class LargePayload:
    """Content that each attempt reads again, one part at a time."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._lock = threading.Lock()
        self._is_released = False
        self._file_key = (os.getpid(), id(file))
        if _payloads_by_file.setdefault(self._file_key, self) is not self:
            raise ValueError("another call is using the payload's file; open it once for each call")
        try:
            self._start_offset = file.tell()
            self.size_bytes = max(file.seek(0, io.SEEK_END) - self._start_offset, 0)
        except BaseException:
            del _payloads_by_file[self._file_key]
            raise

    def release(self) -> None:
        """Wait for a read in progress and forbid further ones, since the caller gets the file."""
        with self._lock:
            self._is_released = True
            with contextlib.suppress(OSError, ValueError):  # the caller has closed the file
                self._file.seek(self._start_offset)
            del _payloads_by_file[self._file_key]

    def __iter__(self) -> Iterator[bytes]:
        offset = 0
        while offset < self.size_bytes:
            part = self.read_part(offset)
            offset += len(part)
            yield part

    def read_part(self, offset: int) -> bytes:
        """Return at least one byte from offset, which is below size_bytes."""
        # A thread of a cancelled attempt may still be reading.
        with self._lock:
            if self._is_released:
                raise RequestError("invalid_request", "the call has ended")
            try:
                self._file.seek(self._start_offset + offset)
                part = self._file.read(min(PART_BYTES, self.size_bytes - offset))
            except OSError as error:  # a transport would take it for a failure of the network
                raise RequestError("invalid_request", f"read the payload: {error}") from error
        if not part:
            message = f"the payload ended after {offset} of {self.size_bytes} bytes"
            raise RequestError("invalid_request", message)
        return part


def prepare_payload(payload: Payload) -> bytes | LargePayload:
    """Return a payload of up to MAX_INLINE_BYTES as bytes. The caller releases a larger one."""
    if isinstance(payload, bytes):
        if len(payload) <= MAX_INLINE_BYTES:
            return payload
        payload = io.BytesIO(payload)
    if not hasattr(payload, "seekable") or not payload.seekable() or payload.read(0) != b"":
        raise TypeError(
            f"payload is {type(payload).__name__}, expected bytes or a seekable binary file"
        )
    content = LargePayload(payload)
    if MAX_INLINE_BYTES < content.size_bytes <= MAX_PAYLOAD_BYTES:
        return content
    try:
        if content.size_bytes > MAX_PAYLOAD_BYTES:
            message = f"payload has {content.size_bytes} bytes, limit is {MAX_PAYLOAD_BYTES}"
            raise RequestError("payload_too_large", message)
        return b"".join(content)
    finally:
        content.release()
