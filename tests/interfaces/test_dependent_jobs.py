"""Deleting a job that another one needs."""

import sqlite3
from contextlib import closing

from polling import wait_until


def test_deleted_job_is_erased_after_its_only_dependent_is_cancelled(fleet):
    def count_blobs(job_id):
        with closing(sqlite3.connect(fleet.directory / "jobs.sqlite")) as database:
            return database.execute("SELECT COUNT(*) FROM blobs WHERE job_id = ?", (job_id,)).fetchone()[0]

    fleet.ingest_everywhere(20)
    source_id = fleet.run_job()["job_id"]
    dependent_id = fleet.client.submit_job(2, warm_start_job_id=source_id, last_partition="late")["job_id"]
    fleet.client.delete_job(source_id)
    assert count_blobs(source_id) > 0
    fleet.client.cancel_job(dependent_id)
    wait_until(lambda: count_blobs(source_id) == 0)
