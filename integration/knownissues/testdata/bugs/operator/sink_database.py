"""A PostgreSQL server and a workload for the sink. Needs initdb, postgres and psql from PATH or from "pg_config --bindir"."""
import urllib.parse

from deployment import *

streams = [{"name": "s", "deadline": "10s"}]


def find_program(name: str) -> str:
    directory = subprocess.run(["pg_config", "--bindir"], capture_output=True, text=True).stdout.strip() if shutil.which("pg_config") else ""
    return shutil.which(name, path=directory) or shutil.which(name) or fail_setup(f"{name} is not installed")


def start_database(cluster: Deployment, source_url: str | None = None) -> str:
    """Start PostgreSQL with a random password, or as a physical copy of source_url, and return its URL."""
    directory = pathlib.Path(cluster.enter_context(tempfile.TemporaryDirectory()))
    port, password, user = find_port(), uuid.uuid4().hex, "postgres" if os.geteuid() == 0 else None
    (directory / "password").write_text(password)
    if user:
        shutil.chown(directory, user)
    options = {"user": user, "cwd": directory, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    if source_url:
        password = urllib.parse.urlsplit(source_url).password
        subprocess.run([find_program("pg_basebackup"), "-D", "data", "-d", source_url, "--checkpoint", "fast", "--no-sync"], check=True, **options)
    else:
        subprocess.run([find_program("initdb"), "-D", "data", "-U", "vireo", "-E", "UTF8", "-A", "scram-sha-256",
                        "--pwfile", "password", "--no-sync"], check=True, **options)
    server = subprocess.Popen([find_program("postgres"), "-D", "data", "-p", str(port), "-h", "127.0.0.1", "-k", ""], **options)
    cluster.callback(lambda: (server.send_signal(signal.SIGINT), server.wait()))
    url = f"postgres://vireo:{password}@127.0.0.1:{port}/postgres"
    wait_until(lambda: query_database(url, "SELECT 1"))
    return url


def query_database(url: str, statement: str) -> list[str]:
    return subprocess.run([find_program("psql"), "-XAtc", statement, url], capture_output=True, text=True).stdout.split()


def handle_batch(items: list[dict]) -> list[dict]:
    return [{"output": item["payload"], "effect": item["payload"]} for item in items]


def complete_requests(cluster: Deployment, prefix: str, count: int) -> set[str]:
    keys = {f"{prefix}-{index}" for index in range(count)}
    for key in keys:
        cluster.complete_request(key)
    return keys


def list_missing_keys(database_url: str, keys: set[str], timeout: float = 10) -> set[str]:
    deadline = time.monotonic() + timeout
    while (missing := keys - set(query_database(database_url, "SELECT key FROM vireo_effects"))) and time.monotonic() < deadline:
        time.sleep(0.2)
    return missing
