"""An ingest's key has the same effect at every holder of the site."""

import pytest
from test_holder_ingests import A, B, site  # noqa: F401 (a fixture)

import coreset

# ruff: noqa: F811


@pytest.mark.parametrize("is_purge", [False, True])
@pytest.mark.parametrize("partition", [None, "1"])
@pytest.mark.parametrize(("first", "second"), [(A, B), (B, A)])
def test_late_copy_with_the_same_key_restores_no_dropped_rows(site, first, second, partition, is_purge):
    site.ingest_rows([A, B], 100)
    site.ingest_rows([first], 20, partition=partition, key="night-1")
    site.ingest_rows([first, second], 3, key="night-2")
    site.drop_partition(first, partition or "+00000002", purge=is_purge)
    with pytest.raises(coreset.ConflictError, match="replaced or dropped"):
        site.ingest_rows([second], 20, partition=partition, key="night-1")
    assert site.count_job_rows() == 103
    site.ingest_rows([A], 20, partition=partition, key="night-3")
    assert site.count_job_rows() == 123


@pytest.mark.parametrize("partition", [None, "1"])
def test_ingest_without_a_key_adds_the_dropped_rows_of_a_keyed_ingest(site, partition):
    site.ingest_rows([A], 20, partition=partition, key="night-1")
    site.drop_partition(A, partition or "+00000001")
    site.ingest_rows([A], 20, partition=partition)
    assert site.count_job_rows() == 20


@pytest.mark.parametrize(("first_key", "second_key"), [("night-1", None), (None, "night-1")])
def test_keyed_append_adds_nothing_at_a_holder_that_stored_its_rows_without_the_key(site, first_key, second_key):
    site.ingest_rows([A], 100, key=first_key)
    site.ingest_rows([B], 100, key=second_key)
    site.ingest_rows([A, B], 100, key="night-1")
    for holder in (A, B):
        with pytest.raises(coreset.ConflictError, match="with other rows"):
            site.ingest_rows([holder], 20, key="night-1")
    assert site.list_partitions() == {"+00000001": (100, [A, B])}
