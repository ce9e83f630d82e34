"""The same rows as decimal text and in another format."""

from contextlib import suppress
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pytest
from fleet import make_rows, write_table
from replicated_site import A, B

import coreset


def test_replica_of_decimal_columns_is_accepted_from_the_same_digits_in_csv(site, tmp_path):
    frame = pd.DataFrame(make_rows(3000), columns=list("xyz")).map("{:.6f}".format)
    frame.to_csv(tmp_path / "rows.csv", index=False)
    columns = {name: pa.array(map(Decimal, frame[name]), pa.decimal128(12, 6)) for name in frame}
    site.ingest_rows([A], write_table(tmp_path / "rows.parquet", **columns), partition="day")
    site.ingest_rows([B], tmp_path / "rows.csv", partition="day")
    assert site.list_partitions() == {"day": (3000, [A, B])}


def test_export_of_the_same_ids_with_fewer_digits_counts_once(site, tmp_path):
    frame = pd.DataFrame(make_rows(100), columns=list("xyz")).assign(id=[f"u{index}" for index in range(100)])
    frame.to_csv(tmp_path / "rows.csv", index=False, float_format="%.4f")
    site.ingest_rows([A], frame, id_column="id")
    with suppress(coreset.ConflictError):
        site.ingest_rows([A], tmp_path / "rows.csv", id_column="id")
    assert sum(site.list_row_counts().values()) == 100


@pytest.mark.parametrize("is_registered", [False, True])
def test_long_decimals_and_integers_have_the_digest_of_their_digits_in_csv(site, tmp_path, is_registered):
    columns = {
        "x": pa.array([Decimal(2**62 + index % 7) for index in range(300)], pa.decimal128(38, 0)),
        "y": pa.array([2**63 + index % 5 for index in range(300)], pa.uint64()),
        "z": pa.array([round(Decimal(index) / 7, 24) for index in range(1, 301)], pa.decimal256(40, 24)),
    }
    pa.table(columns).to_pandas().to_csv(tmp_path / "rows.csv", index=False)
    site.ingest_rows([A], write_table(tmp_path / "rows.parquet", **columns), partition="day", register=is_registered)
    site.ingest_rows([B], tmp_path / "rows.csv", partition="day")
    assert site.list_partitions() == {"day": (300, [A, B])}


def test_decimal_integers_that_float64_merges_are_treated_like_int64():
    values = [2**62 + index % 7 for index in range(300)]

    def fit_column(value_type):
        try:
            return coreset.CoresetKMeans(2, thread_count=2).fit(pa.table({"x": pa.array(values, value_type)})).inertia_
        except coreset.InvalidArgumentError as error:
            return str(error)

    assert fit_column(pa.decimal128(38, 0)) == fit_column(pa.int64()) != 0
