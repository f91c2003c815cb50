"""Submits a backlog to a LogCluster."""
import concurrent.futures, time
from log_cluster import describe_answer


def submit_backlog(cluster, stream: str, request_count: int, payload: bytes = b"x", prefix: str = "backlog") -> list[str]:
    """Return the keys once all requests are accepted. A refused one is sent again."""
    end = time.monotonic() + 60

    def submit_request(index: int) -> str:
        while (answer := cluster.call("POST", f"{prefix}{index}", payload, "wait=accept", stream=stream))["http_status"] not in (200, 202):
            assert time.monotonic() < end, f"request {index} of the backlog is still {describe_answer(answer)}"
            time.sleep(0.05)
        return answer["key"]

    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        return list(pool.map(submit_request, range(request_count)))


def send_paced(cluster, stream: str, rate: float, seconds: float, payload: bytes = b"x", query: str = "") -> list[str]:
    """Return "on_time", "late" or a code for each request, in order."""
    def submit_request(key: str) -> str:
        answer = cluster.call("POST", key, payload, query, stream=stream, timeout=10)
        return ("late" if answer["late"] else "on_time") if answer.get("status") == "succeeded" else describe_answer(answer)

    with concurrent.futures.ThreadPoolExecutor(256) as pool:
        futures = [(time.sleep(1 / rate), pool.submit(submit_request, str(time.monotonic_ns())))[1] for _ in range(int(rate * seconds))]
    return [future.result() for future in futures]
