"""A stage that obeys payloads of the form "STAGE ACTION", and appends its name to its input."""

import json
import os
import sys
import time

from vireo import stage

NAME = sys.argv[1]


@stage.per_item
def obey_payload(item: stage.Item) -> stage.Result | bytes:
    match item.payload.decode().removeprefix(NAME + " "):
        case "fail":
            raise stage.StageError("corrupt document")
        case "fail once" if item.attempt == 1:
            raise stage.StageError("busy", retryable=True)
        case "return options":
            return stage.Result(json.dumps(item.options).encode(), final=True)
        case "end":
            return stage.Result(b"ended", final=True)
        case "skip":
            return stage.Result(b"skipped;", skip_to="second")
        case "skip back":
            return stage.Result(b"", skip_to="first")
        case "sleep":
            time.sleep(0.5)
        case "crash":
            os._exit(1)
        case "hang once" if item.attempt == 1:
            time.sleep(3600)
    trace_context = item.traceparent + item.tracestate
    return item.input + f"{NAME}:{item.type}:{item.size_bytes}:{trace_context};".encode()


stage.serve(obey_payload)
