"""Reports from a job store whose history of partitions is damaged outside of its checksums."""

import sqlite3
from contextlib import closing

import pytest

import coreset


@pytest.mark.parametrize("damage", ["dataset = 'defaul|'", "added_version = 3", "removed_version = 2"])
def test_report_never_omits_a_partition(fleet, damage):
    for day in (1, 2):
        fleet.ingest_everywhere(10 * day, partition=f"day{day}")
    job_id = fleet.run_job()["job_id"]
    with closing(sqlite3.connect(fleet.directory / "jobs.sqlite", timeout=60)) as database, database:
        database.execute(f"UPDATE catalog_partitions SET {damage} WHERE name = 'day2' AND site = ?", (fleet.A,))
    with pytest.raises(coreset.DataLossError, match=f"site={fleet.A}"):
        fleet.client.fetch_report(job_id)
