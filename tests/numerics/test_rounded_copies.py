"""Copies of large values count once, although their rounding errors differ."""

import numpy as np
import pytest
from rounded_rows import DATE, NANOSECONDS, SECONDS, finish_job, make_frame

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


def write_both_formats(frame, directory):
    frame.to_parquet(directory / "rows.parquet")
    frame.to_csv(directory / "rows.csv", index=False)
    return directory / "rows.parquet", directory / "rows.csv"


def make_float32_frame(max_revenue):
    revenue = np.random.default_rng(1).uniform(0, max_revenue, 3000)
    return make_frame(0)[["x", "y"]].assign(revenue=revenue).astype(np.float32).assign(visits=np.arange(3000) % 7)


@pytest.mark.parametrize("max_revenue", [1e6, 1e8])
def test_csv_export_of_a_float32_column_counts_once(cluster, tmp_path, max_revenue):
    for path in write_both_formats(make_float32_frame(max_revenue), tmp_path):
        ingest_rows(cluster, path)
    assert count_job_rows(cluster) == 3000


@pytest.mark.parametrize("max_time", [10**15, NANOSECONDS])
def test_copy_of_an_int64_column_counts_once(cluster, tmp_path, max_time):
    frame = make_frame(np.random.default_rng(1).integers(max_time // 2, max_time, 100).repeat(30))
    parquet_path, _ = write_both_formats(frame, tmp_path)
    ingest_rows(cluster, parquet_path)
    ingest_rows(cluster, frame.astype(np.float64))
    assert count_job_rows(cluster) == 3000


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


@pytest.mark.parametrize(
    ("value", "float_format"),
    [
        (np.float32(1234567936), None),
        (np.float32(1234567936), "%.9g"),
        (np.float32(9.97e36), None),
        (np.float32(3.4028235e38), "%.9g"),
        (SECONDS + 1 / 3, "%.2f"),
        (float(NANOSECONDS), "%.15g"),
    ],
)
@pytest.mark.parametrize("step", [1, -1])
def test_csv_export_of_a_large_constant_counts_once(cluster, tmp_path, value, float_format, step):
    frame = make_frame(value).astype({"x": int, "y": int})
    paths = write_both_formats(frame, tmp_path)
    frame.to_csv(paths[1], index=False, float_format=float_format)
    for path in paths[::step]:
        assert ingest_rows(cluster, path)["row_count"] == 3000


def test_float32_copy_with_an_integer_column_counts_once(cluster):
    frame = make_frame(float(DATE))
    for copy in (frame, frame.astype(np.float32)):
        assert ingest_rows(cluster, copy.assign(visits=np.arange(3000) % 7))["row_count"] == 3000
