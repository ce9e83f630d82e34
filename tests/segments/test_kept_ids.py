"""An ID that is not in relocated_ids names the same segment as before, and an ordinary night keeps its IDs."""

import numpy as np
import pytest

import coreset


@pytest.fixture(params=["job", "memory"])
def fit_rows(request):
    """Returns a function that clusters `rows`, starting from `earlier_model` unless that is None."""

    def fit_in_memory(rows, k, earlier_model=None, standardize=False):
        options = {}
        if earlier_model is not None:
            centers = earlier_model.cluster_centers_
            options["init"] = (
                centers * earlier_model.feature_scale_ + earlier_model.feature_mean_ if standardize else centers
            )
        return coreset.CoresetKMeans(k, standardize=standardize, thread_count=2, **options).fit(rows)

    def fit_in_job(rows, k, earlier_model=None, standardize=False):
        coreset.ingest_rows(rows, site=cluster.site_names[0], config_path=cluster.config_path, partition="1")
        options = {"standardize": standardize, "warm_start_job_id": earlier_model and earlier_model.job_id_}
        return coreset.CoresetKMeans(k, **options).fit(coreset.Dataset(cluster.client))

    if request.param == "memory":
        yield fit_in_memory
        return
    with coreset.LocalCluster(site_count=1, thread_count=2) as cluster:
        yield fit_in_job


def make_clusters(random, centers, row_count=500):
    rows = np.repeat(centers, row_count, axis=0)
    return rows + random.normal(size=rows.shape)


def append_constant(rows, value):
    return np.column_stack([rows, np.full(len(rows), value)])


def list_lost_ids(earlier_model, model, rows):
    """Returns the IDs that most of their `rows` no longer have."""
    earlier_labels, labels = earlier_model.predict(rows), model.predict(rows)
    return [label for label in np.unique(earlier_labels) if np.mean(labels[earlier_labels == label] == label) < 0.5]


def get_relocated_ids(model):
    return model.report_["drift"]["relocated_ids"]


@pytest.mark.parametrize("standardize", [False, True])
@pytest.mark.parametrize(("k", "dimension", "new_row_count"), [(4, 3, 800), (4, 3, 1600), (9, 40, 20_000)])
def test_new_segment_in_a_zero_column_takes_no_id(fit_rows, standardize, k, dimension, new_row_count):
    random = np.random.default_rng(0)
    centers = 20 * random.normal(size=(k, dimension))
    rows = append_constant(make_clusters(random, centers), 0)
    earlier_model = fit_rows(rows, k, standardize=standardize)
    new_rows = make_clusters(random, [[*centers[0], 100]], new_row_count)
    model = fit_rows(np.r_[rows, new_rows], k + 1, earlier_model, standardize)
    assert list_lost_ids(earlier_model, model, rows) == []
    assert get_relocated_ids(model) == []


def test_new_segment_near_a_smaller_one_takes_no_id_in_many_dimensions(fit_rows):
    random = np.random.default_rng(0)
    centers = random.normal(size=(6, 256))
    rows = make_clusters(random, centers, 300)
    earlier_model = fit_rows(rows, 6)
    new_rows = make_clusters(random, [centers[0] + 0.6 * random.normal(size=256)], 1500)
    model = fit_rows(np.r_[rows, new_rows], 7, earlier_model)
    assert list_lost_ids(earlier_model, model, rows) == []
    assert get_relocated_ids(model) == []


@pytest.mark.parametrize("standardize", [False, True])
@pytest.mark.parametrize(("k", "later_row_count"), [(16, 520), (16, 1500), (16, 5000), (8, 520), (11, 900)])
def test_first_snapshot_loses_no_unlisted_id_to_a_second(fit_rows, standardize, k, later_row_count):
    random = np.random.default_rng(0)
    centers = 20 * random.normal(size=(8, 5))
    rows = append_constant(make_clusters(random, centers), 1.8e9)
    earlier_model = fit_rows(rows, 8, standardize=standardize)
    later_rows = append_constant(make_clusters(random, centers, later_row_count), 1.8e9 + 86400)
    model = fit_rows(np.r_[rows, later_rows], k, earlier_model, standardize)
    assert set(list_lost_ids(earlier_model, model, rows)) <= set(get_relocated_ids(model))
    # Below a fifth of a segment's rows, the first snapshot cannot be told from late rows.
    if k == 16 and later_row_count < 2000:
        assert get_relocated_ids(model) == []


@pytest.mark.parametrize(("k", "dimension", "replaced_count"), [(8, 256, 3), (8, 256, 8), (20, 96, 7), (3, 768, 1)])
def test_replaced_clusters_are_relocated(fit_rows, k, dimension, replaced_count):
    random = np.random.default_rng(1)
    centers = random.normal(size=(k, dimension))
    earlier_model = fit_rows(make_clusters(random, centers, 300), k)
    replaced_ids = earlier_model.predict(centers[:replaced_count])
    centers[:replaced_count] = random.normal(size=(replaced_count, dimension))
    assert get_relocated_ids(fit_rows(make_clusters(random, centers, 300), k, earlier_model)) == sorted(replaced_ids)


@pytest.mark.parametrize("fit_rows", ["job"], indirect=True)
@pytest.mark.parametrize(("k", "dimension", "drift"), [(8, 256, 0), (2, 768, 0), (4, 256, 0.3), (30, 128, 0.1)])
def test_ordinary_night_keeps_its_ids_and_has_a_changed_row_share(fit_rows, k, dimension, drift):
    random = np.random.default_rng(0)
    centers = random.normal(size=(k, dimension))
    earlier_model = fit_rows(make_clusters(random, centers, 300), k)
    model = fit_rows(make_clusters(random, centers + drift * random.normal(size=centers.shape), 300), k, earlier_model)
    assert get_relocated_ids(model) == []
    assert model.report_["drift"]["changed_row_share"] == pytest.approx(0, abs=0.01)
