"""Restores of the job store after an ingest of unchanged rows has prevailed over another holder's command."""

import pytest
from test_accepted_holders import restore_and_accept
from test_holder_ingests import A, B, site, write_day  # noqa: F401 (a fixture)
from test_overlapping_copies import list_row_counts

# ruff: noqa: F811


@pytest.fixture
def input_directory(site):
    """Has partitions 1 and 2, which both holders have ingested before the backup."""
    directory = write_day(write_day(site.directory / "days", 1, 100), 2, 20)
    site.ingest_rows([A, B], directory)
    site.back_up_job_store()
    return directory


@pytest.mark.parametrize("is_recorded", [False, True])
@pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["interrupted first", "acknowledged first"])
def test_restore_keeps_an_unchanged_replacement_above_an_interrupted_one(site, input_directory, holders, is_recorded):
    site.interrupt_ingest(A, 3, partition="3", replace=True)
    site.ingest_rows([B], input_directory, replace=True)
    if is_recorded:
        site.accept_disk(A)
    restore_and_accept(site, holders)
    assert list_row_counts(site) == {"1": 100, "2": 20}
    assert site.count_job_rows() == 120


@pytest.mark.parametrize("is_drop", [False, True])
@pytest.mark.parametrize("new_row_counts", [{}, {"3": 3}], ids=["unchanged", "new partition"])
@pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["interrupted first", "acknowledged first"])
def test_restore_keeps_a_partition_that_was_ingested_again(site, input_directory, holders, new_row_counts, is_drop):
    if is_drop:
        site.interrupt_command(A, "drop-partition", "1")
    else:
        site.interrupt_ingest(A, 7, partition="1")
    for name, row_count in new_row_counts.items():
        write_day(input_directory, name, row_count)
    site.ingest_rows([B], input_directory)
    restore_and_accept(site, holders)
    assert list_row_counts(site) == {"1": 100, "2": 20} | new_row_counts


@pytest.mark.parametrize("replace", [False, True])
def test_unchanged_ingest_commits_one_version_for_each_interrupted_command(site, input_directory, replace):
    def ingest_twice():
        """Returns the version after the first ingest."""
        return site.ingest_rows([B, B], input_directory, replace=replace)["duplicate_version"]

    assert site.ingest_rows([A, A], input_directory, replace=replace)["duplicate_version"] == 1
    assert ingest_twice() == 1
    site.interrupt_command(A, "drop-partition", "1")
    assert [ingest_twice(), ingest_twice()] == [2, 2]
