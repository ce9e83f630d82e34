"""The weight factor of a cell with few samples does not rescale the distant rows that an inherited plan puts in it."""

import numpy as np
import pyarrow as pa
import pytest
from fleet import Fleet

from harness.oracle import compute_cost
from harness.product import DEFAULT_EPSILON

K = 8
DIMENSION = 3
ROW_COUNT = 300_000
HEAVY_WEIGHT = 1000


@pytest.mark.parametrize("seed", range(3))
def test_distant_group_keeps_its_weight_beyond_a_segment_that_has_expired(tmp_path, seed):
    """A heavy segment expires, except for 30,000 light rows. A light group with a fifth of the cost arrives."""
    random = np.random.default_rng(seed)
    means = 10 * random.normal(size=(K - 2, DIMENSION))
    neighbor_mean, expired_mean, group_mean = np.outer([30, 31.2, 180], np.eye(DIMENSION)[0])

    def draw_rows(centers, row_count, deviation):
        rows = random.choice(np.atleast_2d(centers), row_count) + deviation * random.normal(size=(row_count, DIMENSION))
        return rows.astype(np.float32)

    expired_rows = draw_rows(expired_mean, ROW_COUNT // 3, 0.05)
    heavy_rows = np.vstack([draw_rows(means, ROW_COUNT, 1), draw_rows(neighbor_mean, ROW_COUNT // 5, 0.05)])
    group_rows, remaining_rows = draw_rows(group_mean, 10_000, 1), draw_rows(expired_mean, 30_000, 0.05)
    with Fleet(tmp_path) as fleet:

        def ingest_day(day, rows_by_site, weight):
            for site, rows in zip(Fleet.SITES, rows_by_site, strict=True):
                table = pa.table([*rows.T, np.full(len(rows), float(weight))], names=["x", "y", "z", "weight"])
                fleet.ingest_rows(site, table, partition=str(day), weight_column="weight")

        ingest_day(0, np.array_split(expired_rows, 3), HEAVY_WEIGHT)
        ingest_day(1, np.array_split(heavy_rows, 3), HEAVY_WEIGHT)
        first_job_id = fleet.run_job(K)["job_id"]
        ingest_day(2, [*np.array_split(group_rows, 2), remaining_rows], 1)

        report = fleet.run_job(K, first_partition="1", warm_start_job_id=first_job_id)
        centers, output = fleet.client.fetch_centers(first_job_id), fleet.client.fetch_output(report["job_id"])

    light_rows = np.vstack([group_rows, remaining_rows])
    expected_cost = HEAVY_WEIGHT * compute_cost(heavy_rows, centers) + compute_cost(light_rows, centers)
    cost = compute_cost(output.coreset_points, centers, output.coreset_weights)
    assert cost / expected_cost == pytest.approx(1, abs=DEFAULT_EPSILON)
