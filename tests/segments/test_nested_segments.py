"""recluster --nested."""

import numpy as np
import pytest
from fleet import Fleet
from interface_support import compute_squared_distances

import coreset
from harness.product import run_command

ROWS = (np.random.default_rng(0).normal(size=(3000, 3)) + 1).astype(np.float32)


@pytest.fixture(autouse=True)
def ingest_rows(fleet):
    for site, rows in zip(Fleet.SITES, np.split(ROWS, 3), strict=True):
        fleet.ingest_rows(site, rows)


def nest_segments(fleet, job_id, k):
    return fleet.finish_job(fleet.client.recluster_job(job_id, k, nested=True))


@pytest.mark.parametrize("options", [{}, {"standardize": True}, {"metric": "cosine"}], ids=str)
def test_sizes_centers_and_cost_are_those_of_the_unions(fleet, options):
    source = fleet.run_job(40, **options)
    assert source["parent_ids"] is None
    rows = (ROWS - np.array(source["feature_mean"] or 0.0)) / np.array(source["feature_scale"] or 1.0)
    is_cosine = "metric" in options
    if is_cosine:
        rows /= np.linalg.norm(rows, axis=1, keepdims=True)
    assign_id = fleet.finish_job(fleet.client.assign_labels(source["job_id"]))["job_id"]
    labels = np.concatenate([fleet.read_labels(assign_id, site)["label"] for site in Fleet.SITES])
    assert nest_segments(fleet, source["job_id"], 40)["parent_ids"] == list(range(40))

    for k in (10, 3):
        source = nest_segments(fleet, source["job_id"], k)
        labels = np.array(source["parent_ids"])[labels]
        centers = fleet.client.fetch_centers(source["job_id"])
        means = np.array([rows[labels == label].mean(axis=0) for label in range(k)])
        if is_cosine:
            means /= np.linalg.norm(means, axis=1, keepdims=True)
        np.testing.assert_allclose(centers, means, atol=0.03)
        np.testing.assert_allclose(source["cluster_sizes"], np.bincount(labels), rtol=0.02)
        cost = ((rows - centers[labels]) ** 2).sum() / (2 if is_cosine else 1)
        assert source["estimated_cost"] == pytest.approx(cost, rel=0.02)
        flat = fleet.finish_job(fleet.client.recluster_job(source["job_id"], k))
        assert flat["parent_ids"] is None
        assert cost < 1.2 * flat["estimated_cost"]
    assert fleet.finish_job(fleet.client.rerun_job(source["job_id"]))["parent_ids"] == source["parent_ids"]


def test_cosine_cost_holds_for_one_tight_segment_beside_diffuse_ones(fleet):
    rows = np.random.default_rng(0).normal(size=(6000, 32))
    rows[:3000, 0] += 100
    rows = (rows / np.linalg.norm(rows, axis=1, keepdims=True)).astype(np.float32)
    fleet.ingest_rows(Fleet.A, rows, dataset="mixed")
    job = fleet.run_job(100, dataset="mixed", metric="cosine", excluded_sites=Fleet.SITES[1:])
    labels = (rows @ fleet.client.fetch_centers(job["job_id"]).T).argmax(axis=1)
    for k in (20, 5):
        job = nest_segments(fleet, job["job_id"], k)
        labels = np.array(job["parent_ids"])[labels]
        cost = (1 - (rows * fleet.client.fetch_centers(job["job_id"])[labels]).sum(axis=1)).sum()
        assert job["estimated_cost"] == pytest.approx(cost, rel=0.02)


def test_fetch_writes_the_parents_instead_of_a_model(fleet, tmp_path):
    source_id = fleet.run_job(20)["job_id"]
    report = fleet.run_json("recluster", source_id, k=4, nested=True)
    for job_id in (source_id, report["job_id"]):
        fleet.run_command("fetch", job_id, output_directory=tmp_path)
    assert np.load(tmp_path / "parent_ids.npy").tolist() == report["parent_ids"]
    remedy = "predict with the model of its source job"
    with pytest.raises(coreset.InvalidArgumentError, match=remedy):
        coreset.CoresetKMeans.load(tmp_path / "model.cbor")
    with pytest.raises(Exception, match=remedy):
        run_command("predict", tmp_path / "centers.npy", model=tmp_path / "model.cbor", output=tmp_path / "a.parquet")
    fleet.run_command("fetch", source_id, output_directory=tmp_path)
    assert not (tmp_path / "parent_ids.npy").exists()


def test_requests_that_would_label_by_the_nearest_center_are_refused(fleet):
    client = fleet.client
    source_id = fleet.run_job(20)["job_id"]
    nested_id = nest_segments(fleet, source_id, 4)["job_id"]
    assign_id = fleet.finish_job(client.assign_labels(source_id))["job_id"]
    remedy = f"source_job_id={source_id}.*parent_ids"
    for submit_job, message in [
        (lambda: client.assign_labels(nested_id), remedy),
        (lambda: client.assign_labels(source_id, comparison_job_id=nested_id), remedy),
        (lambda: client.submit_job(4, warm_start_job_id=nested_id), remedy),
        (lambda: client.recluster_job(nested_id, 5, nested=True), "k=5, expected at most 4"),
        (lambda: client.recluster_job(assign_id, 2, nested=True), f"source_job_id={source_id}"),
        (lambda: client.recluster_job(source_id, 4, nested=True, initial_centers=ROWS[:4]), "neither"),
    ]:
        with pytest.raises(coreset.InvalidArgumentError, match=message):
            submit_job()


@pytest.mark.parametrize("metric", ["euclidean", "cosine"])
def test_cost_holds_a_small_epsilon_after_a_slow_drift(fleet, metric):
    random = np.random.default_rng(0)
    means = random.normal(size=(32, 32))
    options = {"dataset": "drifting", "epsilon": 0.01, "series": "nightly", "allow_empty_sites": True}
    for day in range(3):
        rows = ((random.choice(means, 100_000) + random.normal(size=(100_000, 32))) * 1.01**day).astype(np.float32)
        fleet.ingest_rows(fleet.A, rows, dataset="drifting", replace=True)
        job = fleet.run_job(32, metric=metric, **options)
    assert job["solver"]["is_warm_start_kept"]
    if metric == "cosine":
        rows /= np.linalg.norm(rows, axis=1, keepdims=True)
    labels = compute_squared_distances(rows, fleet.client.fetch_centers(job["job_id"])).argmin(axis=1)
    for k in (32, 3):
        job = nest_segments(fleet, job["job_id"], k)
        labels = np.array(job["parent_ids"])[labels]
        cost = np.square(rows - fleet.client.fetch_centers(job["job_id"])[labels]).sum()
        assert job["estimated_cost"] == pytest.approx(cost / (2 if metric == "cosine" else 1), rel=0.01)


def test_cost_of_tight_clusters_far_from_each_other_holds_after_a_warm_start(fleet):
    random = np.random.default_rng(0)
    rows = random.choice(1e5 * random.normal(size=(8, 4)), 20_000) + random.normal(size=(20_000, 4))
    for row_count in (19_000, 20_000):
        fleet.ingest_rows(fleet.A, rows[:row_count], dataset="tight", replace=True)
        job = fleet.run_job(8, dataset="tight", series="nightly", allow_empty_sites=True)
    assert job["solver"]["is_warm_start_kept"]
    assert nest_segments(fleet, job["job_id"], 8)["estimated_cost"] == pytest.approx(job["estimated_cost"], rel=0.01)
