"""An input is read whole, or refused."""

from contextlib import suppress

import duckdb
import pandas as pd
import pytest
from fleet import make_rows

import coreset
from harness.product import CommandError, run_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the relation's Arrow stream continues its open result")
def test_duckdb_relation_is_ingested_whole_after_a_preview(fleet, tmp_path):
    pd.DataFrame(make_rows(6000), columns=list("xyz")).to_parquet(path := tmp_path / "rows.parquet")
    with duckdb.connect(config={"threads": 1}) as connection:
        relation = connection.read_parquet(str(path))
        relation.fetchone()
        with suppress(coreset.InvalidArgumentError):
            assert fleet.ingest_rows(fleet.A, relation)["added_row_count"] == 6000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="U+2019 is not among the known thousands separators")
def test_numbers_with_swiss_thousands_separators_are_not_skipped_as_invalid(tmp_path):
    lines = [f"{spend:,.2f};{spend % 7}\n".replace(",", "\u2019") for spend in range(500, 1500, 10)]
    (path := tmp_path / "rows.csv").write_text("spend;visits\n" + "".join(lines), encoding="utf-8")
    with suppress(CommandError):
        assert run_job(path, tmp_path / "output", k=2, threads=2, skip_invalid_rows=True).report["point_count"] == 100
