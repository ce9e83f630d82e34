"""What becomes of jobs when the job store returns to a backup."""

import sqlite3
from contextlib import closing

import pytest
from deployment import Deployment
from fleet import make_rows

import coreset


def copy_database(source_path, target_path):
    with closing(sqlite3.connect(source_path)) as source, closing(sqlite3.connect(target_path)) as target:
        source.backup(target)


def test_job_that_was_pinning_in_a_backup_runs_again_on_the_same_rows(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.write_config("ab")
        deployment.restart_nodes("a", "b", "relay", "main")
        deployment.ingest_rows("a", make_rows(100))
        client = deployment.create_client()
        job_id = client.submit_job(2, site_timeout_seconds=60)["job_id"]
        copy_database(tmp_path / "jobs.sqlite", tmp_path / "backup.sqlite")
        deployment.ingest_rows("b", make_rows(200))
        expected_digest = client.wait_for_job(job_id)["result"]["digest"]
        deployment.ingest_rows("b", make_rows(50))

        # Only the coordinator restarts, so the relay and the sites still have the job's sessions.
        deployment.stop_node("main")
        copy_database(tmp_path / "backup.sqlite", tmp_path / "jobs.sqlite")
        deployment.restart_nodes("main")
        assert client.wait_for_job(job_id)["result"]["digest"] == expected_digest
        assert deployment.count_clustered_rows() == 350


def test_deleted_job_stays_deleted_and_a_later_job_is_listed_as_lost(fleet, tmp_path):
    fleet.ingest_everywhere(100)
    deleted_id = fleet.run_job()["job_id"]
    fleet.back_up_job_store(tmp_path / "backup.sqlite")
    fleet.client.delete_job(deleted_id)
    lost_id = fleet.run_job()["job_id"]
    fleet.restore_job_store(tmp_path / "backup.sqlite")

    with pytest.raises(coreset.NotFoundError, match="deleted"):
        fleet.client.fetch_report(deleted_id)
    (lost_job,) = fleet.client.list_jobs()
    assert (lost_job["job_id"], lost_job["error"]["code"]) == (lost_id, "data_loss")
    assert fleet.run_job()["point_count"] == 300
