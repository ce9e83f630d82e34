"""A job's centers on other rows than its own."""

import numpy as np
import pyarrow as pa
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
    rows = np.c_[2**30 + np.repeat([0.0, 128, 256], 100), make_rows(300)]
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


def test_assign_refuses_a_cost_of_zero_from_merged_values(site):
    rows = 2**30 + np.repeat([[0.0], [1024], [2048]], 100, axis=0)
    ingest_rows(site, rows)
    job_id = finish_job(site, site.client.submit_job(3))["job_id"]
    ingest_rows(site, rows + np.arange(300)[:, None] % 20, dataset="later")
    with pytest.raises(coreset.InvalidArgumentError, match="cannot label accurately"):
        finish_job(site, site.client.assign_labels(job_id, dataset="later"))


def test_profile_refuses_outputs_that_would_lose_or_mislabel_a_file(site, tmp_path):
    options = {"config": site.config_path, "output": tmp_path / "profile.parquet"}
    with pytest.raises(CommandError, match="expected two files"):
        run_command("profile", "job", moves_output=f"{tmp_path}/./profile.parquet", **options)
    with pytest.raises(CommandError, match="written as Parquet"):
        run_command("profile", "job", moves_output=tmp_path / "moves.csv", **options)
