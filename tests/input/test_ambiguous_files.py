"""Files that must not be read as if they were whole and held only features."""

from contextlib import suppress

import numpy as np
import pandas as pd
import pytest

import coreset


@pytest.fixture
def frame(rows):
    return pd.DataFrame(rows, columns=list("abcdef"))


@pytest.mark.parametrize("extension", ["parquet", "feather"])
def test_concatenated_files_are_refused(frame, tmp_path, extension):
    path, contents = tmp_path / f"rows.{extension}", b""
    for part in (frame[:600], frame[600:].reset_index(drop=True)):
        if extension == "parquet":
            part.to_parquet(path, compression=None, use_dictionary=False)
        else:
            part.to_feather(path, compression="uncompressed")
        contents += path.read_bytes()
    path.write_bytes(contents)
    with pytest.raises(coreset.InvalidArgumentError, match="several files joined together"):
        coreset.CoresetKMeans(4).fit(frame).predict(path)


def test_csv_options_reach_the_program(tmp_path):
    (tmp_path / "rows.csv").write_text('a,note\n1,"sizes\n42,large"\n6.031,x\n')
    model = coreset.CoresetKMeans(1).fit(pd.DataFrame({"a": [0.0]}))
    cost = -model.score(tmp_path / "rows.csv", decimal_point=True, allow_multiline_fields=True)
    assert cost == pytest.approx(1 + 6.031**2)


def write_frame(frame, path):
    if path.suffix == ".csv":
        frame.to_csv(path, index=False)
    else:
        frame.to_parquet(path, index=False)
    return path


@pytest.mark.parametrize(
    "ranges",
    [{"age": (18, 70), "income": (20_000, 120_000)}, {"x": (0, 1920), "y": (0, 1080), "button": (0, 2)}],
    ids=["incomes", "pixels"],
)
def test_uniform_integers_are_features(ranges, tmp_path):
    generator = np.random.default_rng(0)
    frame = pd.DataFrame({name: generator.integers(*bounds, 1000) for name, bounds in ranges.items()})
    assert list(coreset.CoresetKMeans(4).fit(frame).feature_names_in_) == list(ranges)
    model = coreset.CoresetKMeans(4, standardize=True).fit(frame.to_numpy())
    np.testing.assert_array_equal(model.predict(write_frame(frame, tmp_path / "rows.csv")), model.labels_)


def test_unnamed_index_level_after_a_named_one_is_no_feature(frame, tmp_path):
    model = coreset.CoresetKMeans(4, thread_count=2)
    pd.concat({"east": frame[:80], "west": frame[:80]}, names=["region"]).to_csv(path := tmp_path / "rows.csv")
    with pytest.raises(coreset.InvalidArgumentError, match="index=1 has no name"):
        model.fit(path, ignore_columns=["region"])
    assert model.fit(path, feature_columns=list(frame)).n_features_in_ == 6


def test_last_csv_line_that_equals_a_sum_by_chance_is_read(tmp_path):
    frame = pd.DataFrame({"x": [1.5, 2.5, 2.0, 3.0, 9.0], "y": [0.5, 0.25, 0.75, 0.25, 0.5]})
    assert len(coreset.CoresetKMeans(2).fit(frame).predict(write_frame(frame, tmp_path / "rows.csv"))) == len(frame)


def test_thousands_points_between_semicolons_are_refused(tmp_path):
    (tmp_path / "rows.csv").write_text("a;b\n12.500;1\n6.031;2\n")
    with pytest.raises(coreset.InvalidArgumentError, match="may separate thousands"):
        coreset.CoresetKMeans(1).fit(np.zeros((1, 2))).predict(tmp_path / "rows.csv")


def test_truncated_fvecs_file_is_refused(rows, tmp_path):
    records = np.insert(rows.view(np.int32), 0, rows.shape[1], axis=1)
    (tmp_path / "rows.fvecs").write_bytes(records.tobytes()[: 600 * 28 + 4])
    with pytest.raises(coreset.InvalidArgumentError, match="truncated"):
        coreset.CoresetKMeans(4).fit(rows).predict(tmp_path / "rows.fvecs")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same bytes are also an ordinary table")
@pytest.mark.parametrize(
    ("text", "options", "expected_mean"),
    [
        ("a,b\n12.500,1\n6.030,2\n", {}, [9265, 1.5]),
        ("700.5,400\n1.5,2\n2.5,4\n", {}, [2, 3]),
        ('"1.5","2"\n2.5,4\n', {}, [2, 3]),
        ("a,b\n1,0\n0,1\n1,1\n", {}, [0.5, 0.5]),
        ("region,a\n" + "N,1\n" * 3 + "S,3\n" * 3 + "Total,4\n" * 3, {"ignore_columns": ["region"]}, [2]),
        ("store,spend\n1,5.5\n2,7.5\n", {}, [6.5]),
    ],
    ids=["thousands points", "numeric header", "quoted row", "unlabeled sums", "sums of groups", "neutral key"],
)
def test_file_with_two_readings_gets_the_intended_one_or_is_refused(tmp_path, text, options, expected_mean):
    (path := tmp_path / "rows.csv").write_text(text)
    with suppress(coreset.InvalidArgumentError):
        model = coreset.CoresetKMeans(1, thread_count=2).fit(path, **options)
        assert model.cluster_centers_[0].tolist() == pytest.approx(expected_mean)
