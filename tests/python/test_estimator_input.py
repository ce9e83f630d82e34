"""Input that the estimator and the clients must not misread."""

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from interface_support import compute_squared_distances
from sklearn.exceptions import NotFittedError

import coreset
from coreset.prediction import Predictor
from harness.product import CommandError, run_command

COLUMN_NAMES = list("abcdef")
MISMATCH = 'initial centers have column="f" at index=0, expected "a"'


@pytest.fixture
def frame(rows):
    return pd.DataFrame(rows, columns=COLUMN_NAMES)


@pytest.mark.parametrize("options", [{}, {"metric": "cosine"}], ids=["euclidean", "cosine"])
def test_coreset_of_float64_rows_with_an_offset_has_their_cost(rows, options):
    rows = rows.astype(np.float64) + np.array([1.8e9, 0, 0, 0, 0, 0])
    model = coreset.CoresetKMeans(4, **options).fit(rows, allow_precision_loss=bool(options))
    costs = compute_squared_distances(model.coreset_points_, model.cluster_centers_).min(axis=1)
    assert costs @ model.coreset_weights_ / (2 if options else 1) == pytest.approx(model.inertia_, rel=1e-6, abs=0)


@pytest.mark.parametrize("convert_frame", [pd.DataFrame.copy, pa.table], ids=["pandas", "arrow"])
@pytest.mark.parametrize("is_file", [False, True])
def test_init_with_reordered_columns_is_refused(frame, tmp_path, convert_frame, is_file):
    frame.to_parquet(tmp_path / "rows.parquet")
    source = tmp_path / "rows.parquet" if is_file else frame
    with pytest.raises(coreset.InvalidArgumentError, match=MISMATCH):
        coreset.CoresetKMeans(4, init=convert_frame(frame[:4][COLUMN_NAMES[::-1]])).fit(source)
    for init in (convert_frame(frame[:4]), pd.DataFrame(frame[:4].to_numpy())):
        assert coreset.CoresetKMeans(4, init=init).fit(source).labels_[:4].tolist() == [0, 1, 2, 3]


def test_cluster_refuses_initial_centers_with_reordered_columns(cluster, frame):
    for site in cluster.site_names:
        coreset.ingest_rows(frame, site=site, config_path=cluster.config_path, dataset="named")
    dataset, reordered = coreset.Dataset(cluster.client, "named"), frame[:4][COLUMN_NAMES[::-1]]
    with pytest.raises(coreset.InvalidArgumentError, match=MISMATCH):
        coreset.CoresetKMeans(4, init=reordered).fit(dataset)
    model = coreset.CoresetKMeans(4, init=frame[:4]).fit(dataset)
    with pytest.raises(coreset.InvalidArgumentError, match=MISMATCH):
        cluster.client.recluster_job(model.job_id_, 4, initial_centers=reordered)


def test_saved_centers_of_reordered_columns_are_refused(frame, tmp_path):
    frame.to_parquet(tmp_path / "rows.parquet")
    frame[COLUMN_NAMES[::-1]].to_parquet(tmp_path / "reordered.parquet")
    run_command("run", tmp_path / "reordered.parquet", k=4, output_directory=tmp_path / "first")
    for path in (tmp_path / "first", tmp_path / "first/model.cbor"):
        with pytest.raises(CommandError, match=MISMATCH):
            run_command("run", tmp_path / "rows.parquet", k=4, initial_centers=path, output_directory=tmp_path / "next")


def test_masked_weights_and_centers_are_refused(rows):
    weights = np.ma.array(np.ones(len(rows)), mask=np.arange(len(rows)) < 10)
    model = coreset.CoresetKMeans(4).fit(rows)
    for method in (model.score, model.fit):
        with pytest.raises(coreset.InvalidArgumentError, match="sample_weight has masked_count=10"):
            method(rows, sample_weight=weights)
    with pytest.raises(coreset.InvalidArgumentError, match="init has masked_count=4"):
        coreset.CoresetKMeans(4, init=np.ma.masked_greater(rows[:4], 20)).fit(rows)


def test_methods_follow_changed_attributes(rows, tmp_path):
    model = coreset.CoresetKMeans(4, standardize=True).fit(rows)

    def assert_labels_match_attributes():
        distances = compute_squared_distances(
            (rows - model.feature_mean_) / model.feature_scale_, model.cluster_centers_
        )
        model.save(tmp_path / "model.cbor")
        for estimator in (model, coreset.CoresetKMeans.load(tmp_path / "model.cbor")):
            np.testing.assert_array_equal(estimator.predict(rows), distances.argmin(axis=1))
            assert len(estimator.get_feature_names_out()) == len(model.cluster_centers_)

    model.cluster_centers_ = model.cluster_centers_[[2, 0, 1]]
    assert_labels_match_attributes()
    model.cluster_centers_[0] *= -1
    assert_labels_match_attributes()
    model.feature_mean_[1] += 30
    assert_labels_match_attributes()


def test_failed_fit_leaves_no_model(rows, monkeypatch):
    def interrupt_labeling(*arguments, **options):
        raise KeyboardInterrupt

    monkeypatch.setattr(Predictor, "label_chunks", interrupt_labeling)
    model = coreset.CoresetKMeans(4)
    with pytest.raises(KeyboardInterrupt):
        model.fit(rows)
    with pytest.raises(NotFittedError):
        model.transform(rows)


def test_point_count_omits_skipped_zero_vectors(rows):
    rows[:10] = 0
    model = coreset.CoresetKMeans(4, metric="cosine", skip_zero_vectors=True).fit(rows)
    assert model.report_["point_count"] == len(rows) - 10


def test_header_must_be_a_boolean(tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("5,3\n1,2\n3,4\n")
    model = coreset.CoresetKMeans(1).fit(np.ones((2, 2)))
    with pytest.raises(coreset.InvalidArgumentError, match="header=0, expected True"):
        model.predict(path, header=0)
    assert [len(model.predict(path, header=header)) for header in (np.True_, np.False_)] == [2, 3]


def test_init_can_be_the_first_rows_of_a_series_or_of_a_frame_with_nested_column_names(frame):
    rows = frame.to_numpy()
    nested_frame = pd.DataFrame(rows, columns=pd.MultiIndex.from_product([["spend"], range(rows.shape[1])]))
    for source in (nested_frame, pl.Series("embedding", rows)):
        assert coreset.CoresetKMeans(4, init=source.head(4)).fit(source).labels_[:4].tolist() == [0, 1, 2, 3]


def test_init_can_be_the_first_rows_of_a_frame_with_bytes_column_names(frame):
    source = frame.rename(columns=str.encode)
    assert coreset.CoresetKMeans(4, init=source.head(4)).fit(source).labels_[:4].tolist() == [0, 1, 2, 3]


def test_init_series_with_reordered_fields_is_refused(frame):
    with pytest.raises(coreset.InvalidArgumentError, match=MISMATCH):
        coreset.CoresetKMeans(4, init=pl.from_pandas(frame[:4][COLUMN_NAMES[::-1]]).to_struct()).fit(frame)


@pytest.mark.parametrize("options", [{"feature_columns": ["b", "a"]}, {"skip_invalid_rows": True}])
@pytest.mark.filterwarnings("ignore:skipped")
def test_fit_transform_applies_the_reader_options(rows, options):
    frame = pd.DataFrame(rows, columns=list("abcdef"))
    frame.loc[3, "f"] = np.nan
    model = coreset.CoresetKMeans(4)
    np.testing.assert_array_equal(model.fit_transform(frame, **options).argmin(axis=1), model.labels_)


def test_init_can_be_the_first_rows_of_a_frame_whose_column_name_lacks_a_level(rows):
    source = pd.DataFrame(rows[:, :3], columns=pd.MultiIndex.from_tuples([("a", "x"), ("a", None), ("b", "y")]))
    assert coreset.CoresetKMeans(4, init=source.head(4)).fit(source).cluster_centers_.shape == (4, 3)


@pytest.mark.filterwarnings("ignore:skipped 1 invalid rows")
@pytest.mark.parametrize("output", ["default", "pandas"])
def test_fit_transform_omits_skipped_rows(frame, output):
    frame = frame.copy()
    frame.iloc[3, 0] = np.nan
    model = coreset.CoresetKMeans(2, thread_count=2).set_output(transform=output)
    assert model.fit_transform(frame, skip_invalid_rows=True).shape == (len(frame) - 1, 2)
