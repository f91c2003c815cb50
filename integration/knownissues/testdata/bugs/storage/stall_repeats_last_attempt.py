#!/usr/bin/env python3
"""A pause of 5 s of the dispatcher during a request's last attempt must not make it run more often than max_attempts (K9).

With --prompt-resend, the request must instead run again soon after the pause has begun, as it should if the dispatcher
had lost power (SD2). --control pauses nothing.
"""
from clock_cluster import *

SETTINGS = """stages: [{name: model, effect: none, timeout: 60s}]
streams: [{name: s, deadline: 2s, reserved_rate: 5}]"""


def check_runs() -> bool:
    start_times: list[float] = []
    may_finish = threading.Event()

    def handle_batch(items: list[dict]) -> list[dict]:
        if items[0]["key"] != "failing":
            return echo_items(items)
        start_times.append(time.monotonic())
        if len(start_times) == 3:
            may_finish.wait()
        return [{"error": {"message": "busy", "retryable": True}}]

    with ClockCluster(SETTINGS) as cluster:
        cluster.initialize()
        cluster.start_nodes()
        cluster.start_node("dispatcher", "dispatcher", "--advertise", f"127.0.0.1:{log_cluster.find_port()}")
        time.sleep(2)
        assert cluster.is_running("dispatcher"), cluster.read_log("dispatcher")
        cluster.start_workers(handle_batch, worker_count=1)
        cluster.wait_until_serving()
        time.sleep(3)
        wait_until(lambda: cluster.call("POST", "failing", b"x", "wait=accept")["http_status"] == 202)
        wait_until(lambda: len(start_times) == 3)
        time.sleep(1)
        if not IS_CONTROL:
            cluster.processes["dispatcher"].send_signal(signal.SIGSTOP)
        paused_at = time.monotonic()
        time.sleep(0.1)
        may_finish.set()
        time.sleep(5)
        cluster.processes["dispatcher"].send_signal(signal.SIGCONT)
        wait_until(lambda: cluster.call("GET", "failing")["http_status"] == 200)
    delays = [start_time - paused_at for start_time in start_times[3:]]
    print(f"seconds from the pause to each run after the third: {delays}")
    return any(delay > 0.8 for delay in delays) if "--prompt-resend" in sys.argv else bool(delays)


run_case(check_runs)
