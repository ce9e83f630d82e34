"""Restores of a job store whose catalog contradicts what the sites have ingested since."""

import numpy as np
import pytest
from fleet import Fleet, make_rows, write_table

import coreset

A, B, C = Fleet.SITES


def ingest_table(fleet, site, partition, row_count, names="xyz"):
    columns = dict(zip(names, make_rows(row_count).T, strict=True)) | {"id": 1000 * row_count + np.arange(row_count)}
    path = write_table(fleet.directory.parent / f"{row_count}.parquet", **columns)
    fleet.ingest_rows(site, path, partition=partition, id_column="id")


def drop_partition(fleet, site, name):
    coreset.drop_partitions(name, site=site, config_path=fleet.config_path)


def accept_sites(fleet, *sites):
    for site in sites:
        fleet.run_command("site-accept", site=site)
    fleet.client.confirm_restore()


@pytest.mark.parametrize(("row_counts", "names"), [((30, 40), "uvw"), ((20, 10), "xyz")], ids=["columns", "files"])
def test_sites_are_accepted_after_they_changed_columns_or_exchanged_files(fleet, tmp_path, row_counts, names):
    ingest_table(fleet, A, "1", 10)
    ingest_table(fleet, B, "1", 20)
    fleet.back_up_job_store(tmp_path / "backup.sqlite")
    for site in (A, B):
        drop_partition(fleet, site, "1")
    for site, row_count in zip((A, B), row_counts, strict=True):
        ingest_table(fleet, site, "2", row_count, names)
    fleet.restore_job_store(tmp_path / "backup.sqlite")
    accept_sites(fleet, A, B)
    report = fleet.run_job(allow_empty_sites=True)
    assert (report["point_count"], report["feature_names"]) == (sum(row_counts), list(names))


@pytest.mark.parametrize(("row_count", "names", "message"), [(20, "uvw", "columns differ"), (10, "xyz", "count twice")])
def test_job_is_refused_if_a_lost_ingest_conflicts_with_a_later_one(fleet, tmp_path, row_count, names, message):
    fleet.back_up_job_store(tmp_path / "backup.sqlite")
    ingest_table(fleet, A, "1", 10)
    fleet.restore_job_store(tmp_path / "backup.sqlite")
    ingest_table(fleet, B, "1", row_count, names)
    with fleet.stop_nodes():  # The next leader cannot tell that ingest from one in the backup.
        pass
    accept_sites(fleet, A)
    fleet.expect_refusal(message, allow_empty_sites=True)
    ingest_table(fleet, B, "1", 30)
    assert fleet.run_job(allow_empty_sites=True)["point_count"] == 40
