#!/usr/bin/env python3
"""An upgraded PostgreSQL sink must continue in the feed that it was copying, and insert each effect once (EFF13, UPG2). Needs PostgreSQL.

This build restores a backup of 05b570c, and its sink skips the gap. The operator rolls back by restoring that backup with 05b570c,
runs that release, and later upgrades in place. If the sink then exits, the script does what its error says.
The table's rows are deleted before the upgrade, as after a trigger has applied them. --control keeps them.
"""
from deployment import *
from sink_database import start_database, query_database, handle_batch, complete_requests, list_missing_keys, streams

OLD_VIREO = subprocess.check_output(["scripts/build-previous-release", "05b570c"], text=True).strip()
with Deployment([{"name": "index", "effect": "transactional"}], streams, binary=OLD_VIREO) as cluster:
    database_url, handler_url = start_database(cluster), cluster.serve_batches(handle_batch)

    def copy_effects(prefix: str) -> bool:
        """Return whether the sink has copied the effects of 10 new requests."""
        cluster.start_stage_worker("index", handler_url, f"worker-{prefix}")
        cluster.start_process("sink", "sink", "postgres", "--database-url", database_url)
        return not list_missing_keys(database_url, complete_requests(cluster, prefix, 10))

    copy_effects("original") or fail_setup("the sink did not copy the first effects")
    query_database(database_url, """CREATE TABLE audit (key text);
        CREATE FUNCTION record_key() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.key); RETURN NEW; END';
        CREATE TRIGGER record_key AFTER INSERT ON vireo_effects FOR EACH ROW EXECUTE FUNCTION record_key()""")
    cluster.check_command("backup", "--output-dir", "backup")
    for cluster.binary, directory in (VIREO, "first"), (OLD_VIREO, "second"):
        cluster.stop_processes()
        cluster.check_command("restore", "--backup", "backup", "--config", "vireo.yaml", "--output-dir", directory)
        cluster.start_nodes(directory)
        if not copy_effects(directory):
            fail_setup(cluster.read_process_log("sink"))
    cluster.stop_processes()
    if not IS_CONTROL:
        query_database(database_url, "DELETE FROM vireo_effects")
    cluster.binary = VIREO
    cluster.start_nodes("second")
    is_copying = copy_effects("upgraded")
    if not is_copying:
        print(cluster.read_process_log("sink").splitlines()[-1])
        query_database(database_url, "DELETE FROM vireo_effects_skipped")
        copy_effects("repaired") or fail_setup("the remedy in the error did not work")
    repeated_count = len(query_database(database_url, "SELECT key FROM audit GROUP BY key HAVING count(*) > 1"))
print(f"the upgraded sink copies: expected True, got {is_copying}; effects whose trigger ran twice: expected 0, got {repeated_count}")
sys.exit(not is_copying or repeated_count > 0)
