# ruff: noqa: F811 (tests take the imported fixture as a parameter)
"""The centers of `recluster` cost at most 1% more than those of a job on all rows, although the coreset is small."""

import numpy as np
import pytest
from command_cluster import (
    cluster,  # noqa: F401 (a fixture)
    fetch_job,
    submit_job,
    write_sites,
)
from mixture_rows import replace_noise_with_weak_topics

from harness.evaluation import MAX_COST_RATIO
from harness.oracle import compute_cost


@pytest.fixture
def nights():
    return replace_noise_with_weak_topics(np.random.default_rng(0))


@pytest.fixture
def input_directory(tmp_path, nights):
    return write_sites(tmp_path / "input", nights[2].astype(np.float32))


def test_recluster_keeps_weak_topics_that_the_coreset_is_too_small_to_show(cluster, tmp_path, nights):
    k, noise_rows, rows = nights
    rows = rows.astype(np.float32)
    np.save(tmp_path / "unrelated.npy", 0.2 * noise_rows[: k - 10])
    source_id = submit_job(cluster, k=k, epsilon=0.2)
    direct_cost = compute_cost(rows, fetch_job(cluster, submit_job(cluster, k=k - 10)).centers)
    coarse_id = cluster.run_json("recluster", source_id, k=2)["job_id"]

    for job_id, options in ((coarse_id, {}), (source_id, {"initial_centers": tmp_path / "unrelated.npy"})):
        output = fetch_job(cluster, cluster.run_json("recluster", job_id, k=k - 10, **options)["job_id"])

        assert compute_cost(rows, output.centers) / direct_cost <= MAX_COST_RATIO, options
        assert not output.report["solver"]["is_warm_start_kept"]
