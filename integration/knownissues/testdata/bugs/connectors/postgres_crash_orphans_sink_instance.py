#!/usr/bin/env python3
"""NCL4 (EFF9, EFF14; docs/effects.md, "Failovers and copies"): PostgreSQL crashes and restarts at its address, and the effect feed stops expiring.

Two sinks run for availability, each through its own PgBouncer. PostgreSQL crashes up to eight times. --control gives both sinks the same PgBouncer.
"""
import itertools
import pathlib
import signal
import subprocess
import threading
import time

from connector_cluster import IS_CONTROL, Cluster, Database, find_port, poll_until, run_case, wait_until


def start_pooler(database: Database) -> str:
    """Return the database's URL at a new PgBouncer."""
    port, directory = find_port(), pathlib.Path(database.directory)
    (directory / "users.txt").write_text('"vireo" ""\n')
    (directory / f"{port}.ini").write_text(
        f"[databases]\npostgres = host=127.0.0.1 port={database.port}\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n"
        f"auth_type = trust\nauth_file = {directory}/users.txt\npool_mode = transaction\nserver_login_retry = 1\n")
    process = subprocess.Popen(["pgbouncer", directory / f"{port}.ini"], user="nobody", cwd="/", stderr=subprocess.DEVNULL)
    database.callback(lambda: (process.kill(), process.wait()))
    url = f"postgres://vireo@127.0.0.1:{port}/postgres"
    wait_until(lambda: subprocess.run([database.programs / "psql", "-X", url, "-c", "SELECT 1"], capture_output=True).returncode == 0)
    return url


def check_case() -> tuple[bool, str]:
    stages = [{"name": "index", "effect": "transactional", "handler": lambda item: {"output": "", "effect": item["payload"]}}]
    with Database() as database, Cluster(stages, [{"name": "search", "deadline": "2s", "retention": "1s"}]) as cluster:
        urls = 2 * [start_pooler(database)] if IS_CONTROL else [start_pooler(database), start_pooler(database)]
        for index, url in enumerate(urls):
            cluster.start_command("sink", "postgres", "--database-url", url, log_name=f"sink-{index}")
            wait_until(lambda: "copying effects" in cluster.read_log(f"sink-{index}"))
        has_stopped = threading.Event()

        def submit_requests() -> None:
            for index in itertools.takewhile(lambda _: not has_stopped.wait(0.05), itertools.count()):
                cluster.submit_request("search", f"document-{index}")

        def has_lagging_instance() -> bool:
            return "--instance" in cluster.run_command("status")[1]

        load = threading.Thread(target=submit_requests, daemon=True)
        load.start()
        time.sleep(2)
        for crash_count in range(1, 9):
            database.stop_server(signal.SIGQUIT)
            database.start_server()
            if poll_until(has_lagging_instance, 4):
                break
        time.sleep(5)
        has_stopped.set()
        load.join()
        time.sleep(5)
        print(cluster.run_command("sink", "list")[1], *(line for line in cluster.run_command("status")[1].splitlines() if "--instance" in line))
        return has_lagging_instance(), f"after {crash_count} crashes, the table has {database.run_query('SELECT count(*) FROM vireo_effects')[0]} effects"


run_case(check_case)
