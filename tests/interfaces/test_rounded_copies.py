"""Inputs with equal float32 rows count once if they are copies, and each once if their source values differ."""

import numpy as np
import pytest
from test_rounding_offsets import DATE, NANOSECONDS, SECONDS, finish_job, make_frame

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


@pytest.mark.parametrize("max_revenue", [1e6, 1e8])
def test_replica_from_a_csv_export_counts_once(cluster, tmp_path, max_revenue):
    parquet_path, csv_path = write_both_formats(make_float32_frame(max_revenue), tmp_path)
    ingest_rows(cluster, parquet_path)
    ingest_replica_rows(cluster, csv_path)
    assert count_job_rows(cluster) == 3000


@pytest.mark.parametrize("max_revenue", [1e6, 1e8])
def test_keyed_replica_from_a_csv_export_is_accepted(cluster, tmp_path, max_revenue):
    parquet_path, csv_path = write_both_formats(make_float32_frame(max_revenue), tmp_path)
    ingest_rows(cluster, parquet_path, key="load")
    ingest_replica_rows(cluster, csv_path, key="load")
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


def count_site_rows(cluster):
    return sum(version["row_count"] for version in cluster.client.list_versions())


@pytest.mark.parametrize("options", [{}, {"allow_precision_loss": True}], ids=str)
@pytest.mark.parametrize(
    "values",
    [
        [DATE, DATE + 1, DATE + 2],
        [SECONDS - 33, SECONDS, SECONDS + 1],
        [NANOSECONDS, NANOSECONDS + 10**6],
        [SECONDS + np.arange(3000) % 5, SECONDS + np.arange(3000) % 5 + 5],
    ],
    ids=["dates", "seconds", "nanoseconds", "varying_seconds"],
)
def test_each_source_value_counts_once_in_any_format_and_order(cluster, tmp_path, values, options):
    paths = []
    for index, value in enumerate(values):
        (tmp_path / str(index)).mkdir()
        paths.append(write_both_formats(make_frame(value), tmp_path / str(index)))
        assert ingest_rows(cluster, paths[-1][0], **options)["row_count"] == 3000 * len(paths)
    for count, (parquet_path, csv_path) in enumerate(reversed(paths), 1):
        for path in (csv_path, parquet_path):
            assert ingest_replica_rows(cluster, path, **options)["row_count"] == 3000 * count
        ingest_rows(cluster, csv_path, **options)
    ingest_rows(cluster, [csv_path for _, csv_path in paths], **options)
    assert count_site_rows(cluster) == 3000 * len(values)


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


def test_append_of_an_old_and_a_new_date_is_refused(cluster, tmp_path):
    ingest_rows(cluster, make_frame(DATE))
    for value in (DATE, DATE + 1):
        make_frame(value).to_parquet(tmp_path / f"{value}.parquet")
    with pytest.raises(coreset.ConflictError, match=f"{DATE + 1}.parquet is new"):
        ingest_rows(cluster, tmp_path)


def test_key_is_refused_for_another_date(cluster):
    ingest_rows(cluster, make_frame(DATE), key="load")
    for ingest in (ingest_rows, ingest_replica_rows):
        with pytest.raises(coreset.ConflictError, match="other rows"):
            ingest(cluster, make_frame(DATE + 1), key="load")


def test_append_of_a_dropped_date_counts_beside_a_partition_of_equal_float32_rows(cluster):
    for value in (DATE, DATE + 1):
        ingest_rows(cluster, make_frame(value), partition=str(value))
    coreset.drop_partitions(str(DATE + 1), site=cluster.site_names[0], config_path=cluster.config_path)
    for _ in range(2):
        assert ingest_rows(cluster, make_frame(DATE + 1))["row_count"] == 6000


@pytest.mark.parametrize("keys", [[None, None], ["first", "second"]], ids=str)
def test_float32_replica_copies_each_append(cluster, keys):
    for ingest, dtype in ((ingest_rows, np.float64), (ingest_replica_rows, np.float32)) * 2:
        for value, key in zip((DATE, DATE + 1), keys, strict=True):
            report = ingest(cluster, make_frame(value).to_numpy(dtype), key=key)
        assert report["row_count"] == count_site_rows(cluster) == 6000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the extremes of large columns are compared")
@pytest.mark.parametrize(
    "values", [[1000.10001, 1000.10002], [np.tile([0, value, SECONDS], 1000) for value in (DATE, DATE + 1)]]
)
def test_appends_that_differ_only_in_small_or_inner_values_each_count_once(cluster, values):
    for value in values:
        ingest_rows(cluster, make_frame(value))
    assert count_site_rows(cluster) == 6000
