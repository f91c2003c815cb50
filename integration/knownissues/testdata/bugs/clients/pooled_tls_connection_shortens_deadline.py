#!/usr/bin/env python3
"""With fail_late, a request fails once its deadline has passed, never earlier (configuration.md, streams).

A TLS gateway pauses for 3.6 s. Go's HTTP client gives new submissions the connections that earlier calls began to open.
The deadline is 6 s, and the first stage returns 3 s after the pause. --control omits the earlier calls.
"""
from support import *

DEADLINE_SECONDS, is_released = 6, threading.Event()
stages = [{"name": name, "effect": "none"} for name in ("decode", "model")]
cluster = CountingChain([{"name": "s", "deadline": f"{DEADLINE_SECONDS}s", "reserved_rate": 50, "fail_late": True}])
cluster.stages = stages
with cluster:
    is_released.set()
    cluster.start_stage_worker("decode", "--handler-url", cluster.serve_batches(lambda items: is_released.wait() and [{"output": ""} for _ in items]))
    program, certificate = cluster.directory / "program", str(cluster.directory / "tls.pem")
    subprocess.run(["go", "build", "-o", program, pathlib.Path(__file__).with_name("pooled_tls_client.go")], check=True)
    subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -keyout tls.pem -out tls.pem -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1".split(),
                   cwd=cluster.directory, check=True, capture_output=True)
    gateway, port = cluster.start_gateway("--tls-certificate", certificate)
    vireo = import_sdk()
    with vireo.Client(vireo.Config([f"https://127.0.0.1:{port}"], cluster.token, ca_file=certificate)) as client:
        wait_until(lambda: client.submit("s", b"probe").status == "succeeded")
    for _ in range(5):  # a gateway refuses requests until its first grant after the pause
        is_released.clear()
        gateway.send_signal(signal.SIGSTOP)
        variables = {"VIREO_URL": f"https://127.0.0.1:{port}", "VIREO_TOKEN": cluster.token, "SSL_CERT_FILE": certificate}
        with subprocess.Popen([program, "0" if IS_CONTROL else "40"], env=variables, stdout=subprocess.PIPE, text=True) as process:
            process.stdout.readline()
            gateway.send_signal(signal.SIGCONT)
            time.sleep(3)
            is_released.set()
            answers = [(float(seconds), get_code(json.loads(body))) for seconds, body in (line.split(" ", 1) for line in process.stdout)]
        print("seconds and code of each submission:", answers)
        if any(code in ("succeeded", "deadline_exceeded") for _, code in answers):
            break
    else:
        require(False, "no submission was accepted")
early_count = sum(code == "deadline_exceeded" and seconds < DEADLINE_SECONDS for seconds, code in answers)
print(f"failures before the deadline of {DEADLINE_SECONDS} s: expected 0, got {early_count}")
sys.exit(early_count > 0)
