"""The coordinator reports no commit that PostgreSQL's synchronous replica lacks."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from deployment import Deployment
from fleet import make_rows

import coreset
from history.postgresql import PostgresqlServer
from polling import wait_until


def test_job_is_not_reported_after_an_interrupted_wait_for_the_replica(tmp_path):
    with (
        PostgresqlServer() as primary,
        PostgresqlServer(primary) as replica,
        Deployment(tmp_path, f'postgresql_url = "{primary.url}"') as deployment,
        ThreadPoolExecutor() as executor,
    ):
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
            primary.run_statement("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
        replica.start()
        assert reported_jobs.result() == []
        client = deployment.create_client()
        assert client.wait_for_job(client.submit_job(2, idempotency_key="night")["job_id"])["state"] == "done"
