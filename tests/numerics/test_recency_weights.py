"""Rows whose weights decay over many half-lives."""

import numpy as np
import pyarrow as pa
import pytest

import coreset


def compute_cost(rows, weights, centers):
    return weights @ np.min([np.square(rows - center).sum(axis=1) for center in centers.astype(np.float64)], axis=0)


def test_light_rows_with_fill_values_do_not_change_the_cost_of_the_coreset():
    random = np.random.default_rng(1)
    rows = random.standard_normal((60_000, 40), np.float32)
    rows[random.random(rows.shape) < 1e-4] = -9999999
    weights = 0.5 ** (random.integers(0, 730, len(rows)) / 7) + 1e-30
    table = pa.table({"vector": list(rows), "weight": weights})
    with coreset.LocalCluster(site_count=1, region_count=1, thread_count=2) as cluster:
        client = cluster.client
        coreset.ingest_rows(table, site=cluster.site_names[0], config_path=cluster.config_path, weight_column="weight")
        for seed in range(4):
            job_id = client.wait_for_job(client.submit_job(60, seed=seed)["job_id"])["job_id"]
            output = client.fetch_output(job_id)
            cost = compute_cost(output.coreset_points, output.coreset_weights, output.centers)
            assert cost == pytest.approx(compute_cost(rows, weights, output.centers), rel=0.05)
