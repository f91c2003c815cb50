#!/usr/bin/env python3
"""CF7: the documented nginx must stop sending calls to a frozen gateway. --control freezes none."""
import os
from support import *

ATTEMPT_TIMEOUT_SECONDS = 5  # that of the SDKs
with CountingChain([{"name": "s", "deadline": "2s", "reserved_rate": 50}]) as cluster:
    http_port, _ = start_documented_nginx(cluster, lambda config: config)
    if not IS_CONTROL:
        cluster.gateway.send_signal(signal.SIGSTOP)
        os.waitpid(cluster.gateway.pid, os.WUNTRACED)
    timeout_count = 0
    for index in range(8):
        try:
            send_http(http_port, "POST", "/v1/streams/s/requests", cluster.token, b"x", f"k{index}", ATTEMPT_TIMEOUT_SECONDS)
        except TimeoutError:
            timeout_count += 1
print(timeout_count, "of 8 calls timed out")
sys.exit(timeout_count > 2)
