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


@pytest.mark.xfail(strict=True, reason="unevenly spread keys have the same values as a column of counts")
def test_unevenly_spread_keys_under_a_neutral_name_are_refused(frame):
    frame["shopper"] = np.random.default_rng(0).geometric(1e-4, len(frame))
    with pytest.raises(coreset.InvalidArgumentError, match="may not be a feature"):
        coreset.CoresetKMeans(4).fit(frame)


@pytest.mark.xfail(strict=True, reason="the remaining bytes are a valid file of fewer rows")
def test_csv_that_is_cut_at_a_line_end_is_refused(frame, tmp_path):
    (tmp_path / "rows.csv").write_text("".join(frame.to_csv(index=False).splitlines(keepends=True)[:600]))
    with pytest.raises(coreset.InvalidArgumentError, match="truncated"):
        coreset.CoresetKMeans(4).fit(frame).predict(tmp_path / "rows.csv")
