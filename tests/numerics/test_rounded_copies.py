"""Copies of values that float32 rounds count once."""

from contextlib import nullcontext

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


def expect_rounding_conflict():
    return pytest.raises(coreset.ConflictError, match=r"only before rounding to float32.*pass a new --key$")


def write_both_formats(frame, directory):
    frame.to_parquet(directory / "rows.parquet")
    frame.to_csv(directory / "rows.csv", index=False)
    return directory / "rows.parquet", directory / "rows.csv"


def make_float32_frame(max_revenue):
    revenue = np.random.default_rng(1).uniform(0, max_revenue, 3000)
    return make_frame(0)[["x", "y"]].assign(revenue=revenue).astype(np.float32).assign(visits=np.arange(3000) % 7)


@pytest.mark.parametrize("max_revenue", [1e6, 1e8])
def test_csv_export_of_a_float32_column_is_added_only_with_a_new_key(cluster, tmp_path, max_revenue):
    parquet_path, csv_path = write_both_formats(make_float32_frame(max_revenue), tmp_path)
    ingest_rows(cluster, parquet_path)
    with expect_rounding_conflict():
        ingest_rows(cluster, csv_path)
    assert count_job_rows(cluster) == 3000
    assert ingest_rows(cluster, csv_path, key="other rows")["added_row_count"] == 3000
    assert ingest_rows(cluster, csv_path)["added_row_count"] == 0
    assert count_job_rows(cluster) == 6000


@pytest.mark.parametrize("options", [{}, {"partition": "day"}, {"replace": True}], ids=str)
@pytest.mark.parametrize("key", [None, "load"])
def test_replica_from_a_csv_export_changes_nothing(cluster, tmp_path, key, options):
    parquet_path, csv_path = write_both_formats(make_float32_frame(1e6), tmp_path)
    ingest_rows(cluster, parquet_path, key=key, **options)
    with pytest.raises(coreset.ConflictError, match='key="load" was used') if key else expect_rounding_conflict():
        ingest_replica_rows(cluster, csv_path, key=key, **options)
    assert ingest_replica_rows(cluster, parquet_path, key=key, **options)["version"] == 1
    assert count_job_rows(cluster) == 3000


@pytest.mark.parametrize("max_time", [10**15, NANOSECONDS])
def test_copy_of_an_int64_column_counts_once(cluster, tmp_path, max_time):
    frame = make_frame(np.random.default_rng(1).integers(max_time // 2, max_time, 100).repeat(30))
    ingest_rows(cluster, write_both_formats(frame, tmp_path)[0])
    with nullcontext() if max_time < 2**53 else expect_rounding_conflict():
        ingest_rows(cluster, frame.astype(np.float64))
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
    first_path, second_path = paths[::step]
    ingest_rows(cluster, first_path)
    with expect_rounding_conflict():
        ingest_rows(cluster, second_path)
    assert ingest_rows(cluster, first_path)["row_count"] == 3000


@pytest.mark.parametrize("dtypes", [(np.float32, np.float64), (np.float64, np.float32)])
@pytest.mark.parametrize("step", [1, -1])
def test_float32_copy_with_an_integer_column_counts_once_in_any_order(cluster, dtypes, step):
    first, second = (make_frame(float(DATE)).astype(dtype).assign(visits=np.arange(3000) % 7) for dtype in dtypes)
    ingest_rows(cluster, first)
    with expect_rounding_conflict():
        ingest_rows(cluster, second[::step])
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
