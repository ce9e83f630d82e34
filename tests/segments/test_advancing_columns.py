"""Segments keep their IDs when only a date or time column changes."""

import numpy as np
import pytest
from interface_support import compute_squared_distances

import coreset

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def fit_two_nights(first_rows, second_rows, k, **options):
    """Returns both models. The second starts from the centers of the first."""
    first = coreset.CoresetKMeans(k, thread_count=2, **options).fit(first_rows)
    return first, coreset.CoresetKMeans(k, init=first.cluster_centers_, thread_count=2, **options).fit(second_rows)


def make_features(k, row_count):
    random = np.random.default_rng(0)
    means = random.normal(size=(k, 6)) * random.uniform(0.5, 2, (k, 1))
    return random.choice(means, row_count) + 0.02 * random.normal(size=(row_count, 6))


def test_largest_segment_of_skewed_amounts_keeps_its_id_or_is_listed_as_relocated(fleet):
    def run_night(amounts, date, dataset, **options):
        """Returns the report and the labels of the first 4,000 rows."""
        rows = np.c_[amounts, np.full(len(amounts), date)]
        fleet.ingest_rows(fleet.A, rows, dataset=dataset, replace=True)
        report = fleet.run_job(5, dataset=dataset, standardize=True, allow_empty_sites=True, **options)
        points = (rows[:4000] - report["feature_mean"]) / report["feature_scale"]
        return report, compute_squared_distances(points, fleet.client.fetch_centers(report["job_id"])).argmin(axis=1)

    # About one seed in seven shows the defect, so the test does not depend on one local optimum.
    for seed in range(12, 60):
        amounts = np.random.default_rng(seed).lognormal(3, 1.5, (6000, 3)).round(2)
        first, first_labels = run_night(amounts[:5000], 20300101, f"seed-{seed}")
        second_amounts = np.r_[amounts[:4000], amounts[5000:]]
        second, labels = run_night(second_amounts, 20300102, f"seed-{seed}", warm_start_job_id=first["job_id"])
        largest_id = np.bincount(first_labels).argmax()
        kept_share = np.mean(labels[first_labels == largest_id] == largest_id)
        assert kept_share > 0.5 or largest_id in second["drift"]["relocated_ids"], f"seed={seed}"


def test_no_id_is_relocated_if_both_nights_have_late_rows():
    features, days = make_features(12, 3000), np.repeat([9, 10], [3, 2997])
    _, second = fit_two_nights(np.c_[features, 86400 * days], np.c_[features, 86400 * (days + 1)], 13)
    assert second.report_["drift"]["relocated_ids"] == []


@pytest.mark.parametrize(
    ("row_counts", "k"),
    [([3000, 3000, 3300], 12), ([3000, 3000, 30_000], 12), ([6000, 1000, 200], 8), ([200, 1000, 6000], 8)],
)
def test_rows_that_stay_in_a_window_of_two_days_keep_their_ids_or_are_listed(fleet, row_counts, k):
    days = np.repeat([1, 2, 3], row_counts)
    rows = np.c_[make_features(6, len(days)), 86400 * days]
    labels = []
    for window in (rows[days < 3], rows[days > 1]):
        fleet.ingest_rows(fleet.A, window, replace=True)
        report = fleet.run_job(k, series="nightly", allow_empty_sites=True)
        centers = fleet.client.fetch_centers(report["job_id"])
        labels.append(np.square(rows[days == 2, None] - centers).sum(axis=2).argmin(axis=1))
    assert set(labels[0][labels[0] != labels[1]]) <= set(report["drift"]["relocated_ids"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unit centers do not show a constant column")
def test_no_cosine_id_is_relocated_if_a_constant_column_changes():
    first_rows, second_rows = (np.c_[make_features(20, 3000), np.full(3000, day)] for day in (31, 1))
    _, second = fit_two_nights(first_rows, second_rows, 20, metric="cosine")
    assert second.report_["drift"]["relocated_ids"] == []
