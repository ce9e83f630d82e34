"""The weight factor of an anchor with few samples does not rescale the distant rows of an inherited plan."""

import numpy as np
import pyarrow as pa
import pytest
from fleet import Fleet

from harness.evaluation import MAX_COST_RATIO
from harness.oracle import compute_cost
from harness.product import DEFAULT_EPSILON

K = 8
DIMENSION = 16  # The reservoir is too large to be sent whole.
ROW_COUNT = 140_000
GROUP_ROW_COUNT = 300
HEAVY_WEIGHT = 1000
BASE_COST = HEAVY_WEIGHT * ROW_COUNT * DIMENSION


def run_nights(directory, seed, merge_cost_share):
    """A tight segment expires in the east, except for 60 rows, and stays in the west. A light group
    with a tenth of BASE_COST arrives in the east. A center for it would cost `merge_cost_share` of BASE_COST elsewhere.

    Returns the second night's output, the centers with and without one for the group, and their cost on all rows.
    """
    random = np.random.default_rng(seed)
    axis = np.eye(DIMENSION)[0]
    means = 30 * np.eye(DIMENSION)[1:7]
    pair_means = means[5] - np.outer([0, np.sqrt(14 * merge_cost_share * DIMENSION)], axis)
    segment_mean = 35 * axis
    group_mean = segment_mean + np.sqrt(0.1 * BASE_COST / GROUP_ROW_COUNT) * axis

    def draw_rows(centers, row_count, deviation):
        rows = random.choice(np.atleast_2d(centers), row_count) + deviation * random.normal(size=(row_count, DIMENSION))
        return rows.astype(np.float32)

    def draw_region_rows(segment_row_count):
        wide_rows, pair_rows = (
            draw_rows(means[:5], ROW_COUNT * 5 // 14, 1.2),
            draw_rows(pair_means, ROW_COUNT // 7, 0.05),
        )
        return np.vstack([wide_rows, pair_rows, draw_rows(segment_mean, segment_row_count, 0.05)])

    expired_rows = draw_rows(segment_mean, ROW_COUNT // 12, 0.05)
    west_rows, group_rows = draw_region_rows(ROW_COUNT // 4), draw_rows(group_mean, GROUP_ROW_COUNT, 0.3)
    east_rows = draw_region_rows(60)
    with Fleet(directory) as fleet:

        def ingest_rows(site, day, rows, weight):
            names = [*(f"x{column}" for column in range(DIMENSION)), "weight"]
            table = pa.table([*rows.T, np.full(len(rows), float(weight))], names=names)
            fleet.ingest_rows(site, table, partition=str(day), weight_column="weight")

        # Every site has every day, so days 0 and 2 have a row of negligible weight at the other sites.
        for site, rows in zip(Fleet.SITES, [*np.array_split(east_rows, 2), west_rows], strict=True):
            ingest_rows(site, 0, *((expired_rows, HEAVY_WEIGHT) if site == Fleet.A else (rows[:1], 1)))
            ingest_rows(site, 1, rows, HEAVY_WEIGHT)
            ingest_rows(site, 2, group_rows if site == Fleet.A else rows[1:2], 1)
        first_job_id = fleet.run_job(K, last_partition="1")["job_id"]
        report = fleet.run_job(K, first_partition="1", warm_start_job_id=first_job_id)
        first_centers, output = fleet.client.fetch_centers(first_job_id), fleet.client.fetch_output(report["job_id"])

    def compute_full_cost(centers):
        return HEAVY_WEIGHT * compute_cost(np.vstack([east_rows, west_rows]), centers) + compute_cost(
            group_rows, centers
        )

    group_centers = np.vstack([means[:5], pair_means.mean(axis=0), segment_mean, group_mean])
    return output, group_centers, first_centers, compute_full_cost


@pytest.mark.parametrize("seed", [2, 5])
def test_coreset_holds_epsilon_beyond_a_segment_that_expires_in_one_region(tmp_path, seed):
    output, group_centers, _, compute_full_cost = run_nights(tmp_path, seed, 0.5)

    cost = compute_cost(output.coreset_points, group_centers, output.coreset_weights)
    assert cost / compute_full_cost(group_centers) == pytest.approx(1, abs=DEFAULT_EPSILON)


def test_light_group_gets_no_center_beyond_a_segment_that_expires_in_one_region(tmp_path):
    output, _, first_centers, compute_full_cost = run_nights(tmp_path, 2, 0.25)

    assert compute_full_cost(output.centers) / compute_full_cost(first_centers) <= MAX_COST_RATIO
