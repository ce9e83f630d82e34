"""Commands during a dump of a PostgreSQL job store, and the tables of the jobs that a restore loses."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from fleet import make_rows
from restorable_deployment import RestorableDeployment

from harness.product import run_command
from history.postgresql import PostgresqlServer
from polling import wait_until


def wait_for_dropped_table(server, job_id):
    wait_until(lambda: not server.run_statement(f"SELECT to_regclass('coreset_chunks_{job_id.encode().hex()}')"))


def test_purge_succeeds_during_a_dump(tmp_path):
    with PostgresqlServer() as server, RestorableDeployment(tmp_path, server) as deployment:
        deployment.start_nodes(make_rows(300))
        deployment.ingest_rows("a", make_rows(200_000), partition="day")
        client = deployment.create_client()
        for seed in range(3):
            client.wait_for_job(client.submit_job(20, seed=seed, allow_empty_sites=True)["job_id"])
        deployment.stop_node("b")
        job_id = client.submit_job(3, allow_empty_sites=True)["job_id"]
        wait_until(lambda: client.get_job(job_id)["blocking_nodes"])
        # The dump keeps its locks while nothing reads its output.
        with subprocess.Popen(["pg_dump", server.url], stdout=subprocess.PIPE) as dump:
            dump.stdout.read(1)
            client.cancel_job(job_id)
            deployment.restart_nodes("b")
            output = run_command(
                "drop-partition", "day", config=deployment.config_path, site="a", purge=True, retry_seconds=1, json=True
            )
            assert json.loads(output)["affected_job_ids"].count(job_id) == 1
            client.delete_job(job_id)
        wait_for_dropped_table(server, job_id)


def add_dump_padding(server):
    """Makes a dump exceed its pipe's buffer, so that it keeps its locks while nothing reads its output."""
    server.run_statement("CREATE TABLE padding AS SELECT md5(i::text) FROM generate_series(1, 100000) i")


def test_cancelled_job_is_released_during_a_dump(tmp_path):
    with PostgresqlServer() as server, RestorableDeployment(tmp_path, server) as deployment:
        deployment.start_nodes(make_rows(300))
        deployment.stop_node("b")
        client = deployment.create_client()
        job_id = client.submit_job(2)["job_id"]
        wait_until(lambda: client.get_job(job_id)["blocking_nodes"])
        deployment.ingest_rows("a", make_rows(30), replace=True)
        assert deployment.count_row_files("a") == 2
        add_dump_padding(server)
        with subprocess.Popen(["pg_dump", server.url], stdout=subprocess.PIPE) as dump:
            dump.stdout.read(1)
            client.cancel_job(job_id)
            wait_until(lambda: deployment.count_row_files("a") == 1)
        wait_for_dropped_table(server, job_id)


def test_purge_succeeds_during_a_dump_after_a_restore_has_removed_a_job(tmp_path):
    with PostgresqlServer() as server, RestorableDeployment(tmp_path, server) as deployment:
        deployment.start_nodes(make_rows(300))
        deployment.ingest_rows("a", make_rows(30), partition="day")
        deployment.back_up_job_store()
        deployment.count_clustered_rows()
        deployment.restore_job_store()
        client = deployment.create_client()
        assert sum(version["row_count"] for version in client.list_versions()) == 330
        add_dump_padding(server)
        with subprocess.Popen(["pg_dump", server.url], stdout=subprocess.PIPE) as dump:
            dump.stdout.read(1)
            run_command("drop-partition", "day", config=deployment.config_path, site="a", purge=True, retry_seconds=1)
        assert sum(version["row_count"] for version in client.list_versions()) == 300


def test_dump_succeeds_if_a_job_is_deleted_as_it_starts(tmp_path):
    with PostgresqlServer() as server, RestorableDeployment(tmp_path, server) as deployment:
        # A dump locks the oldest table first, so a lock on that suspends it after its listing.
        server.run_statement("CREATE TABLE oldest_table ()")
        deployment.start_nodes(make_rows(300))
        client = deployment.create_client()
        job_id = client.wait_for_job(client.submit_job(2)["job_id"])["job_id"]
        lock_count_query = "SELECT count(*) FROM pg_locks WHERE relation = 'oldest_table'::regclass"
        with (
            ThreadPoolExecutor() as executor,
            subprocess.Popen(["psql", "-Xq", server.url], stdin=subprocess.PIPE, bufsize=0) as session,
        ):
            session.stdin.write(b"BEGIN; LOCK oldest_table;\n")
            wait_until(lambda: server.run_statement(lock_count_query) == "1")
            dump = executor.submit(deployment.back_up_job_store)
            wait_until(lambda: server.run_statement(lock_count_query) == "2")
            client.delete_job(job_id)
            deployment.wait_for_log("main", "until pg_dump")
        dump.result()
        wait_for_dropped_table(server, job_id)


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_purge_succeeds_during_a_dump_that_started_before_the_leader_of_a_restored_store(tmp_path, has_new_leader):
    with PostgresqlServer() as server, RestorableDeployment(tmp_path, server) as deployment:
        deployment.start_nodes(make_rows(300))
        deployment.ingest_rows("a", make_rows(30), partition="day")
        deployment.back_up_job_store()
        deployment.count_clustered_rows()
        (job,) = deployment.create_client().list_jobs()
        deployment.load_backup()
        add_dump_padding(server)
        with subprocess.Popen(["pg_dump", server.url], stdout=subprocess.PIPE) as dump:
            dump.stdout.read(1)
            deployment.restart_nodes("main")
            assert sum(version["row_count"] for version in deployment.create_client().list_versions()) == 330
            run_command("drop-partition", "day", config=deployment.config_path, site="a", purge=True, retry_seconds=1)
            if has_new_leader:
                deployment.restart_nodes("main")
        wait_for_dropped_table(server, job["job_id"])


def test_store_in_the_schema_of_its_role_is_restored_after_a_job(tmp_path):
    with PostgresqlServer() as server, RestorableDeployment(tmp_path, server) as deployment:
        server.run_statement("CREATE SCHEMA service")
        server.run_statement("ALTER ROLE CURRENT_USER SET search_path = service")
        deployment.start_nodes(make_rows(300))
        deployment.back_up_job_store()
        deployment.count_clustered_rows()
        deployment.load_backup("--schema=service")
        deployment.restart_nodes("main")
        client = deployment.create_client()
        (lost_job,) = client.list_jobs()
        assert lost_job["error"]["code"] == "data_loss"
        assert deployment.count_clustered_rows() == 300


def test_tables_of_lost_jobs_are_dropped_if_their_locks_exceed_the_lock_table(tmp_path):
    with PostgresqlServer() as server, RestorableDeployment(tmp_path, server) as deployment:
        server.set_parameter("max_locks_per_transaction", "10")
        server.crash()
        server.start()
        deployment.start_nodes(make_rows(300))
        deployment.back_up_job_store()
        deployment.count_clustered_rows()
        table_query = "SELECT tablename FROM pg_tables WHERE tablename LIKE 'coreset_chunks%'"
        lost_table = server.run_statement(table_query)
        deployment.load_backup()
        server.run_statement(
            "DO $$ BEGIN FOR job_id IN 1..800 LOOP"
            f" EXECUTE format('CREATE TABLE coreset_chunks_%s (LIKE {lost_table} INCLUDING ALL)',"
            " encode(job_id::text::bytea, 'hex')); COMMIT; END LOOP; END $$"
        )
        deployment.restart_nodes("main")
        wait_until(lambda: not server.run_statement(table_query))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A dump lists a table whose drop is being committed")
def test_dump_succeeds_if_it_starts_while_a_drop_commits(tmp_path):
    with PostgresqlServer() as server, RestorableDeployment(tmp_path, server) as deployment:
        deployment.start_nodes(make_rows(300))
        client = deployment.create_client()
        job_id = client.wait_for_job(client.submit_job(2)["job_id"])["job_id"]
        # Suspends the commit of a drop for as long as the table `suspension` has a row.
        server.run_statement("""
            CREATE TABLE suspension AS SELECT 1 AS value;
            CREATE TABLE drops ();
            CREATE FUNCTION record_drop() RETURNS event_trigger LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO drops DEFAULT VALUES; END';
            CREATE FUNCTION suspend_commit() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN WHILE EXISTS (SELECT FROM suspension) LOOP PERFORM pg_sleep(0.01); END LOOP; RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER suspend_commit AFTER INSERT ON drops INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION suspend_commit();
            CREATE EVENT TRIGGER record_drop ON sql_drop EXECUTE FUNCTION record_drop()
        """)
        client.delete_job(job_id)
        wait_until(lambda: server.run_statement("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        with subprocess.Popen(["pg_dump", server.url], stdout=subprocess.DEVNULL) as dump:
            waiting_query = (
                "SELECT pid FROM pg_stat_activity WHERE application_name = 'pg_dump' AND wait_event = 'relation'"
            )
            wait_until(lambda: dump.poll() is not None or server.run_statement(waiting_query))
            server.run_statement("DELETE FROM suspension")
        assert dump.returncode == 0
