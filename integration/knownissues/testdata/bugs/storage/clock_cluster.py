"""A cluster whose nodes can run different binaries."""
import base64, collections, concurrent.futures, contextlib, json, os, random, signal, socket, subprocess, sys, threading, time, uuid
sys.dont_write_bytecode = True
import log_cluster
from log_cluster import IS_CONTROL, VIREO, LogCluster, count_answers, describe_answer, run_case, wait_until

OLD_VIREO = os.environ.get("OLD_VIREO")


class ClockCluster(LogCluster):
    """A node runs binary_by_name[name] if that is set."""

    def __enter__(self):
        self.binary_by_name = {}
        return super().__enter__()

    def start_node(self, role, name, *flags):
        command = [self.binary_by_name.get(name, VIREO), role, "--cluster-dir", f"c/{role}", "--name", name, *flags]
        with open(self.directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log,
                                       env={**os.environ, "HOME": str(self.directory), "VIREO_SHARED_MACHINE": "1"})
        self.callback(lambda: (process.kill(), process.wait()))
        self.processes[name] = process


def echo_items(items):
    return [{"output": item["payload"]} for item in items]


def enter_mount_namespace():
    if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
        os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"})


def mount_disk(cluster, name, size_mib):
    directory = cluster.get_data_directory(name)
    original = directory.rename(directory.with_suffix(".original"))
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "none", directory], check=True)
    cluster.callback(subprocess.run, ["umount", directory])
    subprocess.run(["cp", "-a", f"{original}/.", directory], check=True)


def submit_requests(cluster, payload, request_count):
    """Resend after each refusal except storage_full, and print the answers."""
    def submit_request(_):
        key, end = uuid.uuid4().hex, time.monotonic() + 60
        while time.monotonic() < end:
            answer = cluster.call("POST", key, payload, "wait=accept")
            if answer["http_status"] in (200, 202) or describe_answer(answer) == "storage_full":
                return answer
            time.sleep(0.05)
        raise RuntimeError(f"request {key} was not accepted: {answer}")

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        print("answers:", count_answers(pool.map(submit_request, range(request_count))))


def count_log_node_exits(cluster):
    """Restart the log nodes that exit, as a supervisor would, until 10 exits or 20 s without progress."""
    exit_count, last_error, end, previous, changed_at = 0, "", time.monotonic() + 150, None, time.monotonic()
    while exit_count < 10 and time.monotonic() < min(end, changed_at + 20):
        for name in [name for name in cluster.addresses if not cluster.is_running(name)]:
            lines = cluster.read_log(name).replace(str(cluster.directory), "").splitlines()
            exit_count, last_error = exit_count + 1, next((line for line in reversed(lines) if "no space left" in line), lines[-1])
            cluster.start_log_node(name)
        leader = cluster.find_leader()
        if (unfinished_count := leader and cluster.read_node_metric(leader, "vireo_unfinished_requests")) != previous:
            previous, changed_at = unfinished_count, time.monotonic()
        time.sleep(1)
    print(last_error[:250])
    print(f"exits of log nodes: {exit_count}; leader: {leader}; unfinished: {previous}; a read answers {describe_answer(cluster.call('GET', 'absent', timeout=10))}")
    return exit_count
