"""Chains of warm jobs on rows whose better centers are out of reach of local moves."""

import numpy as np
import pytest

import coreset
from harness.evaluation import MAX_COST_RATIO
from harness.oracle import compute_cost
from harness.random_chains import draw_chain, run_random_chain

K = 32
WINDOW_DAY_COUNT = 12


@pytest.fixture
def cluster(tmp_path):
    with coreset.LocalCluster(tmp_path / "cluster", site_count=2, region_count=2, thread_count=2) as cluster:
        yield cluster


def ingest_days(cluster, directory, days):
    for site_index, site in enumerate(cluster.site_names):
        for day, rows in enumerate(days):
            path = directory / f"input-{site_index}" / f"day={day}"
            path.mkdir(parents=True)
            np.save(path / "rows.npy", rows[site_index::2])
        coreset.ingest_rows(directory / f"input-{site_index}", site=site, config_path=cluster.config_path)


def run_night(cluster, k, night, previous=None):
    job_id = cluster.client.submit_job(
        k,
        first_partition=str(night),
        last_partition=str(night + WINDOW_DAY_COUNT - 1),
        warm_start_job_id=previous and previous.report["job_id"],
    )["job_id"]
    cluster.client.wait_for_job(job_id)
    return cluster.client.fetch_output(job_id)


def compute_cost_ratios(cluster, days, checked_nights, k=K):
    """Returns, by night, the warm job's cost over a cold job's."""
    ratios, output = {}, None
    for night in range(max(checked_nights) + 1):
        output = run_night(cluster, k, night, output)
        if night in checked_nights:
            rows = np.concatenate(days[night : night + WINDOW_DAY_COUNT])
            ratio = compute_cost(rows, output.centers) / compute_cost(rows, run_night(cluster, k, night).centers)
            ratios[night] = (round(ratio, 4), output.report["solver"]["is_cold_solved"])
    return ratios


def test_segments_that_gain_binary_columns_get_the_centers_of_a_cold_job(cluster, tmp_path):
    """From day 12 on, three columns of each of four segments are -1 or 1 around its mean, with unchanged moments."""
    means = 6 * np.random.default_rng(1).normal(size=(4, 16))
    days = []
    for day in range(WINDOW_DAY_COUNT + 14):
        random = np.random.default_rng([7, day + 89])
        labels = random.choice(len(means), size=12_000)
        residuals = random.normal(size=(len(labels), 16))
        for offset in range(3 if day >= WINDOW_DAY_COUNT else 0):
            residuals[np.arange(len(labels)), labels + offset] = random.choice([-1, 1], len(labels))
        days.append((means[labels] + residuals).astype(np.float32))
    ingest_days(cluster, tmp_path, days)

    ratios = compute_cost_ratios(cluster, days, (10, 12, 14))

    assert max(ratio for ratio, _ in ratios.values()) <= MAX_COST_RATIO, f"(ratio, is_cold_solved) by night: {ratios}"


def test_stationary_rows_with_daily_outliers_get_the_centers_of_a_cold_job(cluster, tmp_path):
    """Four rows of each day are multiplied by 60, so that outliers compete with clusters for the centers."""
    means = np.random.default_rng(0).normal(size=(40, 48))
    days = []
    for day in range(WINDOW_DAY_COUNT + 8):
        random = np.random.default_rng([7, day + 89])
        rows = means[random.choice(len(means), size=12_000)] + random.normal(size=(12_000, 48))
        rows[:4] *= 60
        days.append(rows.astype(np.float32))
    ingest_days(cluster, tmp_path, days)

    ratios = compute_cost_ratios(cluster, days, (4, 6, 8))

    assert max(ratio for ratio, _ in ratios.values()) <= MAX_COST_RATIO, f"(ratio, is_cold_solved) by night: {ratios}"


def test_stationary_rows_with_repetitions_get_the_centers_of_a_cold_job_at_large_k(cluster, tmp_path):
    """Each day, 100 new rows occur 100 times each, so the centers that served older ones become useless."""
    random = np.random.default_rng(0)
    days = []
    for _ in range(WINDOW_DAY_COUNT + 7):
        rows = random.normal(size=(40_000, 16))
        rows[:10_000] = np.repeat(rows[:100], 100, axis=0)
        days.append(random.permutation(rows).astype(np.float32))
    ingest_days(cluster, tmp_path, days)

    ratios = compute_cost_ratios(cluster, days, (7,), k=512)

    assert ratios[7][0] <= MAX_COST_RATIO, f"(ratio, is_cold_solved) by night: {ratios}"


def test_scattered_outliers_get_equally_good_centers_in_every_job_at_medium_k(tmp_path):
    """With k = 50, a few hundred outliers have most of the cost, and one search ends up to 2% above the best."""
    nights = run_random_chain(draw_chain(1049), 9, tmp_path, threads=2)

    assert [violation for night in nights for violation in night.violations] == []
