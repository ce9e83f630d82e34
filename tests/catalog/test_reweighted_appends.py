"""A file counts once, even if its weights are read differently."""

import numpy as np
import pytest
from fleet import make_rows, write_table
from replicated_site import A

import coreset


def test_file_is_not_appended_again_with_other_weights(site, tmp_path):
    weights = np.arange(1, 101) / 7
    columns = {"vector": list(make_rows(100)), "first": weights, "second": np.nextafter(weights, 0)}
    path = write_table(tmp_path / "rows.parquet", **columns)
    site.ingest_rows([A], path, weight_column="first")
    with pytest.raises(coreset.ConflictError, match="other weights"):
        site.ingest_rows([A], path, weight_column="second")
    assert sum(site.list_row_counts().values()) == 100
    site.ingest_rows([A], path, weight_column="second", key="again")
    assert sum(site.list_row_counts().values()) == 200


@pytest.mark.parametrize("is_late_append", [False, True])
def test_retry_with_other_last_digits_of_weights_undoes_no_later_command(site, tmp_path, is_late_append):
    weights = np.arange(1, 101) / 7
    columns = {"vector": list(make_rows(100)), "first": weights, "second": np.nextafter(weights, 0)}
    path = write_table(tmp_path / "rows.parquet", **columns)
    later_path = write_table(tmp_path / "later.parquet", vector=list(make_rows(10) + 1), first=weights[:10])
    site.ingest_rows([A], path, weight_column="first", partition="day")
    site.ingest_rows([A], later_path, weight_column="first", partition="day", append=is_late_append)
    with pytest.raises(coreset.ConflictError, match="pass a new --key"):
        site.ingest_rows([A], path, weight_column="second", partition="day")
    assert sum(site.list_row_counts().values()) == (110 if is_late_append else 10)
