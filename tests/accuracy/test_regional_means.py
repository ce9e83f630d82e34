"""A region that has a small share of a segment does not move that segment."""

import numpy as np
import pyarrow as pa
import pytest
from fleet import Fleet

from harness.oracle import compute_cost
from harness.product import DEFAULT_EPSILON

HEAVY_WEIGHT = 1000


def test_cold_coreset_holds_epsilon_with_light_rows_of_tight_segments_in_another_region(tmp_path):
    """Heavy rows of 20 tight segments are in the west. The east has light rows of them, and 50 distant rows."""
    random = np.random.default_rng(5)
    directions = random.normal(size=(20, 8))
    directions /= np.linalg.norm(directions, axis=1, keepdims=True)

    def draw_rows(centers, row_count, deviation):
        return (random.choice(centers, row_count) + deviation * random.normal(size=(row_count, 8))).astype(np.float32)

    wide_rows, tight_rows = (
        draw_rows(8 * random.normal(size=(6, 8)), 120_000, 1),
        draw_rows(40 * directions, 30_000, 0.05),
    )
    distant_rows, light_rows = draw_rows(900 * directions, 50, 1), draw_rows(40 * directions, 5000, 0.05)
    parts = [(Fleet.A, wide_rows[:75_000], HEAVY_WEIGHT), (Fleet.B, distant_rows, 1)]
    parts += [(Fleet.C, np.vstack([wide_rows[75_000:], tight_rows]), HEAVY_WEIGHT)]
    parts += [(Fleet.B, light_rows, 3)]
    with Fleet(tmp_path) as fleet:
        for site, rows, weight in parts:
            table = pa.table([*rows.T, np.full(len(rows), float(weight))], names=[*"abcdefgh", "weight"])
            fleet.ingest_rows(site, table, weight_column="weight")
        output = fleet.client.fetch_output(fleet.run_job(26)["job_id"])

    for centers in [output.centers, *(np.delete(output.centers, index, axis=0) for index in range(26))]:
        expected_cost = sum(weight * compute_cost(rows, centers) for _, rows, weight in parts)
        cost = compute_cost(output.coreset_points, centers, output.coreset_weights)
        assert cost / expected_cost == pytest.approx(1, abs=DEFAULT_EPSILON)
