import pickle
import signal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from interface_support import compute_squared_distances
from sklearn.base import clone
from sklearn.exceptions import NotFittedError
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler, normalize
from sklearn.utils.estimator_checks import estimator_checks_generator

import coreset
import coreset.estimator

COLUMN_NAMES = list("abcdef")


def make_model(**parameters):
    return coreset.CoresetKMeans(**{"n_clusters": 4, "thread_count": 2, **parameters})


def make_table(rows):
    return pa.table(list(rows.T), names=COLUMN_NAMES)


def assert_planted_labels(labels):
    assert sorted(labels[:4]) == [0, 1, 2, 3]
    np.testing.assert_array_equal(labels, np.tile(labels[:4], len(labels) // 4))


@pytest.fixture(params=[False, True], ids=["in-process", "cluster"])
def uses_cluster(request, monkeypatch):
    if request.param:
        monkeypatch.setattr(coreset.estimator, "MAX_IN_PROCESS_VALUE_COUNT", 0)
        monkeypatch.setattr(coreset.estimator, "MAX_IN_PROCESS_ROWS_PER_CENTER", 0)
    return request.param


@pytest.mark.parametrize("offset", [0, 1e6])
def test_attributes_and_methods_match_the_definition(rows, offset, capsys, uses_cluster):
    rows += offset
    model = make_model(show_progress=True).fit(rows)
    assert ("0% |" in capsys.readouterr().err) == uses_cluster
    distances = compute_squared_distances(rows, model.cluster_centers_)
    assert_planted_labels(model.labels_)
    np.testing.assert_array_equal(model.labels_, distances.argmin(axis=1))
    assert model.inertia_ == pytest.approx(distances.min(axis=1).sum(), rel=1e-6)
    assert model.cluster_sizes_.tolist() == [300] * 4
    coreset_costs = compute_squared_distances(model.coreset_points_, model.cluster_centers_).min(axis=1)
    assert model.coreset_weights_ @ coreset_costs == pytest.approx(model.inertia_, rel=0.05)

    restored = pickle.loads(pickle.dumps(model))
    np.testing.assert_array_equal(restored.predict(np.tile(rows, (400, 1))), np.tile(model.labels_, 400))
    np.testing.assert_allclose(restored.transform(rows), np.sqrt(distances), rtol=1e-6)
    assert restored.score(rows) == pytest.approx(-model.inertia_, rel=1e-6)


def test_clone_and_pipeline_work(rows):
    pipeline = clone(make_pipeline(StandardScaler(), make_model(n_clusters=2)))
    pipeline.set_params(coresetkmeans__n_clusters=4)
    labels = pipeline.fit_predict(rows[:, :4])
    assert_planted_labels(labels)
    np.testing.assert_array_equal(pipeline.predict(rows[:, :4]), labels)


@pytest.mark.parametrize("uses_cluster", [True], indirect=True)
def test_every_local_input_gives_the_same_centers(rows, tmp_path, uses_cluster):
    expected = make_model().fit(rows).cluster_centers_
    # A site's name seeds its sampling, and this is the name of the estimator's own site.
    directory = tmp_path / "layout/local/local"
    directory.mkdir(parents=True)
    ids = [f"user-{index}" for index in range(len(rows))]
    table = make_table(rows).append_column("user", pa.array(ids))
    pq.write_table(table[:500], directory / "1.parquet")
    pq.write_table(table[500:], directory / "2.parquet")
    for source in (sorted(directory.iterdir()), directory, str(tmp_path / "layout")):
        model = make_model().fit(source, id_column="user")
        np.testing.assert_array_equal(model.cluster_centers_, expected)
        assert model.ids_.tolist() == ids
        assert_planted_labels(model.labels_)
    for fitted in (model, make_model().fit(make_table(rows))):
        np.testing.assert_array_equal(fitted.cluster_centers_, expected)
        assert_planted_labels(fitted.predict(make_table(rows)))
        with pytest.raises(ValueError, match="same order"):
            fitted.predict(make_table(rows).select(COLUMN_NAMES[::-1]))


@pytest.mark.parametrize(("standardize", "metric"), [(True, "euclidean"), (False, "cosine"), (True, "cosine")])
def test_predict_applies_the_transforms_of_the_job(rows, standardize, metric, uses_cluster):
    rows *= np.arange(1, 7, dtype=np.float32) ** 3
    model = make_model(standardize=standardize, metric=metric).fit(rows)
    expected_rows = StandardScaler().fit_transform(rows.astype(np.float64)) if standardize else rows
    if metric == "cosine":
        expected_costs = 1 - normalize(expected_rows.astype(np.float64)) @ model.cluster_centers_.T
    else:
        expected_costs = compute_squared_distances(expected_rows, model.cluster_centers_)
    np.testing.assert_array_equal(model.predict(rows), expected_costs.argmin(axis=1))
    np.testing.assert_array_equal(model.labels_, expected_costs.argmin(axis=1))
    assert model.inertia_ == pytest.approx(expected_costs.min(axis=1).sum(), rel=1e-4)
    assert model.score(rows) == pytest.approx(-model.inertia_, rel=1e-4)


def test_zero_vectors_are_refused_unless_skipped(rows, uses_cluster):
    strict_model = make_model(metric="cosine").fit(rows)
    rows[5] = 0
    with pytest.raises(coreset.InvalidArgumentError, match="row_index=5 is a zero vector"):
        strict_model.predict(rows)
    model = make_model(metric="cosine", skip_zero_vectors=True).fit(rows)
    assert model.labels_[5] == -1
    np.testing.assert_array_equal(model.predict(rows), model.labels_)
    assert np.isnan(model.transform(rows)).any(axis=1).nonzero()[0].tolist() == [5]


def test_dataset_fit_has_no_labels_and_warm_start_keeps_ids(cluster, rows):
    dataset = coreset.Dataset(cluster.client)
    model = make_model().fit(rows).fit(dataset)
    assert not hasattr(model, "labels_")
    assert model.inertia_ == pytest.approx(-model.score(rows), rel=0.05)
    assert_planted_labels(model.predict(rows))
    next_model = make_model(random_state=1, warm_start_job_id=model.job_id_).fit(dataset)
    np.testing.assert_array_equal(next_model.predict(rows), model.predict(rows))


def test_model_of_a_dataset_refuses_reordered_columns(cluster, rows):
    for site in cluster.site_names:
        coreset.ingest_rows(make_table(rows), site=site, config_path=cluster.config_path, dataset="named")
    model = make_model().fit(coreset.Dataset(cluster.client, "named"))
    assert_planted_labels(model.predict(make_table(rows)))
    with pytest.raises(ValueError, match="same order"):
        model.predict(make_table(rows).select(COLUMN_NAMES[::-1]))


@pytest.mark.parametrize("standardize", [False, True])
def test_sample_weight_acts_like_repeated_rows(rows, standardize, uses_cluster):
    rows = rows[:, :4]
    weights = np.where(rows[:, 0] % 1 < 0.3, 5, np.arange(len(rows)) % 3)
    model = make_model(standardize=standardize).fit(rows, sample_weight=weights)
    assert_planted_labels(model.labels_)
    repeated, labels = rows.repeat(weights, axis=0).astype(np.float64), model.labels_.repeat(weights)
    assert model.cluster_sizes_.tolist() == np.bincount(labels).tolist()
    assert model.score(repeated) == pytest.approx(-model.inertia_)
    assert model.score(rows, sample_weight=weights) == pytest.approx(-model.inertia_)
    if standardize:
        repeated = StandardScaler().fit_transform(repeated)
    expected_centers = [repeated[labels == label].mean(axis=0) for label in range(4)]
    np.testing.assert_allclose(model.cluster_centers_, expected_centers, atol=0.01)


def test_initial_centers_keep_their_indexes(rows, uses_cluster):
    for order in ([2, 0, 3, 1], [0, 1, 2, 3]):
        model = make_model(init=rows[order, :4], standardize=True).fit(rows[:, :4])
        assert model.labels_[order].tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("k", [50, 100])
def test_unix_times_get_exact_labels_or_a_refusal_that_names_the_column(k, tmp_path):
    times = 1.8e9 + 18 * np.arange(600)
    model = make_model(n_clusters=k).fit(pa.table({"time": times}))
    distances = np.square(times[:, None] - model.cluster_centers_.T)
    np.testing.assert_allclose(distances[np.arange(600), model.labels_], distances.min(axis=1))
    optimal_cost = 600 * 18**2 * ((600 / k) ** 2 - 1) / 12
    assert model.inertia_ == pytest.approx(optimal_cost, rel=0.05)
    pq.write_table(pa.table({"time": times}), tmp_path / "times.parquet")
    assert model.fit(tmp_path / "times.parquet").inertia_ == pytest.approx(optimal_cost, rel=0.05)
    with pytest.raises(ValueError, match=r'float32.*"time"|"time".*float32'):
        model.fit(pa.table({"time": np.append(times, 0)}))


# As in KMeans, the order of the centers depends on the rows, so the omitted check passes or fails by chance.
# test_sample_weight_acts_like_repeated_rows covers the weights.
@pytest.mark.parametrize(
    ("estimator", "check"),
    [
        pytest.param(estimator, check, id=check.func.__name__)
        for estimator, check in estimator_checks_generator(make_model(n_clusters=3))
        # The second skips itself, unless SciPy is configured for the array API.
        if check.func.__name__ not in ("check_sample_weight_equivalence_on_dense_data", "check_array_api_input")
    ],
)
def test_estimator_follows_the_conventions_of_scikit_learn(estimator, check):
    check(estimator)


def test_interrupt_stops_a_fit_in_this_process():
    rows = np.random.default_rng(0).standard_normal((1_000_000, 8), np.float32)
    model = make_model(n_clusters=100_000, thread_count=1)
    previous_handler = signal.signal(signal.SIGVTALRM, signal.default_int_handler)
    signal.setitimer(signal.ITIMER_VIRTUAL, 0.3)
    with pytest.raises(KeyboardInterrupt):
        model.fit(rows)
    signal.signal(signal.SIGVTALRM, previous_handler)
    assert not hasattr(model, "cluster_centers_")


def test_failed_fit_names_the_cause_and_leaves_no_model(rows, tmp_path):
    model = make_model(compute_labels=False).fit(rows)
    with pytest.raises(ValueError, match="k=4 exceeds row_count=3"):
        model.fit(rows[:3])
    with pytest.raises(NotFittedError):
        model.predict(rows)
    with pytest.raises(TypeError, match="weights"):
        model.fit(rows, weights=np.ones(len(rows)))
    for sample_weight in (np.ones(5), np.zeros(len(rows)), -np.ones(len(rows)), np.full(len(rows), np.nan)):
        with pytest.raises(ValueError, match="sample_weight"):
            model.fit(rows, sample_weight=sample_weight)
    with pytest.raises(coreset.InvalidArgumentError, match="ignore_columns"):
        model.fit(rows, ignore_columns=["a"])
    with pytest.raises(coreset.NotFoundError, match=r"missing\.parquet"):
        model.fit(tmp_path / "missing.parquet")


def test_rows_that_are_left_out_give_a_warning(rows, tmp_path):
    (tmp_path / "east/a").mkdir(parents=True)
    np.save(tmp_path / "beside.npy", rows)
    rows[7, 1] = np.nan
    np.save(tmp_path / "east/a/rows.npy", rows)
    with pytest.warns(UserWarning, match=r"beside\.npy|row 7: column 1 is NaN") as messages:
        model = coreset.CoresetKMeans(4).fit(tmp_path, skip_invalid_rows=True)
    assert len(messages) == 2
    with pytest.raises(coreset.InvalidArgumentError, match="names files"):
        model.transform(tmp_path / "beside.npy")
