"""Segment IDs, drift and profiles that depend on a conversion of standardized centers, or on many moved centers."""

import subprocess

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import coreset
from harness.product import build_command


def fit_model(fleet, rows, output_directory, **options):
    """Returns the model and the report of a job on `rows`."""
    fleet.ingest_rows(fleet.A, rows, replace=True)
    job_id = fleet.run_json("submit", wait=True, allow_empty_sites=True, **options)["job_id"]
    report = fleet.run_json("fetch", job_id, output_directory=output_directory)
    return coreset.CoresetKMeans.load(output_directory / "model.cbor"), report


@pytest.mark.parametrize("file_name", ["centers.npy", "model.cbor"])
def test_saved_standardized_cosine_centers_keep_their_ids(fleet, tmp_path, file_name):
    random = np.random.default_rng(0)
    means = 100 + 5 * random.normal(size=(30, 4)) @ random.normal(size=(4, 256))

    def make_rows(shares):
        return means[random.choice(30, 6000, p=shares)] + 0.5 * random.normal(size=(6000, 256))

    options = {"k": 30, "standardize": True, "metric": "cosine"}
    first, _ = fit_model(fleet, make_rows(None), tmp_path / "first", **options)
    rows = make_rows(random.dirichlet(np.full(30, 10)))
    second, _ = fit_model(fleet, rows, tmp_path / "second", initial_centers=tmp_path / "first" / file_name, **options)
    assert np.mean(first.predict(rows) != second.predict(rows)) < 0.01


def test_profile_of_a_standardized_cosine_job_has_no_centers(fleet, rows, tmp_path):
    model, _ = fit_model(fleet, rows, tmp_path / "model", k=4, standardize=True, metric="cosine")
    job_id = fleet.run_json("assign", model.job_id_)["job_id"]
    assert fleet.client.fetch_profile(job_id)["centers"] is None
    fleet.run_command("profile", job_id, output=tmp_path / "segments.parquet")
    segments = pq.read_table(tmp_path / "segments.parquet").to_pydict()
    assert segments["row_count"] == [300] * 4
    assert "feature_0" not in segments


def test_cosine_warm_start_names_a_constant_column_that_falls(fleet, tmp_path):
    random = np.random.default_rng(0)
    means = random.normal(size=(20, 6)) * random.uniform(0.5, 2, (20, 1))
    features = random.choice(means, 6000) + 0.02 * random.normal(size=(6000, 6))
    first_rows, second_rows = (np.c_[features, np.full(6000, day)] for day in (31, 1))
    first, _ = fit_model(fleet, first_rows, tmp_path / "first", k=20, metric="cosine")
    _, report = fit_model(fleet, second_rows, tmp_path / "second", k=20, metric="cosine", warm_start=first.job_id_)
    assert report["drift"]["relocated_ids"] == list(range(20))
    assert "column 6" in report["segment_warning"]


def end_discounts(fleet, tmp_path, k, *, is_from_file, **options):
    """Returns both models' labels and the later one's drift, on rows whose widest column has become 0."""
    random = np.random.default_rng(0)
    means = np.c_[random.normal(size=(k, 12)), random.uniform(0, 1000, k)]
    rows = random.choice(means, 6000) + 0.05 * random.normal(size=(6000, 13))
    first, _ = fit_model(fleet, rows, tmp_path / "first", k=k, **options)
    first_labels = first.predict(rows)
    rows[:, -1] = 0
    start = {"initial_centers": tmp_path / "first"} if is_from_file else {"warm_start": first.job_id_}
    second, report = fit_model(fleet, rows, tmp_path / "second", k=k, **options, **start)
    return first_labels, second.predict(rows), report["drift"]


@pytest.mark.parametrize("standardize", [False, True])
def test_many_segments_keep_their_ids_if_a_wide_column_becomes_zero(fleet, tmp_path, standardize):
    first_labels, labels, _ = end_discounts(fleet, tmp_path, 200, is_from_file=False, standardize=standardize)
    assert np.mean(first_labels != labels) < 0.01


def test_standardized_job_from_saved_centers_reports_no_changed_share(fleet, tmp_path):
    assert end_discounts(fleet, tmp_path, 20, is_from_file=True, standardize=True)[2]["changed_row_share"] is None


@pytest.mark.parametrize("increase", [100, 500])
def test_warm_start_keeps_its_ids_if_both_price_tiers_rise(fleet, tmp_path, increase):
    random = np.random.default_rng(0)
    segments = np.arange(3000) % 20
    features = 3 * random.normal(size=(20, 8))[segments] + 0.1 * random.normal(size=(3000, 8))
    first_rows, second_rows = (np.c_[features, np.where(segments < 15, 500, 1000) + offset] for offset in (0, increase))
    first, _ = fit_model(fleet, first_rows, tmp_path / "first", k=20)
    second, report = fit_model(fleet, second_rows, tmp_path / "second", k=20, warm_start=first.job_id_)
    assert "column 8" in report["segment_warning"]
    assert np.mean(first.predict(first_rows) != second.predict(second_rows)) < 0.01


def test_every_interface_names_the_column_of_a_mismatch(fleet, rows):
    fleet.ingest_rows(fleet.A, pa.table(list(rows.T), names=["a", "b", "price", "d", "e", "f"]))
    job_id = fleet.run_job(8, allow_empty_sites=True)["job_id"]
    centers = rows[:4] + np.array([0, 0, 500, 0, 0, 0])
    with pytest.warns(UserWarning, match='column "price"'):
        report = fleet.finish_job(fleet.client.recluster_job(job_id, 4, initial_centers=centers))
    assert report["drift"]["relocated_ids"] == [0, 1, 2, 3]
    command = build_command("status", report["job_id"], config=fleet.config_path)
    assert report["segment_warning"] in subprocess.run(command, capture_output=True, text=True, check=True).stderr


@pytest.mark.parametrize("source_kind", ["array", "file"])
@pytest.mark.parametrize(("offset", "scales"), [(100, [1, 50, 2]), (0, [3, 3, 3]), (0, [1, 1, 50]), (0, [0.3, 1, 1])])
def test_standardized_centers_as_initial_centers_give_a_message_about_units(tmp_path, source_kind, offset, scales):
    source = rows = offset + np.random.default_rng(0).normal(size=(5000, 3)) * scales
    if source_kind == "file":
        np.save(source := tmp_path / "rows.npy", rows)
    first = coreset.CoresetKMeans(10, standardize=True, thread_count=2).fit(source)
    second = coreset.CoresetKMeans(10, standardize=True, init=first.cluster_centers_, thread_count=2)
    with pytest.warns(UserWarning, match="are in standardized units"):
        second.fit(source)
    assert second.report_["drift"]["relocated_ids"] == list(range(10))

    second.set_params(init=first.cluster_centers_ * first.feature_scale_ + first.feature_mean_).fit(source)
    assert second.report_["segment_warning"] is None
    assert np.mean(first.labels_ != second.labels_) < 0.01
