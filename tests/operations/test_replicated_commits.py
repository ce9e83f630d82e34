"""The coordinator reports no commit that PostgreSQL's synchronous replica lacks."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from deployment import Deployment
from fleet import make_rows

import coreset
from history.postgresql import PostgresqlServer
from polling import wait_until


@pytest.mark.parametrize("signal_function", ["pg_terminate_backend", "pg_cancel_backend"])
def test_job_is_not_reported_after_an_interrupted_wait_for_the_replica(tmp_path, signal_function):
    with (
        PostgresqlServer() as primary,
        PostgresqlServer(primary) as replica,
        Deployment(tmp_path, f'postgresql_url = "{primary.url}"') as deployment,
        ThreadPoolExecutor() as executor,
    ):
        primary.set_parameter("client_min_messages", "error")
        primary.set_parameter("synchronous_standby_names", "*")
        wait_until(lambda: primary.run_statement("SELECT sync_state FROM pg_stat_replication") == "sync")
        deployment.start_nodes(make_rows(300))
        client = deployment.create_client(retry_seconds=1)

        def list_reported_jobs():
            jobs = []
            for _ in range(2):
                with suppress(coreset.UnavailableError):
                    jobs.append(client.submit_job(2, idempotency_key="night"))
                with suppress(coreset.UnavailableError):
                    jobs.extend(client.list_jobs())
            return jobs

        replica.crash()
        reported_jobs = executor.submit(list_reported_jobs)
        while not reported_jobs.done():
            # As a takeover or a restart does, this makes each waiting commit visible.
            primary.run_statement(f"SELECT {signal_function}(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
        replica.start()
        assert reported_jobs.result() == []
        client = deployment.create_client()
        assert client.wait_for_job(client.submit_job(2, idempotency_key="night")["job_id"])["state"] == "done"


def test_job_continues_after_a_failover_has_undone_its_final_state(tmp_path):
    with (
        PostgresqlServer() as primary,
        PostgresqlServer(primary) as replica,
        Deployment(
            tmp_path, f'postgresql_url = "host={primary.directory},{replica.directory} user=coreset dbname=postgres"'
        ) as deployment,
        ThreadPoolExecutor() as executor,
    ):
        primary.set_parameter("synchronous_standby_names", "*")
        wait_until(lambda: primary.run_statement("SELECT sync_state FROM pg_stat_replication") == "sync")
        deployment.start_nodes(make_rows(300))
        deployment.stop_node("b")
        client = deployment.create_client()
        job_id = client.submit_job(2)["job_id"]
        wait_until(lambda: client.get_job(job_id)["blocking_nodes"])
        replica.crash()
        cancellation = executor.submit(deployment.create_client(retry_seconds=8).cancel_job, job_id)

        def expose_cancellation():
            primary.run_statement("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
            return cancellation.done() or primary.run_statement("SELECT is_final FROM jobs") == "1"

        wait_until(expose_cancellation)
        # The job continues, and stores a blob.
        deployment.restart_nodes("b")
        assert isinstance(cancellation.exception(), coreset.UnavailableError)
        primary.crash()
        replica.start()
        replica.promote_replica()
        wait_until(lambda: client.get_job(job_id)["is_released"])
        state = client.get_job(job_id)["state"]
        primary.start()
        assert state in {"done", "cancelled"}
