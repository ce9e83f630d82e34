"""A job's centers on other rows than its own."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from fleet import make_rows

import coreset
from harness.product import CommandError, run_command


@pytest.fixture
def site():
    with coreset.LocalCluster(site_count=1, region_count=1, thread_count=2) as cluster:
        yield cluster


def ingest_rows(site, rows, **options):
    coreset.ingest_rows(rows, site=site.site_names[0], config_path=site.config_path, **options)


def finish_job(site, job):
    return site.client.fetch_report(site.client.wait_for_job(job["job_id"])["job_id"])


@pytest.mark.parametrize("metric", ["euclidean", "cosine"])
def test_changed_row_share_follows_new_scales_or_is_null(site, metric):
    client, options = site.client, {"standardize": True, "metric": metric}
    ingest_rows(site, make_rows(3000))
    first_id = finish_job(site, client.submit_job(8, **options))["job_id"]
    assert (
        finish_job(site, client.submit_job(8, warm_start_job_id=first_id, **options))["drift"]["changed_row_share"] == 0
    )

    ingest_rows(site, make_rows(3000, 1) * np.array([10, 1, 1], np.float32))
    report = finish_job(site, client.submit_job(8, warm_start_job_id=first_id, **options))
    assign_id = finish_job(site, client.assign_labels(report["job_id"], comparison_job_id=first_id))["job_id"]
    exact_share = 1 - sum(client.fetch_profile(assign_id)["moves"]["unmoved_row_counts"]) / 6000
    assert report["drift"]["changed_row_share"] == (
        None if metric == "cosine" else pytest.approx(exact_share, abs=0.02)
    )


def test_another_vector_column_is_refused(site, tmp_path):
    for name in ("text", "image"):
        ingest_rows(site, pa.table({name: list(make_rows(100))}), dataset=name)
    job_id = finish_job(site, site.client.submit_job(2, dataset="text"))["job_id"]
    with pytest.raises(coreset.InvalidArgumentError, match="vector_column=image where it had text"):
        finish_job(site, site.client.assign_labels(job_id, dataset="image"))
    with pytest.raises(coreset.InvalidArgumentError, match="vector_column=image where it had text"):
        finish_job(site, site.client.submit_job(2, dataset="image", warm_start_job_id=job_id))
    run_command("fetch", job_id, config=site.config_path, output_directory=tmp_path)
    with pytest.raises(CommandError, match='column="text" at index=0, expected "image"'):
        run_command("submit", config=site.config_path, k=2, dataset="image", initial_centers=tmp_path)


def test_cost_of_rows_far_outside_the_standardized_range_is_exact(site):
    ingest_rows(site, rows := make_rows(300))
    model = coreset.CoresetKMeans(3, standardize=True).fit(coreset.Dataset(site.client))
    rows[:5, 0] = 1e21
    ingest_rows(site, rows, dataset="later")
    report = finish_job(site, site.client.assign_labels(model.job_id_, dataset="later"))
    assert report["exact_cost"] == pytest.approx(5 * (1e21 / model.feature_scale_[0]) ** 2)


def test_assign_refuses_rows_that_float32_does_not_resolve(site):
    rows = np.c_[np.repeat([0.0, 2**30, 2**30 + 256], 100), make_rows(300)]
    ingest_rows(site, rows)
    job_id = finish_job(site, site.client.submit_job(3))["job_id"]
    rows[:, 0] += 15 * make_rows(300, 1)[:, 0]
    ingest_rows(site, rows, dataset="later")
    with pytest.raises(coreset.InvalidArgumentError, match="cannot label accurately"):
        finish_job(site, site.client.assign_labels(job_id, dataset="later"))
    ingest_rows(site, rows, dataset="rounded", allow_precision_loss=True)
    assert finish_job(site, site.client.assign_labels(job_id, dataset="rounded"))["point_count"] == 300


@pytest.mark.parametrize("metric", ["euclidean", "cosine"])
@pytest.mark.parametrize("offset", [0, 1000])
def test_assign_accepts_an_exact_fit_of_standardized_rows(site, metric, offset):
    generator = np.random.default_rng(0)
    rows = np.c_[generator.choice([0.1, 0.2, 0.3], 3000), generator.choice([9.99, 19.99], 3000)]
    ingest_rows(site, rows + offset)
    job_id = finish_job(site, site.client.submit_job(6, standardize=True, metric=metric))["job_id"]
    report = finish_job(site, site.client.assign_labels(job_id))
    assert sorted(report["cluster_sizes"]) == sorted(np.unique(rows, axis=0, return_counts=True)[1])
    assert report["exact_cost"] < 1e-9


def test_profile_refuses_outputs_that_would_lose_or_mislabel_a_file(site, tmp_path):
    options = {"config": site.config_path, "output": tmp_path / "profile.parquet"}
    with pytest.raises(CommandError, match="expected two files"):
        run_command("profile", "job", moves_output=f"{tmp_path}/./profile.parquet", **options)
    with pytest.raises(CommandError, match="written as Parquet"):
        run_command("profile", "job", moves_output=tmp_path / "moves.csv", **options)


def test_changed_row_share_is_null_if_quantization_noise_decides_the_earlier_labels(site):
    rows = np.random.default_rng(0).normal(size=(100_000, 64)).astype(np.float32)
    ingest_rows(site, rows)
    first_id = finish_job(site, site.client.submit_job(20, standardize=True))["job_id"]
    rows[0, 3] = 999_999
    ingest_rows(site, rows[:1])
    report = finish_job(site, site.client.submit_job(21, standardize=True, warm_start_job_id=first_id))
    assert report["drift"]["changed_row_share"] is None


def test_moves_are_counted_from_a_segment_whose_id_was_dropped(site, tmp_path):
    rows = np.float32([[0], [10], [20]])
    ingest_rows(site, rows.repeat(5, axis=0))
    first_id = finish_job(site, site.client.submit_job(4, initial_centers=rows))["job_id"]
    ingest_rows(site, rows[[0, 2]].repeat(5, axis=0), replace=True)
    second_id = finish_job(site, site.client.submit_job(4, warm_start_job_id=first_id))["job_id"]
    assign_id = finish_job(site, site.client.assign_labels(second_id, comparison_job_id=first_id))["job_id"]
    paths = {"output": tmp_path / "segments.parquet", "moves_output": tmp_path / "moves.parquet"}
    run_command("profile", assign_id, config=site.config_path, **paths)
    assert pq.read_table(paths["moves_output"]).to_pylist() == [{"from_label": 2, "to_label": 1, "row_count": 5}]
    segments = pq.read_table(paths["output"]).to_pydict()
    assert (segments["moved_in_count"], segments["moved_out_count"]) == ([0, 5], [0, 0])


def test_warm_start_from_an_assign_job_on_the_same_rows_changes_no_center(site):
    ingest_rows(site, np.exp(np.random.default_rng(0).normal(size=(30_000, 4)).astype(np.float32)))
    for seed in range(8):
        first_id = finish_job(site, site.client.submit_job(50, seed=seed))["job_id"]
        assign_id = finish_job(site, site.client.assign_labels(first_id))["job_id"]
        second_id = finish_job(site, site.client.submit_job(50, seed=seed, warm_start_job_id=assign_id))["job_id"]
        np.testing.assert_array_equal(site.client.fetch_centers(second_id), site.client.fetch_centers(first_id))


@pytest.mark.parametrize("zero_vector_weight", [1e12, 1e15])
def test_heavy_zero_vectors_do_not_change_the_weight_of_the_other_rows(site, zero_vector_weight):
    rows = make_rows(1_500_000)
    weights = 1 + np.random.default_rng(0).random(len(rows))
    rows[::10], weights[::10] = 0, zero_vector_weight
    ingest_rows(site, pa.table([*rows.T, weights], names=["x", "y", "z", "weight"]), weight_column="weight")
    report = finish_job(site, site.client.submit_job(2, metric="cosine", skip_zero_vectors=True))
    assert report["total_weight"] == pytest.approx(weights[rows.any(axis=1)].sum(), rel=1e-9)


@pytest.mark.parametrize("seed", range(3))
def test_changed_row_share_counts_a_heavy_row_of_a_large_coreset(site, seed):
    rows = np.random.default_rng(seed).normal(size=(200_000, 2)).astype(np.float32)
    rows[::2] = 5
    ingest_rows(site, rows)
    previous = rows[:1]
    report = finish_job(site, site.client.submit_job(40, epsilon=0.02, initial_centers=previous))
    labels = np.square(rows[:, None] - site.client.fetch_centers(report["job_id"])).sum(axis=2).argmin(axis=1)
    assert report["drift"]["changed_row_share"] == pytest.approx((labels != 0).mean(), abs=0.02)


def test_repeated_recluster_request_finds_its_job_after_its_source_assign_job_was_deleted(site):
    ingest_rows(site, make_rows(100))
    job_id = finish_job(site, site.client.submit_job(4))["job_id"]
    assign_id = finish_job(site, site.client.assign_labels(job_id, site_timeout_seconds=77))["job_id"]
    recluster_id = finish_job(site, site.client.recluster_job(assign_id, 2, idempotency_key="key"))["job_id"]
    site.client.delete_job(assign_id)
    assert site.client.recluster_job(assign_id, 2, idempotency_key="key")["job_id"] == recluster_id
    for options in ({"seed": 5}, {"initial_centers": make_rows(2)}):
        with pytest.raises(coreset.ConflictError):
            site.client.recluster_job(assign_id, 2, idempotency_key="key", **options)


@pytest.mark.parametrize("is_from_assign", [False, True])
def test_changed_row_share_from_initial_centers_ignores_the_noise_of_new_outliers(site, is_from_assign):
    random = np.random.default_rng(0)
    means = random.normal(size=(3, 100))
    rows = means[random.choice(3, 20_000, p=[0.9, 0.05, 0.05])] + 0.1 * random.normal(size=(20_000, 100))
    ingest_rows(site, rows.astype(np.float32))
    start = {"initial_centers": means}
    first = finish_job(site, site.client.submit_job(3, **start))
    rows[:300] += 1000 * random.normal(size=(300, 100))
    ingest_rows(site, rows.astype(np.float32), replace=True)
    if is_from_assign:
        assigned = finish_job(site, site.client.assign_labels(first["job_id"], dataset="default"))
        start = {"warm_start_job_id": assigned["job_id"]}
    report = finish_job(site, site.client.submit_job(3, **start))
    before, after = (
        np.square(rows[:, None] - centers).sum(axis=2).argmin(axis=1)
        for centers in (means, site.client.fetch_centers(report["job_id"]))
    )
    assert report["drift"]["changed_row_share"] in (None, pytest.approx((before != after).mean(), abs=0.05))


def test_warm_start_keeps_its_centers_if_a_constant_column_gains_outliers(site):
    rows = np.random.default_rng(0).normal(size=(3000, 3)).astype(np.float32)
    rows[:, 2] = 0
    ingest_rows(site, rows)
    first_id = finish_job(site, site.client.submit_job(3))["job_id"]
    ingest_rows(site, rows[:30] + np.float32([0, 0, 1e7]))
    report = finish_job(site, site.client.submit_job(4, warm_start_job_id=first_id))
    assert report["drift"]["distances"] == [0, 0, 0]
    assert report["drift"]["changed_row_share"] == pytest.approx(30 / 3030)
