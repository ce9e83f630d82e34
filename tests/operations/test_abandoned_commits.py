"""The coordinator ends the commits that it abandons while PostgreSQL's synchronous replica is down."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from deployment import Deployment
from fleet import make_rows

import coreset
from history.postgresql import PostgresqlServer
from polling import wait_until


@pytest.fixture
def replicated_deployment(tmp_path):
    with (
        PostgresqlServer() as primary,
        PostgresqlServer(primary) as replica,
        Deployment(tmp_path, f'postgresql_url = "{primary.url}"') as deployment,
    ):
        primary.set_parameter("synchronous_standby_names", "*")
        wait_until(lambda: primary.run_statement("SELECT sync_state FROM pg_stat_replication") == "sync")
        deployment.start_nodes(make_rows(300))
        yield primary, replica, deployment


def list_waiting_backends(primary):
    return set(primary.run_statement("SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'").split())


def wait_for_reload(primary):
    """Waits until one more transaction waits for the replica. None follows a request that wrote nothing."""
    earlier_backends = list_waiting_backends(primary)
    deadline = time.monotonic() + 15
    wait_until(lambda: list_waiting_backends(primary) - earlier_backends or time.monotonic() > deadline)


def test_deletion_completes_after_an_outage_of_the_replica(replicated_deployment):
    primary, replica, deployment = replicated_deployment
    client = deployment.create_client()
    # The leader removes results in the order of their job IDs, and the source's must be first.
    while True:
        source_id = client.wait_for_job(client.submit_job(3)["job_id"])["job_id"]
        dependent_id = client.wait_for_job(client.submit_job(3, warm_start_job_id=source_id)["job_id"])["job_id"]
        if source_id < dependent_id:
            break
        client.delete_job(dependent_id)
        client.delete_job(source_id)
    wait_until(lambda: primary.run_statement("SELECT min(is_released) FROM jobs") == "1")
    client.delete_job(source_id)
    # The row lock makes the outage start at the update of the source's record.
    with (
        ThreadPoolExecutor() as executor,
        subprocess.Popen(["psql", "-XAtq", primary.url], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as session,
    ):
        session.stdin.write(f"BEGIN; SELECT 1 FROM jobs WHERE job_id = '{source_id}' FOR UPDATE;\n".encode())
        session.stdin.flush()
        session.stdout.readline()
        deletion = executor.submit(deployment.create_client(retry_seconds=0).delete_job, dependent_id)
        wait_until(lambda: primary.run_statement("SELECT 1 FROM pg_locks WHERE NOT granted"))
        time.sleep(1)
        replica.crash()
    assert isinstance(deletion.exception(), coreset.UnavailableError)
    wait_for_reload(primary)
    time.sleep(2)
    primary.crash()
    primary.start()
    replica.start()
    client.delete_job(dependent_id)
    wait_until(lambda: primary.run_statement("SELECT count(*) FROM blobs") == "0")


def test_cancellation_that_reported_a_failure_takes_effect(replicated_deployment):
    primary, replica, deployment = replicated_deployment
    client = deployment.create_client()
    job_id = client.submit_job(2, last_partition="tomorrow")["job_id"]
    wait_until(lambda: client.get_job(job_id)["blocking_nodes"])
    replica.crash()
    with pytest.raises(coreset.UnavailableError):
        deployment.create_client(retry_seconds=0).cancel_job(job_id)
    wait_for_reload(primary)
    replica.start()
    states = client.list_jobs()[0]["state"], client.get_job(job_id)["state"]
    assert states != ("cancelled", "pinning")
    # The request writes nothing if it arrives after the lease has expired.
    expected_state = "cancelled" if primary.run_statement("SELECT is_final FROM jobs FOR SHARE") == "1" else "pinning"
    wait_until(lambda: client.get_job(job_id)["state"] == expected_state)


def test_connections_do_not_accumulate_while_the_replica_is_down(replicated_deployment):
    primary, replica, deployment = replicated_deployment
    deployment.create_client().submit_job(2, last_partition="tomorrow")
    replica.crash()
    with pytest.raises(coreset.UnavailableError):
        deployment.create_client(retry_seconds=0).submit_job(2)
    for _ in range(3):
        backends = list_waiting_backends(primary)
        # One renewal of the lease stays. Its row lock keeps later renewals from committing.
        wait_until(lambda backends=backends: len(backends & list_waiting_backends(primary)) <= 1)
    replica.start()
