"""float64 values that float32 merges, separates or cannot represent."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest
from fleet import make_rows

import coreset

TARIFFS = [
    [[9.99, 1], [19.99, 2], [49.99, 5]],
    [[999.99, 1], [19999.99, 2], [49999.99, 7]],
    [[1000.1, 1], [1000.2, 2], [1000.7, 5]],
]


@pytest.mark.parametrize("options", [{}, {"standardize": True}, {"metric": "cosine"}], ids=str)
@pytest.mark.parametrize("dimension", [2, 40])
def test_equal_rows_at_several_sites_have_one_center(fleet, dimension, options):
    for index, values in enumerate(TARIFFS):
        tariffs, dataset = np.tile(values, dimension // 2), f"tariffs-{index}"
        for site, indexes in {fleet.A: [0, 1, 2], fleet.B: [1], fleet.C: [1, 2]}.items():
            fleet.ingest_rows(site, tariffs[indexes].repeat(1000, axis=0), dataset=dataset)
        for k in (3, 4, 8):
            report = fleet.run_job(k, dataset=dataset, **options)
            assert sorted(report["cluster_sizes"]) == pytest.approx([1000, 2000, 3000]), (values, k)
        reclustered = fleet.client.wait_for_job(fleet.client.recluster_job(report["job_id"], 5)["job_id"])
        assert len(fleet.client.fetch_centers(reclustered["job_id"])) == 3


def test_rare_rows_that_are_close_keep_their_centers(fleet):
    fleet.ingest_rows(
        fleet.A, np.repeat([[0.1, 1e-9], [19.99, 1e-9], [19.99, 2e-9], [19.9901, 1e-9]], [9000, 1, 1, 1], 0)
    )
    fleet.ingest_rows(fleet.B, np.array([[19.99, 1e-9]]))
    report = fleet.run_job(8, standardize=True, allow_empty_sites=True)
    assert sorted(report["cluster_sizes"]) == pytest.approx([1, 1, 2, 9000])


def test_standardized_column_below_the_range_of_float32_is_no_constant(tmp_path):
    np.save(tmp_path / "rows.npy", np.c_[1e-50 * (1 + np.arange(300) % 2), make_rows(300)])
    with pytest.raises(coreset.InvalidArgumentError, match=r"column_index=0.*below the range of float32"):
        coreset.CoresetKMeans(1, standardize=True, thread_count=2).fit(tmp_path / "rows.npy")


def test_rows_below_the_range_of_float32_are_not_zeros(tmp_path):
    np.save(tmp_path / "rows.npy", 1e-60 * make_rows(300).astype(np.float64))
    with pytest.raises(coreset.InvalidArgumentError, match="below the range of float32"):
        coreset.CoresetKMeans(3, thread_count=2).fit(tmp_path / "rows.npy")


@pytest.mark.parametrize(
    ("values", "flag_count"),
    [([20300111, 20300112, 0], 1), ([20300111, 20300112, 0], 2), ([9e6 + 0.6, 9e6 + 1.4, -1], 2)],
)
def test_large_close_values_beside_a_fill_value_are_not_merged(tmp_path, values, flag_count):
    np.save(tmp_path / "rows.npy", np.c_[np.arange(900) % flag_count, np.repeat(values, 300)])
    with pytest.raises(coreset.InvalidArgumentError, match="float32 rounds column_index=1"):
        coreset.CoresetKMeans(6, thread_count=2).fit(tmp_path / "rows.npy")


def test_dates_of_different_partitions_beside_zeros_are_not_merged(fleet):
    for date in (20300111, 20300112):
        fleet.ingest_rows(fleet.A, np.c_[np.arange(600) % 2, np.repeat([date, 0], 300)], partition=str(date))
    with pytest.raises(coreset.InvalidArgumentError, match="float32 rounds column_index=1"):
        fleet.run_job(6, allow_empty_sites=True)


@pytest.mark.parametrize("dimension", [1, 64])
def test_every_float64_row_can_be_a_center(fleet, dimension):
    fleet.ingest_rows(fleet.A, np.random.default_rng(0).normal(size=(500, dimension)))
    assert fleet.run_job(500, allow_empty_sites=True)["estimated_cost"] == 0


@pytest.mark.parametrize("standardize", [False, True])
def test_allow_precision_loss_applies_to_a_site_without_fill_values(fleet, standardize):
    for seed, site in enumerate([fleet.A, fleet.B]):
        times = 1_800_000_000 + np.random.default_rng(seed).integers(0, 3600, 3000)
        if site == fleet.A:
            times[::10] = 0
        fleet.ingest_rows(site, np.c_[times, make_rows(3000, seed)], allow_precision_loss=True)
    assert fleet.run_job(3, allow_empty_sites=True, standardize=standardize)["point_count"] == 6000


@pytest.mark.parametrize("options", [{}, {"standardize": True}, {"metric": "cosine"}], ids=str)
def test_assign_is_refused_if_a_fill_value_rounds_the_other_rows_dates(fleet, options):
    dates = 20300101 + np.random.default_rng(0).integers(0, 14, (5000, 3))
    fleet.ingest_rows(fleet.A, dates, partition="1")
    job_id = fleet.run_job(8, allow_empty_sites=True, **options)["job_id"]
    fleet.ingest_rows(fleet.A, dates[::-1], partition="2")
    fleet.finish_job(fleet.client.assign_labels(job_id, newest=True, allow_empty_sites=True))
    dates[0] = 0
    fleet.ingest_rows(fleet.A, dates, partition="3")
    with pytest.raises(coreset.InvalidArgumentError, match="cannot label accurately"):
        fleet.finish_job(fleet.client.assign_labels(job_id, newest=True, allow_empty_sites=True))


@pytest.mark.parametrize("options", [{}, {"standardize": True}, {"metric": "cosine"}], ids=str)
def test_assign_accepts_a_later_row_whose_own_rounding_is_large(fleet, options):
    rows = np.random.default_rng(0).normal(size=(5000, 3))
    fleet.ingest_rows(fleet.A, rows, partition="1")
    job_id = fleet.run_job(8, allow_empty_sites=True, **options)["job_id"]
    rows[0, 0] = 1e15 / 3
    fleet.ingest_rows(fleet.A, rows, partition="2")
    report = fleet.finish_job(fleet.client.assign_labels(job_id, newest=True, allow_empty_sites=True))
    assert sum(report["cluster_sizes"]) == 10000


def run_weighted_job(fleet, weights):
    rows = np.random.default_rng(0).normal(size=(len(weights), 40))
    table = pa.table({"vector": list(rows), "weight": weights})
    fleet.ingest_rows(fleet.A, table, weight_column="weight", partition="1")
    return fleet.run_job(3, allow_empty_sites=True)


def test_total_weight_near_the_range_of_float32_is_exact_or_refused_by_name(fleet):
    assert run_weighted_job(fleet, np.full(20_000, 4.5e32))["total_weight"] == pytest.approx(9e36)
    with pytest.raises(coreset.InvalidArgumentError, match=r"total_weight=6e\+42.*divide the weights"):
        run_weighted_job(fleet, np.full(20_000, 3e38))


@pytest.mark.xfail(strict=True, raises=coreset.InvalidArgumentError, reason="a light row is decoded out of range")
def test_job_accepts_weights_that_differ_by_37_orders_of_magnitude(fleet):
    weights = np.where(np.arange(20_000) % 100 == 0, 1, 1e-37)
    assert run_weighted_job(fleet, weights)["total_weight"] == pytest.approx(200)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an exact fit ignores errors far below its distances")
@pytest.mark.parametrize(
    "partitions",
    [[[9e6 + 0.1, 9e6 + 0.4, 0]], [[20300111, 0], [20300112, 0]]],
    ids=["fractions", "partitions"],
)
def test_close_values_beside_a_fill_value_share_no_center_at_a_cost_of_0(fleet, partitions):
    with suppress(coreset.InvalidArgumentError):
        for index, values in enumerate(partitions):
            fleet.ingest_rows(fleet.A, np.repeat(values, 300)[:, None].astype(np.float64), partition=str(index))
        report = fleet.run_job(3, allow_empty_sites=True)
        assert report["center_count"] == 3 or report["estimated_cost"] > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an exact fit has no cost to compare the errors with")
def test_assign_with_an_exact_fit_notices_a_fill_value_that_rounds_dates(fleet):
    dates = 20300101 + np.arange(400)[:, None] % 4
    fleet.ingest_rows(fleet.A, dates, partition="1")
    job_id = fleet.run_job(4, allow_empty_sites=True)["job_id"]
    fleet.ingest_rows(fleet.A, np.r_[dates, [[0]]], partition="2")
    with suppress(coreset.InvalidArgumentError):
        report = fleet.finish_job(fleet.client.assign_labels(job_id, newest=True, allow_empty_sites=True))
        assert sorted(report["cluster_sizes"]) == [200, 200, 200, 201]
