# ruff: noqa: F811 (tests take the imported fixture as a parameter)
"""`recluster` prefers no warm start for its overfit to the coreset."""

import numpy as np
import pytest
from command_cluster import (
    cluster,  # noqa: F401 (a fixture)
    fetch_job,
    replace_rows,
    submit_job,
    write_sites,
)
from mixture_rows import generate_mixture

from harness.evaluation import MAX_COST_RATIO
from harness.oracle import compute_cost

TOPIC_COUNT = 60


@pytest.fixture
def rows():
    random = np.random.default_rng(0)
    return generate_mixture(random, 0.25 * random.normal(size=(TOPIC_COUNT, 128)), 60_000, 1).astype(np.float32)


@pytest.fixture
def input_directory(tmp_path, rows):
    return write_sites(tmp_path / "input", rows)


def test_recluster_drops_a_warm_start_only_if_most_centers_change(cluster, tmp_path, rows):
    k = TOPIC_COUNT // 2
    source_id = submit_job(cluster, k=TOPIC_COUNT, epsilon=0.2)
    direct_cost = compute_cost(rows, fetch_job(cluster, submit_job(cluster, k=k)).centers)
    np.save(tmp_path / "rows.npy", rows[:k])
    coarse_id = cluster.run_json("recluster", source_id, k=4)["job_id"]
    same_k_id = cluster.run_json("recluster", source_id, k=k, seed=1)["job_id"]

    for options, expected_is_kept in (
        ({"initial_centers": tmp_path / "rows.npy"}, False),
        ({"warm_start": coarse_id}, False),
        ({"warm_start": same_k_id}, True),
    ):
        output = fetch_job(cluster, cluster.run_json("recluster", source_id, k=k, **options)["job_id"])

        assert compute_cost(rows, output.centers) / direct_cost <= MAX_COST_RATIO, options
        assert output.report["solver"]["is_warm_start_kept"] == expected_is_kept, options


@pytest.mark.parametrize("scale", [1, 1e30])
def test_recluster_keeps_a_warm_start_whose_centers_all_move_with_their_rows(cluster, tmp_path, scale):
    random = np.random.default_rng(2)
    means = 5 * random.normal(size=(20, 128))
    replace_rows(cluster, tmp_path / "first", (scale * generate_mixture(random, means, 20_000, 1)).astype(np.float32))
    first_id = submit_job(cluster, k=20)
    replace_rows(
        cluster, tmp_path / "next", (scale * generate_mixture(random, means + 0.7, 20_000, 1)).astype(np.float32)
    )
    source_id = submit_job(cluster, k=30)

    report = fetch_job(cluster, cluster.run_json("recluster", source_id, k=20, warm_start=first_id)["job_id"]).report

    assert report["solver"]["is_warm_start_kept"]
    assert report["drift"]["changed_row_share"] == 0
