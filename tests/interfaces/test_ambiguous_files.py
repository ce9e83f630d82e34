"""Files that must not be read as if they were whole and held only features."""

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


@pytest.mark.parametrize("extension", ["csv", "parquet"])
@pytest.mark.parametrize("statistics", ["sum", "sum mean", "mean sum max", "partial"])
def test_row_of_sums_is_refused(tmp_path, extension, statistics):
    frame = pd.DataFrame(np.random.default_rng(0).gamma(2, size=(200, 3)), columns=list("xyz"))
    model = coreset.CoresetKMeans(3).fit(frame)
    summary = frame.agg(["sum"]) * [1, 0, 0] if statistics == "partial" else frame.agg(statistics.split())
    with pytest.raises(coreset.InvalidArgumentError, match="may hold sums"):
        model.predict(write_frame(pd.concat([frame, summary]), tmp_path / f"rows.{extension}"))


@pytest.mark.parametrize("extension", ["csv", "parquet"])
def test_powers_of_two_are_no_sums(tmp_path, extension):
    frame = pd.DataFrame({"size": 2.0 ** np.arange(-2, 22), "seconds": np.linspace(0.5, 3, 24)})
    model = coreset.CoresetKMeans(3).fit(frame)
    np.testing.assert_array_equal(model.predict(write_frame(frame, tmp_path / f"rows.{extension}")), model.labels_)


@pytest.mark.parametrize("extension", ["csv", "parquet"])
@pytest.mark.parametrize(("row_count", "is_sorted"), [(50, False), (2000, True)])
def test_random_rows_are_no_sums(tmp_path, extension, row_count, is_sorted):
    generator = np.random.default_rng(0)
    for index in range(300):
        frame = pd.DataFrame(generator.standard_t(3, size=(row_count, 2)), columns=["x", "y"])
        write_frame(frame.sort_values("x") if is_sorted else frame, tmp_path / f"part-{index}.{extension}")
    assert len(coreset.CoresetKMeans(2).fit(frame).predict(tmp_path)) == 300 * row_count


def test_sum_of_a_single_parquet_column_is_refused(tmp_path):
    frame = pd.DataFrame({"x": np.random.default_rng(0).gamma(2, size=200)})
    model = coreset.CoresetKMeans(3).fit(frame)
    with pytest.raises(coreset.InvalidArgumentError, match="may hold sums"):
        model.predict(write_frame(pd.concat([frame, frame.agg(["sum"])]), tmp_path / "rows.parquet"))


@pytest.mark.xfail(strict=True, reason="the same bytes are a table with a line of totals for one column")
def test_last_csv_line_that_equals_a_sum_by_chance_is_read(tmp_path):
    frame = pd.DataFrame({"x": [1.5, 2.5, 2.0, 3.0, 9.0], "y": [0.5, 0.25, 0.75, 0.25, 0.5]})
    assert len(coreset.CoresetKMeans(2).fit(frame).predict(write_frame(frame, tmp_path / "rows.csv"))) == len(frame)


@pytest.mark.xfail(strict=True, reason="keys that repeat have the same values as incomes, pixel coordinates or counts")
@pytest.mark.parametrize("distribution", ["uniform", "geometric"])
def test_keys_under_a_neutral_name_are_refused(frame, distribution):
    generator, row_count = np.random.default_rng(0), len(frame)
    is_uniform = distribution == "uniform"
    frame["shopper"] = (
        generator.integers(20_000, 120_000, row_count) if is_uniform else generator.geometric(1e-4, row_count)
    )
    with pytest.raises(coreset.InvalidArgumentError, match="may not be a feature"):
        coreset.CoresetKMeans(4).fit(frame)


@pytest.mark.xfail(strict=True, reason="the same bytes are the output of the format %.3f")
def test_thousands_points_in_every_value_are_refused(tmp_path):
    (tmp_path / "rows.csv").write_text("a;b\n12.500;1\n6.031;2\n")
    with pytest.raises(coreset.InvalidArgumentError, match="may separate thousands"):
        coreset.CoresetKMeans(1).fit(np.zeros((1, 2))).predict(tmp_path / "rows.csv")


@pytest.mark.xfail(strict=True, reason="the remaining bytes are a valid file whose last value is short")
def test_csv_that_is_cut_in_its_last_number_is_refused(frame, tmp_path):
    (tmp_path / "rows.csv").write_text(frame.to_csv(index=False, float_format="%.6f")[:-5])
    with pytest.raises(coreset.InvalidArgumentError, match="truncated"):
        coreset.CoresetKMeans(4).fit(frame).predict(tmp_path / "rows.csv")


@pytest.mark.xfail(strict=True, reason="the remaining bytes are a valid file of fewer rows")
def test_csv_that_is_cut_at_a_line_end_is_refused(frame, tmp_path):
    (tmp_path / "rows.csv").write_text("".join(frame.to_csv(index=False).splitlines(keepends=True)[:600]))
    with pytest.raises(coreset.InvalidArgumentError, match="truncated"):
        coreset.CoresetKMeans(4).fit(frame).predict(tmp_path / "rows.csv")


@pytest.mark.parametrize(
    "size_bytes",
    [
        600 * 28 + 4,
        pytest.param(600 * 28, marks=pytest.mark.xfail(strict=True, reason="the remaining bytes are 600 valid rows")),
    ],
)
def test_truncated_fvecs_file_is_refused(rows, tmp_path, size_bytes):
    records = np.insert(rows.view(np.int32), 0, rows.shape[1], axis=1)
    (tmp_path / "rows.fvecs").write_bytes(records.tobytes()[:size_bytes])
    with pytest.raises(coreset.InvalidArgumentError, match="truncated"):
        coreset.CoresetKMeans(4).fit(rows).predict(tmp_path / "rows.fvecs")
