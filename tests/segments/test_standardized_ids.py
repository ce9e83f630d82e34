"""An ID that is not in relocated_ids names the same segment after the columns' means and scales have changed."""

import numpy as np
import pytest
from interface_support import compute_squared_distances

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

K = 12


def draw_rows(random, means, row_count=6000):
    return (random.choice(means, row_count) + 0.5 * random.normal(size=(row_count, means.shape[1]))).astype(np.float32)


def count_overlaps(fleet, reports, rows):
    """Returns how many of `rows` have each pair of an earlier and a new label."""
    overlaps, labels = np.zeros((K, K)), []
    for report in reports:
        points = (rows - report["feature_mean"]) / report["feature_scale"]
        labels.append(compute_squared_distances(points, fleet.client.fetch_centers(report["job_id"])).argmin(axis=1))
    np.add.at(overlaps, tuple(labels), 1)
    return overlaps


def run_nights(fleet, dataset, nights, **options):
    reports = []
    for rows in nights:
        fleet.ingest_rows(fleet.A, rows, dataset=dataset, replace=True)
        reports.append(
            fleet.run_job(K, dataset=dataset, series="nightly", standardize=True, allow_empty_sites=True, **options)
        )
    return reports


def test_cosine_ids_are_listed_if_new_means_turn_their_rows(fleet):
    for seed in range(8):
        random = np.random.default_rng(seed)
        means = 3 * random.normal(size=(K, 3)) + 20
        rows = draw_rows(random, means)
        reports = run_nights(fleet, f"seed-{seed}", [rows, np.r_[rows, draw_rows(random, means[:2])]], metric="cosine")
        overlaps = count_overlaps(fleet, reports, rows)
        for kept_id in set(range(K)) - set(reports[1]["drift"]["relocated_ids"]):
            assert overlaps[kept_id, kept_id] >= 0.25 * min(overlaps[kept_id].max(), overlaps[:, kept_id].max()), seed


def test_cosine_ids_are_kept_on_an_ordinary_night(fleet):
    random = np.random.default_rng(0)
    rows = draw_rows(random, 3 * random.normal(size=(K, 8)) + 20, 6300)
    _, second = run_nights(fleet, "ordinary", [rows[:6000], rows[300:]], metric="cosine")
    assert second["drift"]["relocated_ids"] == []


@pytest.mark.parametrize("is_constant", [False, True])
def test_id_of_an_expired_outlier_is_listed(fleet, is_constant):
    for seed in range(12):
        random = np.random.default_rng(seed)
        rows = draw_rows(random, 3 * random.normal(size=(K, 8)) + 20)
        if is_constant:
            rows[:, 0] = 0
        outlier = np.r_[9999, rows[0, 1:]].astype(np.float32)
        reports = run_nights(fleet, f"seed-{seed}", [np.vstack([outlier, rows]), rows])
        (outlier_id,) = np.flatnonzero(count_overlaps(fleet, reports, rows).sum(axis=1) == 0)
        assert outlier_id in reports[1]["drift"]["relocated_ids"], seed
