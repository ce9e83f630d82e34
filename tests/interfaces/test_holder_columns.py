"""The column names of a site whose holders ingest the same rows with other names, or with none."""

import pyarrow as pa
import pytest
from fleet import make_rows
from test_holder_ingests import A, B, C, site  # noqa: F401 (a fixture)

import coreset

# ruff: noqa: F811


def make_table(column_names, row_count=100):
    return pa.table(dict(zip(column_names, make_rows(row_count).T, strict=True)))


def get_job_column_names(site):
    return "".join(site.run_job()["feature_names"])


@pytest.mark.parametrize("holder", [A, B])
def test_copy_without_column_names_keeps_the_sites_names(site, holder):
    site.ingest_rows([A], make_table("xyz"), partition="1")
    site.ingest_rows([holder], 100, partition="1")
    assert get_job_column_names(site) == "xyz"
    with pytest.raises(coreset.ConflictError, match="feature columns differ"):
        site.fleet.ingest_rows(C, make_table("yxz", 20), partition="1")
    with pytest.raises(coreset.ConflictError, match="feature columns differ"):
        site.ingest_rows([holder], make_table("yxz", 20), partition="2")
    site.ingest_rows([holder], make_table("yxz"), partition="1")
    assert get_job_column_names(site) == "yxz"


def lose_disk_after_correction(site):
    for column_names in ("yxz", "xzy"):
        site.ingest_rows([A, B], make_table(column_names), partition="1")
    site.fleet.replace_disk(A)
    site.accept_disk(A)


def test_correction_of_column_names_takes_effect_after_a_lost_disk(site):
    lose_disk_after_correction(site)
    site.ingest_rows([A], make_table("xyz"), partition="1")
    site.accept_disk(B)
    assert get_job_column_names(site) == "xyz"


def test_copy_with_earlier_column_names_is_refused_after_a_lost_disk(site):
    lose_disk_after_correction(site)
    with pytest.raises(coreset.ConflictError, match="feature columns differ"):
        site.ingest_rows([A], make_table("yxz"), partition="1")
    site.ingest_rows([A], make_table("xzy"), partition="1")
    assert get_job_column_names(site) == "xzy"
