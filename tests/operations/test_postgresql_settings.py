"""The job store on PostgreSQL servers whose roles or encoding differ from the defaults."""

import subprocess

import pytest
from deployment import Deployment
from fleet import make_rows
from interface_support import run_job

import coreset
from history.postgresql import PostgresqlServer
from polling import wait_until


def test_takeover_aborts_a_transaction_of_a_user_with_a_default_role(tmp_path):
    with PostgresqlServer() as server:
        server.run_statement(
            "CREATE ROLE app; CREATE SCHEMA app AUTHORIZATION app;"
            " CREATE ROLE svc LOGIN IN ROLE app; ALTER ROLE svc SET role app"
        )
        url = f"{server.url} user=svc"
        with (
            Deployment(tmp_path, f'postgresql_url = "{url}"') as deployment,
            subprocess.Popen(["psql", "-Xq", url], stdin=subprocess.PIPE, bufsize=0) as paused_leader,
        ):
            deployment.start_nodes(make_rows(300))
            deployment.stop_node("main")
            # The locks of a leader that is paused while it inserts a job.
            paused_leader.stdin.write(
                b"BEGIN; SELECT pg_advisory_xact_lock_shared(hashtext('coreset writer'), hashtext(current_schema()));"
                b" SELECT version FROM schema_version FOR UPDATE;\n"
            )
            writer_count_query = "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid'"
            wait_until(lambda: server.run_statement(writer_count_query) == "1")
            deployment.restart_nodes("main")
            assert run_job(deployment.create_client(retry_seconds=10))["result"]["point_count"] == 300
        assert server.run_statement("SELECT DISTINCT tableowner FROM pg_tables WHERE schemaname = 'app'") == "app"


def test_name_outside_the_database_encoding_is_an_invalid_argument(tmp_path):
    with PostgresqlServer() as server:
        server.run_statement("CREATE DATABASE latin ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
        with Deployment(tmp_path, f'postgresql_url = "{server.url} dbname=latin"') as deployment:
            deployment.start_nodes(make_rows(300))
            client = deployment.create_client(retry_seconds=5)
            for send_request in (
                lambda: client.submit_job(2, idempotency_key="東京"),
                lambda: client.list_jobs(search="東京"),
            ):
                with pytest.raises(coreset.InvalidArgumentError, match=r"LATIN1.*UTF8 database"):
                    send_request()
            assert run_job(client, idempotency_key="café")["state"] == "done"


def test_statement_that_the_server_always_rejects_is_not_reported_as_retryable(tmp_path):
    with PostgresqlServer() as server, Deployment(tmp_path, f'postgresql_url = "{server.url}"') as deployment:
        deployment.start_nodes(make_rows(300))
        server.run_statement("ALTER TABLE jobs REPLICA IDENTITY NOTHING; CREATE PUBLICATION changes FOR TABLE jobs")
        with pytest.raises(coreset.CoresetError, match="replica identity") as error:
            deployment.create_client(retry_seconds=1).submit_job(2)
        assert not isinstance(error.value, coreset.UnavailableError)
