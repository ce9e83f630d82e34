"""Reports from a job store whose history of partitions is damaged outside of its checksums."""

import sqlite3
from contextlib import closing, suppress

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


@pytest.mark.xfail(strict=True, reason="No checksum covers the key columns of catalog_sites")
def test_list_of_partitions_never_omits_a_sites_rows(fleet):
    fleet.ingest_everywhere(10, partition="day1")
    with fleet.stop_nodes(), closing(sqlite3.connect(fleet.directory / "jobs.sqlite")) as database, database:
        database.execute("UPDATE catalog_sites SET dataset = 'defaul|' WHERE site = ?", (fleet.A,))
    with suppress(coreset.DataLossError):
        assert sum(site["row_count"] for site in fleet.client.list_partitions()) == 30
