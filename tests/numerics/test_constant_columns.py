"""Every result has the source value of a constant column. Rounding errors that remain large refuse the job."""

import numpy as np
import pandas as pd
import pytest
from rounded_rows import DATE, NANOSECONDS, SECONDS, compute_cost, finish_job, make_frame

import coreset
from harness.product import CommandError, run_command

GPS_ROWS = np.tile([[1000000.01], [1000000.1], [0]], (100, 1))


@pytest.fixture
def cluster():
    with coreset.LocalCluster(site_count=1, region_count=1, thread_count=2) as cluster:
        yield cluster


def replace_rows(cluster, rows, **options):
    site = {"site": cluster.site_names[0], "config_path": cluster.config_path}
    coreset.ingest_rows(rows, partition="current", replace=True, **site, **options)


@pytest.mark.parametrize("options", [{}, {"standardize": True}, {"standardize": True, "metric": "cosine"}], ids=str)
@pytest.mark.parametrize("value", [DATE, SECONDS, NANOSECONDS])
def test_constant_column_changes_no_cost_or_label(tmp_path, value, options):
    frame, path = make_frame(value), tmp_path / "rows.parquet"
    frame.to_parquet(path)
    expected_cost = coreset.CoresetKMeans(3, **options).fit(frame[["x", "y"]]).inertia_
    model = coreset.CoresetKMeans(3, thread_count=2, **options).fit(path)
    assert model.inertia_ == pytest.approx(expected_cost, rel=0.01)
    assert -model.score(path) == pytest.approx(model.inertia_, rel=1e-7)
    np.testing.assert_array_equal(model.predict(frame), model.labels_)
    if options:
        assert model.feature_mean_[2] == float(value)
    else:
        assert set(model.cluster_centers_[:, 2]) == set(model.coreset_points_[:, 2].tolist()) == {float(value)}


@pytest.mark.parametrize("value", [DATE, SECONDS, NANOSECONDS])
def test_every_output_has_the_source_value_of_a_constant_column(cluster, tmp_path, value):
    frame = make_frame(value, row_count=60000)
    replace_rows(cluster, frame)
    output = finish_job(cluster, cluster.client.submit_job(3))
    job_id = output.report["job_id"]
    for centers in (output.centers, output.centers + np.array([0, 0, 1])):
        coreset_cost = compute_cost(output.coreset_points, centers, output.coreset_weights)
        assert coreset_cost == pytest.approx(compute_cost(frame, centers), rel=0.05)
    reclustered = finish_job(cluster, cluster.client.recluster_job(job_id, 2))
    np.testing.assert_array_equal(reclustered.coreset_points, output.coreset_points)
    assigned = finish_job(cluster, cluster.client.assign_labels(reclustered.report["job_id"]))
    assert assigned.report["exact_cost"] == pytest.approx(compute_cost(frame, reclustered.centers), rel=1e-7)
    profile = cluster.client.fetch_profile(assigned.report["job_id"])

    run_command("fetch", job_id, config=cluster.config_path, output_directory=tmp_path / "output", format="parquet")
    points = np.stack(pd.read_parquet(tmp_path / "output/coreset.parquet")["vector"])
    np.testing.assert_array_equal(points, output.coreset_points)
    np.save(tmp_path / "points.npy", points)
    run_command("solve", points=tmp_path / "points.npy", k=3, output=tmp_path / "centers.npy")
    for centers in (output.centers, reclustered.centers, profile["centers"], np.load(tmp_path / "centers.npy")):
        np.testing.assert_allclose(np.asarray(centers)[:, 2], float(value), rtol=0, atol=0.01)


@pytest.mark.parametrize(
    ("value", "scale", "options"),
    [(0.1, 1, {}), (0.1, 1, {"standardize": True}), (DATE + 1, 1, {}), (DATE, 1e3, {})],
    ids=str,
)
def test_coreset_is_float32_if_that_resolves_its_origin(tmp_path, value, scale, options):
    frame, path = make_frame(value) * [scale, scale, 1], tmp_path / "rows.parquet"
    frame.to_parquet(path)
    model = coreset.CoresetKMeans(3, thread_count=2, **options).fit(path)
    assert -model.score(path) == pytest.approx(model.inertia_, rel=1e-3)
    np.testing.assert_array_equal(model.predict(frame), model.labels_)
    assert model.coreset_points_.dtype == np.float32
    np.testing.assert_allclose(model.coreset_points_[:, 2], 0 if options else value, rtol=1e-7)


@pytest.mark.parametrize("standardize", [False, True])
@pytest.mark.parametrize(("value", "later_value"), [(DATE + 1, DATE), (DATE, DATE + 1), (DATE, DATE), (DATE, DATE + 4)])
def test_assign_and_warm_start_use_the_source_value_of_later_rows(cluster, value, later_value, standardize):
    replace_rows(cluster, make_frame(value))
    job_id = finish_job(cluster, cluster.client.submit_job(3, standardize=standardize)).report["job_id"]
    cost = finish_job(cluster, cluster.client.assign_labels(job_id)).report["exact_cost"]
    replace_rows(cluster, make_frame(later_value), dataset="later")
    report = finish_job(cluster, cluster.client.assign_labels(job_id, dataset="later")).report
    assert report["exact_cost"] == pytest.approx(cost + 3000 * (later_value - value) ** 2, rel=1e-9)
    warm = finish_job(
        cluster, cluster.client.submit_job(3, dataset="later", standardize=standardize, warm_start_job_id=job_id)
    )
    assert set(warm.report["feature_mean"][2:] if standardize else warm.centers[:, 2]) == {later_value}
    np.testing.assert_allclose(warm.report["drift"]["distances"], abs(later_value - value), atol=0.01)

    replace_rows(cluster, make_frame(later_value + 0.5), dataset="later")
    assert finish_job(cluster, cluster.client.rerun_job(report["job_id"])).report["rerun"]["is_identical"]


def test_assign_uses_the_origin_of_each_site():
    rows = np.c_[np.random.default_rng(0).normal(size=(20, 2)), np.full((20, 4094), DATE)]
    shifts = [0, np.r_[0, 0, np.full(4094, 2)]]
    with coreset.LocalCluster(site_count=2, region_count=1, thread_count=2) as cluster:
        for site, shift in zip(cluster.site_names, shifts, strict=True):
            coreset.ingest_rows(rows, site=site, config_path=cluster.config_path)
            coreset.ingest_rows(rows + shift, site=site, config_path=cluster.config_path, dataset="later")
        job_id = finish_job(cluster, cluster.client.submit_job(1)).report["job_id"]
        output = finish_job(cluster, cluster.client.assign_labels(job_id, dataset="later"))
        expected_cost = sum(compute_cost(rows + shift, output.centers) for shift in shifts)
        assert output.report["exact_cost"] == pytest.approx(expected_cost, rel=1e-9)
        assert finish_job(cluster, cluster.client.rerun_job(output.report["job_id"])).report["rerun"]["is_identical"]


def test_local_solvers_refuse_a_large_mean_error(tmp_path):
    rows = make_frame(np.tile([1200000031, 1500000032, SECONDS], 1000)).to_numpy()
    np.save(tmp_path / "rows.npy", rows)
    with pytest.raises(CommandError, match="float32 cannot resolve"):
        run_command("solve", points=tmp_path / "rows.npy", k=3, output=tmp_path / "centers.npy")
    with pytest.raises(coreset.InvalidArgumentError, match="float32 cannot resolve"):
        coreset.CoresetKMeans(3).fit(rows)


@pytest.mark.parametrize("value", [DATE, SECONDS, NANOSECONDS])
def test_fit_in_memory_returns_the_source_value_of_a_constant_column(value):
    assert coreset.CoresetKMeans(3).fit(make_frame(value)).cluster_centers_[:, 2].tolist() == [float(value)] * 3


@pytest.mark.parametrize(
    "rows",
    [
        make_frame(np.where(np.arange(3000) % 10 > 0, 9.99, 0)),
        make_frame(DATE) * [1e4, 1e4, 1],
        np.tile([[9.99], [19.99], [9.99], [0]], (100, 1)),
        make_frame(DATE),
        make_frame(NANOSECONDS),
        np.tile([[9.99, SECONDS], [19.99, SECONDS], [0, SECONDS]], (100, 1)),
    ],
    ids=["price", "date", "exact_fit", "date_and_tight_clusters", "nanoseconds", "exact_fit_with_seconds"],
)
def test_warm_start_on_the_same_rows_changes_no_center(cluster, rows):
    replace_rows(cluster, rows)
    first = finish_job(cluster, cluster.client.submit_job(3))
    warm = finish_job(cluster, cluster.client.submit_job(3, warm_start_job_id=first.report["job_id"]))
    np.testing.assert_array_equal(warm.centers, first.centers)
    warm = finish_job(cluster, cluster.client.submit_job(3, initial_centers=first.centers))
    np.testing.assert_array_equal(warm.centers, first.centers)


@pytest.mark.parametrize("scale", [100, 1])
@pytest.mark.parametrize(
    ("value", "new_values"), [(DATE + 1, DATE + 2), (DATE, DATE + 1), (DATE, DATE + np.arange(3000) % 3)]
)
def test_replacement_with_equal_float32_values_changes_no_earlier_job(cluster, scale, value, new_values):
    replace_rows(cluster, make_frame(value) * [scale, scale, 1])
    job_id = finish_job(cluster, cluster.client.submit_job(3)).report["job_id"]
    expected_cost = finish_job(cluster, cluster.client.assign_labels(job_id)).report["exact_cost"]
    replace_rows(cluster, make_frame(new_values) * [scale, scale, 1])
    assert finish_job(cluster, cluster.client.assign_labels(job_id)).report["exact_cost"] == expected_cost
    assert finish_job(cluster, cluster.client.rerun_job(job_id)).report["rerun"]["is_identical"]


def test_digest_does_not_depend_on_the_division_of_weighted_rows_into_files(cluster, tmp_path):
    generator = np.random.default_rng(0)
    frame = make_frame(DATE) * [100, 100, 1]
    frame["price"] = np.where(generator.random(len(frame)) < 0.8, 19.99, 0)
    frame["spend"] = generator.random(len(frame)) + 0.1
    digests = []
    for file_count in (1, 7):
        directory = tmp_path / str(file_count)
        directory.mkdir()
        for index, row_indexes in enumerate(np.array_split(np.arange(len(frame)), file_count)):
            frame.iloc[row_indexes].to_parquet(directory / f"{index}.parquet", index=False)
        replace_rows(cluster, directory, weight_column="spend")
        digests.append(finish_job(cluster, cluster.client.submit_job(3)).report["digest"])
    assert digests[0] == digests[1]


@pytest.mark.parametrize("standardize", [False, True])
def test_assign_accepts_an_exact_fit_with_one_constant_per_site(tmp_path, standardize):
    for index, value in enumerate([1000.1, 1000.2, 1000.3]):
        directory = tmp_path / f"region/site-{index}"
        directory.mkdir(parents=True)
        np.save(directory / "rows.npy", np.tile([[value, 1009.99], [value, 1019.97]], (50, 1)))
    model = coreset.CoresetKMeans(6, standardize=standardize, thread_count=1).fit(tmp_path)
    assert model.cluster_sizes_.tolist() == [50] * 6


@pytest.mark.parametrize("standardize", [False, True])
@pytest.mark.parametrize("value", [DATE + 1, SECONDS, NANOSECONDS])
def test_exact_fit_with_a_constant_column_is_accurate(tmp_path, value, standardize):
    frame, path = pd.DataFrame({"x": np.arange(300) % 3 * 0.5, "snapshot": value}), tmp_path / "rows.parquet"
    frame.to_parquet(path)
    model = coreset.CoresetKMeans(3, thread_count=2, standardize=standardize).fit(path)
    np.testing.assert_array_equal(model.predict(frame), model.labels_)
    assert -model.score(path) == pytest.approx(model.inertia_, abs=1e-6)


@pytest.mark.parametrize("standardize", [False, True])
def test_assign_on_newest_rows_accepts_an_exact_fit_whose_sites_have_other_origins(standardize):
    with coreset.LocalCluster(site_count=2, region_count=1, thread_count=2) as cluster:
        for site, value in zip(cluster.site_names, [1000.1, 1000.2], strict=True):
            coreset.ingest_rows([[value, 1009.99], [value, 1019.97]], site=site, config_path=cluster.config_path)
        job_id = finish_job(cluster, cluster.client.submit_job(4, standardize=standardize)).report["job_id"]
        report = finish_job(cluster, cluster.client.assign_labels(job_id, dataset="default")).report
        assert report["cluster_sizes"] == [1] * 4


def test_holder_that_missed_a_replacement_with_equal_float32_values_does_not_answer():
    with coreset.LocalCluster(site_count=2, region_count=1, thread_count=2) as cluster:
        site, replica = cluster.site_names
        replace_rows(cluster, make_frame(DATE + 1))
        options = {"site": replica, "replica_of": site, "config_path": cluster.config_path}
        coreset.ingest_rows(make_frame(DATE + 2), partition="current", replace=True, key="next day", **options)
        centers = finish_job(cluster, cluster.client.submit_job(3, allow_empty_sites=True)).centers
        assert set(centers[:, 2]) == {DATE + 2}


def test_appends_that_differ_only_before_rounding_each_count_once():
    with coreset.LocalCluster(site_count=2, region_count=1, thread_count=2) as cluster:
        site, replica = cluster.site_names
        stored_values = set()
        for holder in ({"site": site}, {"site": replica, "replica_of": site}, {"site": site}):
            for value in (DATE, DATE + 1, DATE + 2):
                rows, options = make_frame(value) * [1000, 1000, 1], {"config_path": cluster.config_path, **holder}
                if value > DATE and value not in stored_values:
                    with pytest.raises(coreset.ConflictError, match="only before rounding"):
                        coreset.ingest_rows(rows, **options)
                    options["key"] = str(value)
                coreset.ingest_rows(rows, **options)
                stored_values.add(value)
            report = finish_job(cluster, cluster.client.submit_job(3, allow_empty_sites=True)).report
            assert report["point_count"] == 9000


def test_late_retry_does_not_undo_a_replacement_with_equal_float32_values(cluster):
    for value in (DATE, DATE + 1, DATE + 2, DATE + 2):
        replace_rows(cluster, make_frame(value))
    for value in (DATE, DATE + 1):
        with pytest.raises(coreset.ConflictError, match="superseded"):
            replace_rows(cluster, make_frame(value))
    replace_rows(cluster, make_frame(DATE), key="undo")
    assert set(finish_job(cluster, cluster.client.submit_job(3)).centers[:, 2]) == {DATE}


@pytest.mark.parametrize("step", [1, 0.25])
def test_replacement_with_equal_float32_values_changes_no_assign_on_one_site(step):
    with coreset.LocalCluster(site_count=2, region_count=1, thread_count=2) as cluster:
        replace_rows(cluster, make_frame(DATE + 1))
        coreset.ingest_rows(make_frame(DATE + 1), site=cluster.site_names[1], config_path=cluster.config_path)
        output = finish_job(cluster, cluster.client.submit_job(3))
        replace_rows(cluster, make_frame(DATE + 1 + step))
        job = cluster.client.assign_labels(output.report["job_id"], sites=cluster.site_names[:1])
        expected_cost = compute_cost(make_frame(DATE + 1), output.centers)
        assert finish_job(cluster, job).report["exact_cost"] == pytest.approx(expected_cost)


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_exact_fit_accepts_a_file_with_float32_copies_of_the_values(tmp_path, dtype):
    rows = np.tile([[9.99, 0.1], [19.99, 0.1], [0.5, 0.1]], (100, 1))
    np.save(tmp_path / "0.npy", rows)
    np.save(tmp_path / "1.npy", rows[:30].astype(np.float32).astype(dtype))
    assert coreset.CoresetKMeans(3, thread_count=2).fit(tmp_path).cluster_sizes_.tolist() == [110] * 3


@pytest.mark.parametrize("k", [8, 60])
@pytest.mark.parametrize(
    ("value", "later_value", "standardize"), [(SECONDS, SECONDS + 86400, False), (20301231, 20310101, True)]
)
def test_warm_start_keeps_its_ids_if_a_constant_column_changes_much(cluster, k, value, later_value, standardize):
    replace_rows(cluster, make_frame(value))
    first = finish_job(cluster, cluster.client.submit_job(k, standardize=standardize))
    replace_rows(cluster, make_frame(later_value))
    start = {"warm_start_job_id": first.report["job_id"]}
    warm = finish_job(cluster, cluster.client.submit_job(k, standardize=standardize, **start))
    reclustered = finish_job(cluster, cluster.client.recluster_job(warm.report["job_id"], k, **start))
    for output in (warm, reclustered):
        distances = np.square(output.centers[:, None, :2] - first.centers[:, :2]).sum(axis=2)
        assert distances.argmin(axis=1).tolist() == list(range(k))
    assert warm.report["drift"]["changed_row_share"] < 0.01


@pytest.mark.parametrize("standardize", [False, True])
def test_constant_column_is_corrected_beside_a_wide_column(cluster, standardize):
    replace_rows(cluster, make_frame(DATE).assign(revenue=np.arange(3000) % 2 * 1e9))
    output = finish_job(cluster, cluster.client.submit_job(6, standardize=standardize))
    assert set(output.report["feature_mean"][2:3] if standardize else output.centers[:, 2]) == {DATE}


def test_assign_checks_the_rounding_of_a_reclustered_exact_fit(cluster):
    # This job records no rounding cost that would refuse the recluster.
    replace_rows(cluster, GPS_ROWS, allow_precision_loss=True)
    job_id = finish_job(cluster, cluster.client.submit_job(3)).report["job_id"]
    job_id = finish_job(cluster, cluster.client.recluster_job(job_id, 2)).report["job_id"]
    replace_rows(cluster, GPS_ROWS)
    with pytest.raises(coreset.InvalidArgumentError, match="cannot label accurately"):
        finish_job(cluster, cluster.client.assign_labels(job_id))


def test_exact_fit_of_prices_and_an_exact_fill_value_is_accepted(tmp_path):
    np.save(tmp_path / "rows.npy", np.tile([[9.99], [19.99], [1e8]], (100, 1)))
    assert coreset.CoresetKMeans(3, thread_count=2).fit(tmp_path / "rows.npy").cluster_sizes_.tolist() == [100] * 3
    run_command("solve", points=tmp_path / "rows.npy", k=3, output=tmp_path / "centers.npy")


@pytest.mark.parametrize("standardize", [False, True])
def test_recluster_of_an_exact_fit_is_refused_if_rounding_changes_its_cost(cluster, standardize):
    replace_rows(cluster, GPS_ROWS)
    job_id = finish_job(cluster, cluster.client.submit_job(3, standardize=standardize)).report["job_id"]
    client = cluster.client
    derived_jobs = [client.rerun_job(job_id), client.assign_labels(job_id), client.recluster_job(job_id, 1)]
    for source_id in [job_id, *(finish_job(cluster, job).report["job_id"] for job in derived_jobs)]:
        with pytest.raises(coreset.InvalidArgumentError, match="float32 rounds"):
            finish_job(cluster, client.recluster_job(source_id, 2))


@pytest.mark.parametrize("options", [{}, {"standardize": True}, {"metric": "cosine"}], ids=str)
def test_recluster_of_an_exact_fit_of_prices_has_the_cost_of_a_job(cluster, options):
    replace_rows(cluster, np.tile([[9.99, 1], [19.99, 0.1], [0, 0.3], [4.5, 7.7]], (100, 1)))
    job_id = finish_job(cluster, cluster.client.submit_job(5, **options)).report["job_id"]
    for k in (2, 4, 5):
        expected_cost = finish_job(cluster, cluster.client.submit_job(k, **options)).report["estimated_cost"]
        report = finish_job(cluster, cluster.client.recluster_job(job_id, k)).report
        assert report["estimated_cost"] == pytest.approx(expected_cost, rel=1e-4, abs=1e-9)


def test_warm_start_keeps_its_ids_if_a_constant_changes_beside_a_wide_column(cluster):
    centers, start = [], {}
    for value in (1800000000, 1800086400):
        replace_rows(cluster, make_frame(value).assign(revenue=np.arange(3000) % 2 * 1e5))
        output = finish_job(cluster, cluster.client.submit_job(12, **start))
        centers.append(output.centers[:, [0, 1, 3]])
        start = {"warm_start_job_id": output.report["job_id"]}
    assert np.square(centers[1][:, None] - centers[0]).sum(axis=2).argmin(axis=1).tolist() == list(range(12))
