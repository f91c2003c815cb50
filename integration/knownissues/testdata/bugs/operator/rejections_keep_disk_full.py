#!/usr/bin/env python3
"""A cell resumes once its webhook receivers work again (REF11).

Expired outcomes fill disks of 384 MiB while two sinks are down. Their receivers then answer 400 for 80 s, and 200 afterwards. --control has one sink.
"""
import concurrent.futures, os, sys
sys.dont_write_bytecode = True
if "IS_IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "IS_IN_NAMESPACE": "1"})
sys.path.insert(0, "integration/knownissues/testdata/bugs/operator")
from deployment import *

RESULT, SINK_NAMES, status = base64.b64encode(os.urandom(200_000)).decode(), ["a"] if IS_CONTROL else ["a", "b"], 400


class MountedDeployment(Deployment):
    def start_log_node(self, name):
        directory = self.get_data_directory(name)
        original = directory.rename(directory.with_suffix(".original"))
        directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=384m", "none", directory], check=True)
        self.callback(subprocess.run, ["umount", directory])
        subprocess.run(["cp", "-a", f"{original}/.", directory], check=True)
        return super().start_log_node(name)


def fill_disks(_):
    for _ in range(25):
        wait_until(lambda: cluster.submit() == "storage_full", 120)
        time.sleep(0.1)


def start_sinks():
    for name in SINK_NAMES:
        cluster.start_process(name, "sink", "webhook", "--name", name, "--stream", "s", "--webhook-url", url + name, "--secret-file", "secret")


url = serve_http(lambda *_: (status, b"", {}))
streams = [{"name": "s", "deadline": "60s", "reserved_rate": 100, "outcome_feed": True, "retention": "2s"}]
with MountedDeployment([{"name": "model", "effect": "none"}], streams) as cluster:
    (cluster.directory / "secret").write_text("whsec_" + base64.b64encode(bytes(32)).decode())
    cluster.start_stage_worker("model", cluster.serve_batches(lambda items: [{"output": RESULT} for _ in items]))
    cluster.complete_request("first")
    start_sinks()
    wait_until(lambda: cluster.run_command("sink", "list")[1].count("127.0.0.1") == len(SINK_NAMES))
    cluster.stop_processes(*SINK_NAMES)
    list(concurrent.futures.ThreadPoolExecutor(8).map(fill_disks, range(8)))
    start_sinks()
    time.sleep(80)
    status, ends_at = 200, time.monotonic() + 100
    while (code := cluster.submit()) != "succeeded" and time.monotonic() < ends_at:
        time.sleep(5)
    print(cluster.check_command("sink", "list"))
print(f"after the receivers' recovery: expected succeeded, got {code}")
sys.exit(code != "succeeded")
