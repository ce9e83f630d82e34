"""Segment IDs, drift and profiles that depend on a conversion of standardized centers, or on many moved centers."""

import numpy as np
import pytest

import coreset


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cosine job keeps no lengths of its segments")
@pytest.mark.parametrize("constant_column_count", [0, 64])
def test_profile_of_a_standardized_cosine_job_has_centers_near_their_rows(fleet, tmp_path, constant_column_count):
    random = np.random.default_rng(0)
    features = random.choice(100 + 10 * random.normal(size=(8, 64)), 8000) + random.normal(size=(8000, 64))
    rows = np.c_[features, np.full((8000, constant_column_count), 0.1)]
    model, _ = fit_model(fleet, rows, tmp_path / "model", k=8, standardize=True, metric="cosine")
    centers = np.array(fleet.client.fetch_profile(fleet.run_json("assign", model.job_id_)["job_id"])["centers"])
    labels = model.predict(rows)
    means = np.array([rows[labels == label].mean(axis=0) for label in range(8)])
    assert np.linalg.norm(centers - means) < 0.15 * np.linalg.norm(means - rows.mean(axis=0))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unit centers do not show a constant column")
def test_cosine_warm_start_keeps_its_ids_if_a_constant_column_falls(fleet, tmp_path):
    random = np.random.default_rng(0)
    means = random.normal(size=(20, 6)) * random.uniform(0.5, 2, (20, 1))
    features = random.choice(means, 6000) + 0.02 * random.normal(size=(6000, 6))
    first_rows, second_rows = (np.c_[features, np.full(6000, day)] for day in (31, 1))
    first, _ = fit_model(fleet, first_rows, tmp_path / "first", k=20, metric="cosine")
    second, _ = fit_model(fleet, second_rows, tmp_path / "second", k=20, metric="cosine", warm_start=first.job_id_)
    assert np.mean(first.predict(first_rows) != second.predict(second_rows)) < 0.01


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


takes_nearest_id = pytest.mark.xfail(strict=True, raises=AssertionError, reason="another tier's centers are nearer")


@pytest.mark.parametrize("increase", [100, pytest.param(500, marks=takes_nearest_id)])
def test_warm_start_keeps_its_ids_if_both_price_tiers_rise(fleet, tmp_path, increase):
    random = np.random.default_rng(0)
    segments = np.arange(3000) % 20
    features = 3 * random.normal(size=(20, 8))[segments] + 0.1 * random.normal(size=(3000, 8))
    first_rows, second_rows = (np.c_[features, np.where(segments < 15, 500, 1000) + offset] for offset in (0, increase))
    first, _ = fit_model(fleet, first_rows, tmp_path / "first", k=20)
    second, _ = fit_model(fleet, second_rows, tmp_path / "second", k=20, warm_start=first.job_id_)
    assert np.mean(first.predict(first_rows) != second.predict(second_rows)) < 0.01
