"""The same rows as decimal text and in another format."""

from contextlib import suppress
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pytest
from fleet import make_rows, write_table
from replicated_site import A, B

import coreset


@pytest.mark.xfail(strict=True, raises=coreset.ConflictError, reason="a decimal is rounded twice on its way to float64")
def test_replica_of_decimal_columns_is_accepted_from_the_same_digits_in_csv(site, tmp_path):
    frame = pd.DataFrame(make_rows(3000), columns=list("xyz")).map("{:.6f}".format)
    frame.to_csv(tmp_path / "rows.csv", index=False)
    columns = {name: pa.array(map(Decimal, frame[name]), pa.decimal128(12, 6)) for name in frame}
    site.ingest_rows([A], write_table(tmp_path / "rows.parquet", **columns), partition="day")
    site.ingest_rows([B], tmp_path / "rows.csv", partition="day")
    assert site.list_partitions() == {"day": (3000, [A, B])}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="appends are compared by checksums of their values")
def test_export_of_the_same_ids_with_fewer_digits_counts_once(site, tmp_path):
    frame = pd.DataFrame(make_rows(100), columns=list("xyz")).assign(id=[f"u{index}" for index in range(100)])
    frame.to_csv(tmp_path / "rows.csv", index=False, float_format="%.4f")
    site.ingest_rows([A], frame, id_column="id")
    with suppress(coreset.ConflictError):
        site.ingest_rows([A], tmp_path / "rows.csv", id_column="id")
    assert sum(site.list_row_counts().values()) == 100
