"""Sends paced requests to a LogCluster."""
import concurrent.futures, time
from log_cluster import describe_answer


def send_paced(cluster, stream: str, rate: float, seconds: float, payload: bytes = b"x", query: str = "") -> list[str]:
    """Return "on_time", "late" or a code for each request, in order."""
    def submit_request(key: str) -> str:
        answer = cluster.call("POST", key, payload, query, stream=stream, timeout=10)
        return ("late" if answer["late"] else "on_time") if answer.get("status") == "succeeded" else describe_answer(answer)

    with concurrent.futures.ThreadPoolExecutor(256) as pool:
        futures = [(time.sleep(1 / rate), pool.submit(submit_request, str(time.monotonic_ns())))[1] for _ in range(int(rate * seconds))]
    return [future.result() for future in futures]
