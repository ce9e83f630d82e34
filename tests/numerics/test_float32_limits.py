"""float64 values that float32 merges, separates or cannot represent."""

from contextlib import suppress

import numpy as np
import pytest
from fleet import make_rows

import coreset


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only one of the two partitions gets an origin")
def test_equal_rows_at_two_sites_have_one_center(fleet):
    tariffs = np.array([[9.99, 1], [19.99, 2], [49.99, 5]])
    fleet.ingest_rows(fleet.A, tariffs.repeat(1000, axis=0))
    fleet.ingest_rows(fleet.B, tariffs[[1]].repeat(3000, axis=0))
    assert fleet.run_job(5, standardize=True, allow_empty_sites=True)["center_count"] == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the column underflows to 0 before it is scaled")
def test_standardized_column_below_the_range_of_float32_is_no_constant(tmp_path):
    rows = np.c_[1e-50 * (1 + np.arange(300) % 2), make_rows(300)]
    np.save(tmp_path / "rows.npy", rows)
    with suppress(coreset.InvalidArgumentError):
        model = coreset.CoresetKMeans(1, standardize=True, thread_count=2).fit(tmp_path / "rows.npy")
        assert model.inertia_ == pytest.approx(rows.size, rel=0.05)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a column with a 0 gets no origin, and a cost of 0 passes"
)
def test_large_close_values_beside_zeros_are_not_merged(tmp_path):
    np.save(tmp_path / "rows.npy", np.c_[np.arange(900) % 2, np.repeat([20300111, 20300112, 0], 300)])
    with suppress(coreset.InvalidArgumentError):
        assert len(set(coreset.CoresetKMeans(6, thread_count=2).fit(tmp_path / "rows.npy").labels_)) == 6


@pytest.mark.xfail(
    strict=True, raises=coreset.InvalidArgumentError, reason="a job counts its own rounding of rows with an origin"
)
def test_allow_precision_loss_applies_to_a_site_without_fill_values(fleet):
    for seed, site in enumerate([fleet.A, fleet.B]):
        times = 1_800_000_000 + np.random.default_rng(seed).integers(0, 3600, 3000)
        if site == fleet.A:
            times[::10] = 0
        fleet.ingest_rows(site, np.c_[times, make_rows(3000, seed)], allow_precision_loss=True)
    assert fleet.run_job(3, allow_empty_sites=True)["point_count"] == 6000
