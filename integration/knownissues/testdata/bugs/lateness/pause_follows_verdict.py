#!/usr/bin/env python3
"""K5a: a pause of the gateway between its verdict and its write must not leave a late response with late false (B3).

strace holds the response's system call at its entry, and the whole gateway is stopped from then until after the deadline.
--control stops the gateway before the stage returns, which is before the verdict.
"""
from timing import *

DEADLINE_SECONDS, PAUSE_SECONDS = 10, 11
is_released = threading.Event()


def wait_for_release(payload: bytes) -> bytes:
    if payload == b"target":
        is_released.wait()
    return payload


with CountingChain([{"name": "s", "deadline": f"{DEADLINE_SECONDS}s", "reserved_rate": 5}], wait_for_release) as cluster:
    cluster.complete_request("warm-up")
    connection = TimedConnection(cluster.port)
    sent_at = connection.send_data(format_post(cluster, b"target"))
    wait_until(lambda: b"target" in cluster.payloads)
    if IS_CONTROL:
        pause_process(cluster.gateway, PAUSE_SECONDS)
        is_released.set()
    else:
        sockets = subprocess.check_output(["ss", "--tcp", "--extended", f"dport = {connection.socket.getsockname()[1]}"], text=True)
        inode = re.findall(r"ino:(\d+)", sockets)[0]
        trace_path = cluster.directory / "trace"
        tracer = subprocess.Popen(["strace", "--follow-forks", f"--attach={cluster.gateway.pid}", f"--output={trace_path}", "--signal=none",
                                   f"--trace-path=socket:[{inode}]", "--trace=write", f"--inject=write:delay_enter={PAUSE_SECONDS}s:when=1"],
                                  stderr=subprocess.PIPE, text=True)
        cluster.callback(tracer.kill)
        require("attached" in (line := tracer.stderr.readline()), line)
        is_released.set()
        wait_until(lambda: "200 OK" in trace_path.read_text())
        cluster.gateway.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        cluster.gateway.send_signal(signal.SIGCONT)
    answer, received_at = connection.read_message()
verdicts = Verdicts()
verdicts.add_answer("response", answer, received_at - sent_at)
verdicts.report_and_exit()
