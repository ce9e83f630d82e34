"""Reports, listings and purges with a job store whose catalog has damaged key columns."""

import sqlite3
from contextlib import closing

import pytest
from fleet import make_rows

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


def damage_job_store(fleet, statement):
    with fleet.stop_nodes(), closing(sqlite3.connect(fleet.directory / "jobs.sqlite")) as database, database:
        assert database.execute(statement, (fleet.A,)).rowcount == 1


@pytest.mark.parametrize("damage", ["dataset = 'defaul|'", "site = 'east/q'"])
def test_list_of_partitions_never_omits_a_sites_rows(fleet, damage):
    def list_row_counts():
        return {site["site"]: site["row_count"] for site in fleet.client.list_partitions()}

    fleet.ingest_everywhere(10, partition="day1")
    damage_job_store(fleet, f"UPDATE catalog_sites SET {damage} WHERE site = ?")
    assert list_row_counts() == dict.fromkeys(fleet.SITES, 10)
    fleet.ingest_everywhere(5, partition="day2")
    with fleet.stop_nodes():
        pass
    assert list_row_counts() == dict.fromkeys(fleet.SITES, 15)
    assert fleet.client.list_datasets() == ["default"]
    assert fleet.run_job()["point_count"] == 45


@pytest.mark.parametrize(
    "damage", ["dataset = 'defaul|'", "site = 'east/q'", "name = 'day9'", "added_version = 3", "removed_version = 1"]
)
def test_purge_lists_the_jobs_of_a_partition_with_a_damaged_key(fleet, damage):
    fleet.ingest_everywhere(10, partition="day1")
    job_id = fleet.run_job()["job_id"]
    fleet.ingest_everywhere(20, partition="day1")
    damage_job_store(fleet, f"UPDATE catalog_partitions SET {damage} WHERE added_version = 1 AND site = ?")
    assert fleet.ingest_rows(fleet.A, make_rows(5), partition="day1", purge=True)["affected_job_ids"] == [job_id]
    assert fleet.run_job()["point_count"] == 45
