"""Results describe the source rows if float32 rounds all values of a column by about the same amount."""

import numpy as np
import pandas as pd
import pytest

import coreset
from harness.product import run_command

DATE, SECONDS, NANOSECONDS = 20300131, 1800000033, 1800000003333333333


def make_frame(snapshot, row_count=3000):
    generator = np.random.default_rng(0)
    rows = generator.normal(size=(row_count, 2)) + np.array([[0, 0], [8, 0], [0, 8]])[np.arange(row_count) % 3]
    return pd.DataFrame(rows, columns=["x", "y"]).assign(snapshot=snapshot)


def compute_costs(rows, centers):
    return ((np.asarray(rows, np.float64)[:, None] - centers) ** 2).sum(axis=2).min(axis=1)


@pytest.mark.parametrize("options", [{}, {"standardize": True}, {"standardize": True, "metric": "cosine"}], ids=str)
@pytest.mark.parametrize("value", [DATE, SECONDS, NANOSECONDS, NANOSECONDS + 7_654_321_987])
def test_constant_column_changes_no_cost_or_label(tmp_path, value, options):
    frame, path = make_frame(value), tmp_path / "rows.parquet"
    frame.to_parquet(path)
    model = coreset.CoresetKMeans(3, thread_count=2, **options).fit(path)
    expected_cost = pytest.approx(coreset.CoresetKMeans(3, **options).fit(frame[["x", "y"]]).inertia_, rel=0.01)
    assert model.inertia_ == expected_cost
    assert -model.score(path) == expected_cost
    np.testing.assert_array_equal(model.predict(frame), model.labels_)
    for rows in (model.cluster_centers_, model.coreset_points_):
        np.testing.assert_allclose(rows[:, 2].astype(float), 0 if options else float(value), rtol=0, atol=0.1)


def test_weighted_constant_column_changes_no_cost(tmp_path):
    frame, path = make_frame(NANOSECONDS, 100_000), tmp_path / "rows.parquet"
    frame["spend"] = np.random.default_rng(1).choice([0.1, 0.7, 19.99], len(frame))
    frame.to_parquet(path)
    model = coreset.CoresetKMeans(3, thread_count=2).fit(path, weight_column="spend")
    for cost in (model.inertia_, -model.score(path, weight_column="spend")):
        assert cost == pytest.approx(2 * frame["spend"].sum(), rel=0.03)


@pytest.mark.parametrize(
    "snapshot", [SECONDS + np.arange(3000) % 7 / 1000, SECONDS + np.arange(3000) % 3 * 86400], ids=["jitter", "days"]
)
def test_every_output_has_the_source_values(tmp_path, snapshot):
    frame = make_frame(snapshot)
    means = frame.groupby(frame.index % 3).mean()
    expected_cost = pytest.approx(compute_costs(frame, means.to_numpy()).sum(), rel=0.01)
    with coreset.LocalCluster(site_count=1, region_count=1, thread_count=2) as cluster:
        client, site = cluster.client, {"site": cluster.site_names[0], "config_path": cluster.config_path}

        def finish_job(job):
            return client.fetch_output(client.wait_for_job(job["job_id"])["job_id"])

        coreset.ingest_rows(frame, **site)
        first = finish_job(client.submit_job(3, initial_centers=means))
        job_id = first.report["job_id"]
        warm = finish_job(client.submit_job(3, seed=1, warm_start_job_id=job_id))
        reclustered = finish_job(client.recluster_job(job_id, 3, warm_start_job_id=job_id))
        for output in (first, warm, reclustered):
            assert compute_costs(frame, output.centers).sum() == expected_cost
            assert compute_costs(output.coreset_points, means.to_numpy()) @ output.coreset_weights == expected_cost
            assert max(output.report["drift"]["distances"]) < 0.1

        later_frame = make_frame(snapshot + 5)
        coreset.ingest_rows(later_frame, dataset="later", **site)
        later_cost = finish_job(client.assign_labels(job_id, dataset="later")).report["exact_cost"]
        assert later_cost == pytest.approx(compute_costs(later_frame, first.centers).sum(), rel=1e-4)

        run_command("fetch", job_id, config=cluster.config_path, output_directory=tmp_path, format="parquet")
    points = np.stack(pd.read_parquet(tmp_path / "coreset.parquet")["vector"])
    np.testing.assert_array_equal(points, first.coreset_points)


def test_negligible_offset_leaves_the_coreset_float32(tmp_path):
    make_frame(0.1).to_parquet(tmp_path / "rows.parquet")
    assert coreset.CoresetKMeans(3, thread_count=2).fit(tmp_path / "rows.parquet").coreset_points_.dtype == np.float32


def test_local_solvers_return_the_source_values(tmp_path):
    values = [1200000033, 1500000033, SECONDS]
    rows = make_frame(np.tile(values, 1000)).to_numpy()
    np.save(tmp_path / "rows.npy", rows)
    run_command("solve", points=tmp_path / "rows.npy", k=3, output=tmp_path / "centers.npy")
    for centers in (np.load(tmp_path / "centers.npy"), coreset.CoresetKMeans(3).fit(rows).cluster_centers_):
        np.testing.assert_allclose(np.sort(centers[:, 2]), values, rtol=0, atol=1e-3)


@pytest.mark.parametrize("standardize", [False, True])
def test_assign_accepts_an_exact_fit_with_one_constant_per_site(tmp_path, standardize):
    for index, value in enumerate([1000.1, 1000.2, 1000.3]):
        directory = tmp_path / f"region/site-{index}"
        directory.mkdir(parents=True)
        np.save(directory / "rows.npy", np.tile([[value, 1009.99], [value, 1019.97]], (50, 1)))
    model = coreset.CoresetKMeans(6, standardize=standardize, thread_count=1).fit(tmp_path)
    assert model.cluster_sizes_.tolist() == [50] * 6
