"""The gateway's limits on what a call sends outside its body.

A proxy or a gateway answers an oversize header or target with a status that leaves the call in
doubt, so they are applied before the first attempt.
"""

import re
from collections.abc import Mapping
from urllib.parse import quote

from vireo._answer import RequestError

MAX_BYTES_BY_FIELD = {"stream": 256, "key": 256, "type": 64}
# The limit on the names and values of a request's options.
MAX_OPTION_BYTES = 1024
MAX_TRACEPARENT_BYTES = 128
MAX_TRACESTATE_BYTES = 512


def check_lengths(**fields: str) -> None:
    """Raise RequestError for a field that exceeds MAX_BYTES_BY_FIELD."""
    for name, text in fields.items():
        if (size_bytes := len(text.encode())) > MAX_BYTES_BY_FIELD[name]:
            message = f"{name} has {size_bytes} bytes; expected at most {MAX_BYTES_BY_FIELD[name]}"
            raise RequestError("invalid_request", message)


def format_options(options: Mapping[str, str]) -> str:
    """Return the value of the header Vireo-Options."""
    size_bytes = 0
    for name, value in options.items():
        if not isinstance(name, str) or not isinstance(value, str):
            raise TypeError(f"the name or the value of option {name!r} is not a str")
        size_bytes += len(name.encode()) + len(value.encode())
    if size_bytes > MAX_OPTION_BYTES:
        message = f"the options have {size_bytes} bytes; expected at most {MAX_OPTION_BYTES}"
        raise RequestError("invalid_request", message)
    return ",".join(f"{quote(name, '')}={quote(value, '')}" for name, value in options.items())


def format_trace_headers(traceparent: str, tracestate: str) -> dict[str, str]:
    """Return the part of a trace context that a gateway keeps."""
    if (
        not re.fullmatch("[!-~]+", traceparent.strip(" "))
        or len(traceparent) > MAX_TRACEPARENT_BYTES
    ):
        return {}
    if len(tracestate) > MAX_TRACESTATE_BYTES:
        tracestate = tracestate[: MAX_TRACESTATE_BYTES + 1].rpartition(",")[0]
    if not re.fullmatch("[ -~]+", tracestate):
        return {"Traceparent": traceparent}
    return {"Traceparent": traceparent, "Tracestate": tracestate}
