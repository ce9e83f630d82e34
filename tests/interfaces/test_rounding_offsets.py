"""If float32 rounds all values of a column by about the same amount, a result is accurate or refused."""

import numpy as np
import pandas as pd
import pytest

import coreset
from harness.product import CommandError, run_command

DATE, SECONDS, NANOSECONDS = 20300131, 1800000033, 1800000003333333333


def make_frame(snapshot, row_count=3000):
    generator = np.random.default_rng(0)
    rows = generator.normal(size=(row_count, 2)) + np.array([[0, 0], [8, 0], [0, 8]])[np.arange(row_count) % 3]
    return pd.DataFrame(rows, columns=["x", "y"]).assign(snapshot=snapshot)


@pytest.fixture
def cluster():
    with coreset.LocalCluster(site_count=1, region_count=1, thread_count=2) as cluster:
        yield cluster


def replace_rows(cluster, rows, **options):
    site = {"site": cluster.site_names[0], "config_path": cluster.config_path}
    coreset.ingest_rows(rows, partition="current", replace=True, **site, **options)


def finish_job(cluster, job):
    return cluster.client.fetch_output(cluster.client.wait_for_job(job["job_id"])["job_id"])


@pytest.mark.parametrize("options", [{}, {"standardize": True}, {"standardize": True, "metric": "cosine"}], ids=str)
@pytest.mark.parametrize("value", [DATE, SECONDS, NANOSECONDS])
def test_job_is_refused_if_a_constant_column_would_shift_its_results(tmp_path, value, options):
    make_frame(value).to_parquet(tmp_path / "rows.parquet")
    with pytest.raises(coreset.InvalidArgumentError, match='float32 rounds column="snapshot"'):
        coreset.CoresetKMeans(3, thread_count=2, **options).fit(tmp_path / "rows.parquet")


@pytest.mark.parametrize(
    ("value", "scale", "options"),
    [
        (0.1, 1, {}),
        (0.1, 1, {"standardize": True}),
        (DATE + 1, 1, {}),
        (DATE, 1e3, {}),
        (DATE, 50, {"metric": "cosine"}),
    ],
    ids=str,
)
def test_negligible_mean_error_is_accepted(tmp_path, value, scale, options):
    frame, path = make_frame(value) * [scale, scale, 1], tmp_path / "rows.parquet"
    frame.to_parquet(path)
    model = coreset.CoresetKMeans(3, thread_count=2, **options).fit(path)
    assert -model.score(path) == pytest.approx(model.inertia_, rel=1e-3)
    np.testing.assert_array_equal(model.predict(frame), model.labels_)


def test_assign_is_refused_if_a_constant_column_would_shift_its_cost(cluster):
    replace_rows(cluster, make_frame(DATE + 1))
    job_id = finish_job(cluster, cluster.client.submit_job(3)).report["job_id"]
    replace_rows(cluster, make_frame(DATE), dataset="later")
    with pytest.raises(coreset.CoresetError, match="rounding the rows to float32"):
        finish_job(cluster, cluster.client.assign_labels(job_id, dataset="later"))


def test_local_solvers_refuse_a_large_mean_error(tmp_path):
    rows = make_frame(np.tile([1200000033, 1500000033, SECONDS], 1000)).to_numpy()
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
    ],
    ids=["price", "date", "exact_fit"],
)
def test_warm_start_on_the_same_rows_changes_no_center(cluster, rows):
    replace_rows(cluster, rows)
    first = finish_job(cluster, cluster.client.submit_job(3))
    warm = finish_job(cluster, cluster.client.submit_job(3, warm_start_job_id=first.report["job_id"]))
    np.testing.assert_array_equal(warm.centers, first.centers)


@pytest.mark.parametrize(
    "scale",
    [
        100,
        pytest.param(
            1, marks=pytest.mark.xfail(strict=True, raises=coreset.CoresetError, reason="no digest covers the errors")
        ),
    ],
)
def test_replacement_with_equal_float32_values_changes_no_earlier_job(cluster, scale):
    replace_rows(cluster, make_frame(DATE + 1) * [scale, scale, 1])
    job_id = finish_job(cluster, cluster.client.submit_job(3)).report["job_id"]
    expected_cost = finish_job(cluster, cluster.client.assign_labels(job_id)).report["exact_cost"]
    replace_rows(cluster, make_frame(DATE + 2) * [scale, scale, 1])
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


@pytest.mark.parametrize(
    "file_count", [1, pytest.param(3, marks=pytest.mark.xfail(strict=True, reason="merged values are sought per file"))]
)
def test_cost_of_zero_is_refused_if_rounding_merged_values(tmp_path, file_count):
    rows = np.c_[np.arange(900) % 2, np.repeat([20300111, 20300112, 20300113], 300)]
    for index, file_rows in enumerate(np.split(rows, file_count)):
        np.save(tmp_path / f"{index}.npy", file_rows)
    with pytest.raises(coreset.InvalidArgumentError, match="float32 rounds"):
        coreset.CoresetKMeans(6, thread_count=2).fit(tmp_path)


@pytest.mark.parametrize("standardize", [False, True])
def test_assign_accepts_an_exact_fit_with_one_constant_per_site(tmp_path, standardize):
    for index, value in enumerate([1000.1, 1000.2, 1000.3]):
        directory = tmp_path / f"region/site-{index}"
        directory.mkdir(parents=True)
        np.save(directory / "rows.npy", np.tile([[value, 1009.99], [value, 1019.97]], (50, 1)))
    model = coreset.CoresetKMeans(6, standardize=standardize, thread_count=1).fit(tmp_path)
    assert model.cluster_sizes_.tolist() == [50] * 6


@pytest.mark.parametrize("standardize", [False, True])
@pytest.mark.parametrize(
    "value",
    [
        DATE + 1,
        *(
            pytest.param(
                value,
                marks=pytest.mark.xfail(
                    strict=True, raises=AssertionError, reason="a cost of 0 skips the rounding check"
                ),
            )
            for value in (SECONDS, NANOSECONDS)
        ),
    ],
)
def test_exact_fit_with_a_constant_column_is_accurate_or_refused(tmp_path, value, standardize):
    frame, path = pd.DataFrame({"x": np.arange(300) % 3 * 0.5, "snapshot": value}), tmp_path / "rows.parquet"
    frame.to_parquet(path)
    try:
        model = coreset.CoresetKMeans(3, thread_count=2, standardize=standardize).fit(path)
    except coreset.InvalidArgumentError as error:
        if "float32 rounds" not in str(error):
            raise
        return
    np.testing.assert_array_equal(model.predict(frame), model.labels_)
    assert -model.score(path) == pytest.approx(model.inertia_, abs=1e-6)


@pytest.mark.xfail(strict=True, raises=coreset.InvalidArgumentError, reason="results are not corrected for rounding")
def test_constant_date_column_changes_no_cost(tmp_path):
    frame, path = make_frame(DATE), tmp_path / "rows.parquet"
    frame.to_parquet(path)
    expected_cost = coreset.CoresetKMeans(3).fit(frame[["x", "y"]]).inertia_
    assert -coreset.CoresetKMeans(3, thread_count=2).fit(path).score(path) == pytest.approx(expected_cost, rel=0.01)
