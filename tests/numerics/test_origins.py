"""Columns that are narrow beside their distance from 0 give the float64 answer through every interface."""

import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest
from rounded_rows import DATE, SECONDS, compute_cost, finish_job, make_frame

import coreset
from harness.product import run_command

CLOSE_VALUES = [[20300111, 20300112, 20300113], [200000.01, 200000.02, 200000.03], [1000.10001, 1000.10002, 1000.1]]


@pytest.fixture
def cluster():
    with coreset.LocalCluster(site_count=2, region_count=1, thread_count=2) as cluster:
        yield cluster


def ingest_rows(cluster, rows, site_index=0, **options):
    return coreset.ingest_rows(rows, site=cluster.site_names[site_index], config_path=cluster.config_path, **options)


def run_job(cluster, k, **options):
    return finish_job(cluster, cluster.client.submit_job(k, allow_empty_sites=True, **options))


def make_bursts(row_count=6000):
    """Row i is in burst i % 3. The bursts are 40 seconds apart, and float32 values there 128."""
    random = np.random.default_rng(0)
    times = SECONDS + 40 * (np.arange(row_count) % 3) + random.normal(size=row_count)
    return pd.DataFrame({"time": times, "size": random.normal(size=row_count)})


def assert_labels_are_bursts(labels):
    np.testing.assert_array_equal(labels, np.resize(labels[:3], len(labels)))
    assert len(set(labels[:3])) == 3


@pytest.mark.parametrize("division", ["rows", "files", "partitions", "sites"])
@pytest.mark.parametrize("values", CLOSE_VALUES, ids=str)
def test_values_that_float32_merges_get_their_own_centers(cluster, tmp_path, values, division):
    parts = [np.c_[np.arange(300) % 2, np.full(300, value)] for value in values]
    if division == "rows":
        ingest_rows(cluster, np.concatenate(parts))
    for index, part in enumerate(parts):
        pd.DataFrame(part, columns=["visits", "price"]).to_csv(tmp_path / f"{index}.csv", index=False)
        if division in ("partitions", "sites"):
            ingest_rows(cluster, part, index % 2 if division == "sites" else 0, partition=str(index))
    if division == "files":
        ingest_rows(cluster, tmp_path)
    output = run_job(cluster, 6)
    np.testing.assert_allclose(np.sort(output.centers[:, 1]), np.repeat(sorted(values), 2), rtol=1e-13)
    assert output.report["estimated_cost"] == 0
    assert output.report["rounding_cost"] < 1e-9
    assert (
        finish_job(cluster, cluster.client.assign_labels(output.report["job_id"])).report["cluster_sizes"] == [150] * 6
    )
    merged = finish_job(cluster, cluster.client.recluster_job(output.report["job_id"], 2))
    assert merged.report["estimated_cost"] == pytest.approx(compute_cost(np.concatenate(parts), merged.centers), 1e-4)


@pytest.mark.parametrize("values", [[20300111, 0], [200000.01, 200000.02, 0]], ids=str)
def test_cost_of_zero_has_a_bound_if_a_wide_column_is_rounded(cluster, values):
    rows = np.repeat(values, 300)[:, None]
    ingest_rows(cluster, rows)
    output = run_job(cluster, 3)
    assert output.report["estimated_cost"] == 0
    assert output.report["rounding_cost"] == pytest.approx(compute_cost(rows, output.centers))
    assert output.report["rounding_cost"] > 0


@pytest.mark.parametrize("options", [{}, {"standardize": True}, {"metric": "cosine"}], ids=str)
@pytest.mark.parametrize("values", [[9.99, 10.49, 10.99], [9.99, 19.99, 4.99]], ids=str)
def test_equal_values_of_partitions_with_different_origins_fit_exactly(cluster, values, options):
    for index, partition_values in enumerate([values, values[:1], values[1:]]):
        ingest_rows(cluster, np.tile([[value, 7] for value in partition_values], (50, 1)), partition=str(index))
    job_id = run_job(cluster, 3, **options).report["job_id"]
    assert finish_job(cluster, cluster.client.assign_labels(job_id)).report["cluster_sizes"] == [100] * 3


@pytest.mark.parametrize("options", [{}, {"standardize": True}, {"metric": "cosine"}], ids=str)
def test_job_assign_and_predict_agree_with_the_fit_in_memory(cluster, tmp_path, options):
    frame = make_bursts().assign(size=lambda frame: frame["size"] + 40 * (frame.index % 3))
    ingest_rows(cluster, frame[:3000], partition="a")
    ingest_rows(cluster, frame[3000:], partition="b")
    in_memory = coreset.CoresetKMeans(3, **options).fit(frame)
    assert_labels_are_bursts(in_memory.labels_)
    report = run_job(cluster, 3, **options).report
    assert report["estimated_cost"] == pytest.approx(in_memory.inertia_, rel=0.01, abs=0)
    assigned = finish_job(cluster, cluster.client.assign_labels(report["job_id"])).report
    assert assigned["exact_cost"] == pytest.approx(in_memory.inertia_, rel=0.01, abs=0)

    config = {"config": cluster.config_path}
    run_command(
        "export-labels", assigned["job_id"], site=cluster.site_names[0], output=tmp_path / "a.parquet", **config
    )
    run_command("fetch", report["job_id"], output_directory=tmp_path / "output", **config)
    labels = pq.read_table(tmp_path / "a.parquet")["label"].to_numpy()
    assert_labels_are_bursts(labels)
    np.testing.assert_array_equal(coreset.CoresetKMeans.load(tmp_path / "output/model.cbor").predict(frame), labels)


def test_solve_resolves_unix_times(tmp_path):
    rows = make_bursts().to_numpy()
    np.save(tmp_path / "rows.npy", rows)
    run_command("solve", points=tmp_path / "rows.npy", k=3, output=tmp_path / "centers.npy")
    assert compute_cost(rows, np.load(tmp_path / "centers.npy")) == pytest.approx(2 * len(rows), rel=0.05)


def test_fit_in_memory_resolves_a_large_cosine_offset():
    rows = make_frame(0).to_numpy() + 20 * np.eye(3)[np.arange(3000) % 3] + 1e9
    assert_labels_are_bursts(coreset.CoresetKMeans(3, metric="cosine").fit(rows).labels_)


def test_assign_resolves_later_rows_that_float32_merges(cluster):
    rows = 2**30 + np.repeat([[0.0], [1024], [2048]], 100, axis=0)
    ingest_rows(cluster, rows)
    output = run_job(cluster, 3)
    later_rows = rows + np.arange(300)[:, None] % 20
    ingest_rows(cluster, later_rows, dataset="later")
    job = cluster.client.assign_labels(output.report["job_id"], dataset="later", allow_empty_sites=True)
    assert finish_job(cluster, job).report["exact_cost"] == compute_cost(later_rows, output.centers)


@pytest.mark.parametrize("first_time", [SECONDS - 33, 0], ids=["narrow", "wide"])
def test_result_does_not_depend_on_the_format_the_files_or_the_storage(cluster, tmp_path, first_time):
    """The first rows are exact in float32, so that a flat file can hold them."""
    rows = make_bursts(200_000).to_numpy().round(2) * [1, 3000]
    rows[:1000] = np.float32(np.c_[np.full(1000, first_time), rows[:1000, 1]])
    frame = pd.DataFrame(rows, columns=["time", "size"])
    frame.to_parquet(tmp_path / "rows.parquet", row_group_size=30_000)
    frame.to_csv(tmp_path / "rows.csv", index=False)
    pd.DataFrame({"vector": list(rows)}).to_parquet(tmp_path / "vectors.parquet", row_group_size=30_000)
    (tmp_path / "parts").mkdir()
    for index, part in enumerate([np.float32(rows[:1000]), rows[1000:1001], rows[1001:]]):
        np.save(tmp_path / f"parts/{index}.npy", part)
    inputs = [(frame, False)] + [
        (tmp_path / name, register)
        for name in ("rows.parquet", "vectors.parquet", "rows.csv", "parts")
        for register in (False, True)
    ]
    digests = set()
    for index, (source, register) in enumerate(inputs):
        ingest_rows(cluster, source, dataset=f"copy-{index}", register=register)
        report = run_job(cluster, 4, dataset=f"copy-{index}", epsilon=0.2).report
        assigned = finish_job(cluster, cluster.client.assign_labels(report["job_id"])).report
        digests.add((report["versions"][0]["digest"], report["digest"], assigned["digest"]))
    assert len(digests) == 1


def test_change_of_a_registered_date_that_float32_hides_is_detected(cluster, tmp_path):
    path = tmp_path / "rows.npy"
    np.save(path, make_frame(DATE).to_numpy())
    ingest_rows(cluster, path, register=True)
    np.save(path, make_frame(DATE + 2).to_numpy())
    with pytest.raises(coreset.CoresetError, match="has changed since ingest"):
        run_job(cluster, 3, site_timeout_seconds=2)


def test_column_with_only_float64_noise_is_not_scaled_by_a_job(cluster):
    ingest_rows(cluster, make_frame(np.resize([0.1 + 0.2, 0.3], 3000)))
    assert run_job(cluster, 3, standardize=True).report["feature_scale"][2] == 1


def test_next_day_of_a_window_keeps_the_cached_rows(cluster):
    def ingest_day(day):
        rows = np.random.default_rng(day).normal(size=(4000, 8)) * 100
        ingest_rows(cluster, np.c_[rows, np.full(4000, DATE - 30 + day)], partition=f"{day:02}")

    for day in range(20):
        ingest_day(day)
    job_id = run_job(cluster, 8).report["job_id"]
    ingest_day(20)
    reuse = run_job(cluster, 8, warm_start_job_id=job_id).report["reuse"]
    assert reuse["row_count"] > 0
