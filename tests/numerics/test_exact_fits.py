"""Rows that float32 keeps distinct keep their centers, and rounding_cost bounds the cost of the source rows."""

import numpy as np
import pytest
from rounded_rows import compute_cost

import coreset

DATES = np.c_[np.repeat([0, *range(20300101, 20300117, 4)], 300), np.full(1500, 19.99)]


@pytest.mark.parametrize(
    "rows", [DATES, np.repeat([[0, 0.01], [0, 0.02], [1234567.89, 0.03]], 100, axis=0)], ids=["dates", "amounts"]
)
def test_distinct_float32_rows_are_the_centers(fleet, rows):
    fleet.ingest_rows(fleet.A, rows)
    report = fleet.run_job(8, allow_empty_sites=True)
    centers = fleet.client.fetch_centers(report["job_id"])
    assert len(centers) == len(np.unique(rows, axis=0))
    assert compute_cost(rows, centers) <= 1.001 * report["rounding_cost"]


def test_rounding_cost_covers_merged_centers(fleet):
    parts = [DATES, DATES[300:600]]
    for site, rows in zip([fleet.A, fleet.B], parts, strict=True):
        fleet.ingest_rows(site, rows)
    report = fleet.run_job(8, standardize=True, allow_empty_sites=True)
    rows = (np.vstack(parts) - report["feature_mean"]) / report["feature_scale"]
    assert compute_cost(rows, fleet.client.fetch_centers(report["job_id"])) <= report["rounding_cost"]


def test_cosine_assign_is_refused_if_a_large_fill_value_rounds_the_other_rows(fleet):
    dates = 20300101 + np.random.default_rng(0).integers(0, 14, (5000, 3))
    fleet.ingest_rows(fleet.A, dates, partition="1")
    job_id = fleet.run_job(8, allow_empty_sites=True, metric="cosine")["job_id"]
    dates[0] = 99_999_999_999
    fleet.ingest_rows(fleet.A, dates, partition="2")
    with pytest.raises(coreset.InvalidArgumentError, match="cannot label accurately"):
        fleet.finish_job(fleet.client.assign_labels(job_id, newest=True, allow_empty_sites=True))
