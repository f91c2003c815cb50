#!/usr/bin/env python3
"""BU1: one bulk submission of 1,000 requests of 3 KB to a background stream must be accepted while one other request is unfinished.

--control has no other request.
"""
from traffic import *

STREAMS = [{"name": "s", "deadline": "10m"}, {"name": "import", "class": "background", "deadline": "1h"}]

with LoadedChain([{"name": "model", "effect": "none", "timeout": "5m"}], STREAMS) as cluster:
    cluster.start_workers("model", 2, lambda item: 200 * (item["stream"] == "s"))
    cluster.wait_for_workers(2)
    stream = "import" if IS_CONTROL else "s"
    wait_until(lambda: cluster.submit(query="wait=accept", stream=stream) == "accepted")
    time.sleep(1)
    body = json.dumps({"requests": [{"key": f"k{index}", "text": "x" * 3000} for index in range(1000)]})
    answers = cluster.call_gateway("POST", "/v1/streams/import/bulk", body)["answers"]
codes = collections.Counter(map(get_code, answers))
print(dict(codes))
sys.exit(codes["overloaded"] > 0)
