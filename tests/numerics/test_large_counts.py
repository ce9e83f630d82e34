"""Counts beyond the exact range of float32 and of 32-bit integers."""

import json
import os
import shutil
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from coreset import LocalCluster
from harness.data_kinds import generate_dataset
from harness.datasets import Dataset, Shape
from harness.evaluation import MAX_COST_RATIO, check_output, evaluate_output
from harness.oracle import compute_cost
from harness.product import DEFAULT_EPSILON, read_output, run_command, run_job


def test_weights_beyond_float32_range_are_exact(run_dataset):
    rows = np.array([[0.1, 7], [0.2, 7], [0.3, -1e6]], np.float32)
    expected_weights = [2**24 + 1, 2**24 + 3, 1]
    points = np.repeat(rows, expected_weights, axis=0)

    output = run_dataset(Dataset(points, [[len(points) - 5], [5]], k=3))

    coreset_rows, row_indexes = np.unique(output.points, axis=0, return_inverse=True)
    np.testing.assert_array_equal(coreset_rows, rows)
    np.testing.assert_allclose(np.bincount(row_indexes, output.weights), expected_weights, rtol=1e-9)


@pytest.mark.large
def test_rows_after_2_to_the_31_values_of_one_file_are_clustered(tmp_path):
    dimension, zero_row_count, k = 1024, 2**21, 5
    random = np.random.default_rng(0)
    means = 5 * random.standard_normal((k - 1, dimension), np.float32)
    tail = means[random.integers(k - 1, size=50_000)] + random.standard_normal((50_000, dimension), np.float32)
    path = tmp_path / "input/region/site/rows.npy"
    path.parent.mkdir(parents=True)
    # The zero rows are a hole in the file.
    np.lib.format.open_memmap(path, "w+", np.float32, (zero_row_count + len(tail), dimension))[zero_row_count:] = tail

    output = run_job(tmp_path / "input", tmp_path / "output", k=k)

    def compute_data_cost(centers):
        return zero_row_count * compute_cost(np.zeros((1, dimension)), centers) + compute_cost(tail, centers)

    planted_centers = np.concatenate([np.zeros((1, dimension)), means])
    assert check_output(output, zero_row_count + len(tail), k) == []
    assert compute_data_cost(output.centers) <= MAX_COST_RATIO * compute_data_cost(planted_centers)
    for centers in (output.centers, planted_centers[:2], planted_centers[1:]):
        coreset_cost = compute_cost(output.points, centers, output.weights)
        assert coreset_cost == pytest.approx(compute_data_cost(centers), rel=DEFAULT_EPSILON)


@pytest.mark.large
def test_more_than_2_to_the_32_rows_are_counted_and_sampled(tmp_path):
    """All sites have the same rows and share their files by hard links. The job's per-row state needs 35 GB of disk."""
    site_count, k = 128, 8
    rows = generate_dataset("outlier_site", Shape(2**25 + 123, 2, k), seed=0).points
    np.save(tmp_path / "rows.npy", rows)

    with LocalCluster(tmp_path / "cluster", site_count=site_count, region_count=1, thread_count=2) as cluster:
        config, sites = cluster.config_path, cluster.site_names
        nodes = json.loads(run_command("cluster", "status", directory=config.parent, json=True))["nodes"]
        stores = {node["name"]: Path(node["directory"]) for node in nodes if node["role"] == "site"}
        run_command("ingest", tmp_path / "rows.npy", config=config, site=sites[0])
        (dataset_directory,) = stores[sites[0]].rglob("dataset-*")
        for site in sites[1:]:
            link_directory = stores[site] / dataset_directory.relative_to(stores[sites[0]])
            shutil.copytree(dataset_directory, link_directory, copy_function=os.link)
            (link_directory / "view").unlink()  # It names the first site.
            run_command("site-accept", config=config, site=site, adopt="all")
        job = json.loads(run_command("submit", config=config, k=k, site_timeout_seconds=3600, wait=True, json=True))
        run_command("fetch", job["job_id"], config=config, output_directory=tmp_path / "output")

    output = read_output(tmp_path / "output")
    assert check_output(output, site_count * len(rows), k) == []
    evaluation = evaluate_output(rows, replace(output, weights=output.weights / site_count), k, attack_step_count=20)
    assert evaluation.list_violations(DEFAULT_EPSILON) == []
