"""Warm starts after a constant column, such as a snapshot's time, has changed to several values."""

import numpy as np
import pytest

import coreset

MEANS = 5 * np.random.default_rng(0).normal(size=(12, 4))
TODAY, TOMORROW = 1800000000, 1800086400


def make_rows(row_count, time, missing_count=0):
    random = np.random.default_rng(time)
    features = MEANS[random.integers(0, 12, row_count)] + 0.3 * random.normal(size=(row_count, 4))
    return np.c_[features, np.where(np.arange(row_count) < missing_count, 0, time)]


def run_warm_start(fleet, rows, k, **options):
    """Returns the job's drift and the exact number of rows that kept their label."""
    fleet.ingest_rows(fleet.A, make_rows(6000, TODAY))
    first_id = fleet.run_job(12, allow_empty_sites=True, **options)["job_id"]
    fleet.ingest_rows(fleet.A, rows, replace=True)
    report = fleet.run_job(k, allow_empty_sites=True, warm_start_job_id=first_id, **options)
    assign_id = fleet.finish_job(fleet.client.assign_labels(report["job_id"], comparison_job_id=first_id))["job_id"]
    return report["drift"], sum(fleet.client.fetch_profile(assign_id)["moves"]["unmoved_row_counts"])


@pytest.mark.parametrize("k", [12, 13])
def test_warm_start_keeps_its_ids_if_a_changed_constant_has_outliers(fleet, k):
    assert run_warm_start(fleet, make_rows(6000, TOMORROW, missing_count=3), k)[1] > 5000


def test_unchanged_rows_keep_their_ids_if_most_rows_have_a_new_constant(fleet):
    drift, unmoved_count = run_warm_start(fleet, np.r_[make_rows(6000, TODAY), make_rows(6200, TOMORROW)], 24)
    assert unmoved_count == 6000
    assert drift["distances"] == [0] * 12
    assert drift["relocated_ids"] == []


def test_changed_row_share_if_a_standardized_changed_constant_has_outliers(fleet):
    drift, unmoved_count = run_warm_start(fleet, make_rows(6000, TOMORROW, missing_count=3), 13, standardize=True)
    assert drift["changed_row_share"] == pytest.approx(1 - unmoved_count / 6000, abs=0.01)


def test_late_rows_with_the_previous_constant_take_no_id(fleet):
    assert run_warm_start(fleet, np.r_[make_rows(6000, TOMORROW), make_rows(3, TODAY)], 13)[1] == 6000


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize(
    ("time", "other_count", "other_time", "k"),
    [(TOMORROW, 0, 0, 12), (TOMORROW, 3, 0, 13), (TODAY, 6200, TOMORROW, 24)],
)
def test_fit_in_memory_keeps_the_ids_of_its_initial_centers(dtype, time, other_count, other_time, k):
    first = coreset.CoresetKMeans(12, thread_count=2).fit(make_rows(6000, TODAY).astype(dtype))
    rows = np.r_[make_rows(6000, TODAY), make_rows(other_count, other_time)].astype(dtype)
    rows[:6000, -1] = time
    second = coreset.CoresetKMeans(k, init=first.cluster_centers_, thread_count=2).fit(rows)
    np.testing.assert_array_equal(second.labels_[:6000], first.labels_)
