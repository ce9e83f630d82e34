"""Copies of values that float32 rounds count once."""

import pytest
from rounded_rows import DATE, finish_job, make_frame

import coreset


@pytest.fixture
def cluster():
    with coreset.LocalCluster(site_count=2, region_count=1, thread_count=1) as cluster:
        yield cluster


def ingest_rows(cluster, rows, **options):
    options = {"site": cluster.site_names[0], "config_path": cluster.config_path} | options
    return coreset.ingest_rows(rows, **options)


def ingest_replica_rows(cluster, rows, **options):
    return ingest_rows(cluster, rows, site=cluster.site_names[1], replica_of=cluster.site_names[0], **options)


def count_job_rows(cluster):
    return finish_job(cluster, cluster.client.submit_job(3, allow_empty_sites=True)).report["point_count"]


@pytest.mark.parametrize("first_date", [DATE - 100, DATE])
def test_other_division_into_files_counts_once_after_a_replacement(cluster, tmp_path, first_date):
    frame = make_frame(DATE + 1)
    ingest_rows(cluster, make_frame(first_date), partition="current")
    ingest_rows(cluster, frame, partition="current")
    frame[:1000].to_parquet(tmp_path / "0.parquet", index=False)
    frame[1000:].to_parquet(tmp_path / "1.parquet", index=False)
    ingest_rows(cluster, tmp_path)
    assert count_job_rows(cluster) == 3000


@pytest.mark.parametrize("first_date", [DATE - 100, DATE])
def test_unmeasured_replica_of_a_replacement_is_accepted(cluster, first_date):
    for value in (first_date, DATE + 1):
        ingest_rows(cluster, make_frame(value), partition="current")
    ingest_replica_rows(cluster, make_frame(DATE + 1), partition="current", allow_precision_loss=True)
    assert count_job_rows(cluster) == 3000
