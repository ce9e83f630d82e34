"""Rows that are almost equally far from several centers get the label of a float64 search."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from interface_support import compute_squared_distances
from sklearn.preprocessing import normalize

import coreset


def make_boundary_rows(centers, row_count, random):
    """Returns float32 rows on the boundary between a center and the one nearest to it."""
    neighbors = np.argsort(compute_squared_distances(centers, centers), axis=1)[:, 1]
    labels = random.integers(len(centers), size=row_count)
    axes = centers[labels] - centers[neighbors[labels]]
    noise = 0.1 * np.abs(axes).mean() * random.normal(size=axes.shape)
    noise -= axes * ((noise * axes).sum(axis=1) / np.square(axes).sum(axis=1))[:, None]
    return (centers[labels] - axes / 2 + noise).astype(np.float32)


@pytest.mark.parametrize("options", [{}, {"standardize": True}, {"metric": "cosine"}], ids=str)
@pytest.mark.parametrize(("k", "dimension"), [(3, 8), (12, 40), (300, 64)])
def test_assign_and_predict_give_the_float64_nearest_center(tmp_path, options, k, dimension):
    random = np.random.default_rng(0)
    with coreset.LocalCluster(site_count=1, region_count=1, thread_count=2) as cluster:
        client, site = cluster.client, {"site": cluster.site_names[0], "config_path": cluster.config_path}
        coreset.ingest_rows(5 + random.normal(size=(4 * k + 100, dimension)).astype(np.float32), **site)
        model = coreset.CoresetKMeans(k, **options).fit(coreset.Dataset(client))
        mean, scale = (model.feature_mean_, model.feature_scale_) if "standardize" in options else (0, 1)
        rows = (make_boundary_rows(model.cluster_centers_, 1000, random) * scale + mean).astype(np.float32)
        coreset.ingest_rows(rows, dataset="boundary", **site)
        job = client.wait_for_job(client.assign_labels(model.job_id_, dataset="boundary")["job_id"])
        coreset.export_labels(job["job_id"], tmp_path / "labels.parquet", **site)
    transformed_rows = (rows.astype(np.float64) - mean) / scale
    costs = compute_squared_distances(
        normalize(transformed_rows) if "metric" in options else transformed_rows, model.cluster_centers_
    )
    for labels in (pq.read_table(tmp_path / "labels.parquet")["label"].to_numpy(), model.predict(rows)):
        np.testing.assert_allclose(costs[np.arange(len(rows)), labels], costs.min(axis=1), rtol=1e-13)


def test_row_near_many_centers_gets_the_float64_nearest_one():
    random = np.random.default_rng(0)
    model = coreset.CoresetKMeans(1).fit(np.ones((2, 64)))
    model.cluster_centers_ = normalize(random.normal(size=(600, 64)))
    rows = 1e-8 * random.normal(size=(200, 64))
    np.testing.assert_array_equal(
        model.predict(rows), compute_squared_distances(rows, model.cluster_centers_).argmin(axis=1)
    )
