"""An ingest's key has the same effect at every holder of the site."""

import pytest
from test_holder_ingests import A, B, site, write_day  # noqa: F401 (a fixture)
from test_overlapping_copies import assert_row_counts_survive_restore, delay_record
from test_returned_schema import edit_site_entry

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


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("second_day", [(2, 20), (1, 100)], ids=["new_day", "no_change"])
def test_late_copy_of_a_keyed_directory_undoes_no_replacement(site, second_day, is_restored):
    def ingest_night(holder, night):
        day, row_count = [(1, 100), second_day, (1, 3), (1, 100)][night]
        site.ingest_rows([holder], write_day(site.directory / "input" / holder, day, row_count), key=f"night-{night}")

    for holder in (A, B):
        ingest_night(holder, 0)
    site.back_up_job_store()
    for night in (1, 2):
        ingest_night(A, night)
    expected_row_count = site.count_job_rows()
    if is_restored:
        site.restore_job_store()
        for holder in (A, B):
            site.accept_disk(holder)
        site.fleet.client.confirm_restore()
    with pytest.raises(coreset.ConflictError, match="replaced or dropped"):
        ingest_night(B, 1)
    ingest_night(B, 2)
    assert site.list_partitions()["1"] == (3, [A, B])
    assert site.count_job_rows() == expected_row_count
    for holder in (B, A):
        ingest_night(holder, 3)
    assert site.list_partitions()["1"] == (100, [A, B])


def test_late_copy_of_a_keyed_ingest_of_unchanged_rows_undoes_no_purge(site):
    site.ingest_rows([A, B], 100, partition="1", key="night-1")
    site.ingest_rows([B], 100, partition="1", key="night-2")
    site.drop_partition(B, "1", purge=True)
    with pytest.raises(coreset.ConflictError, match="replaced or dropped"):
        site.ingest_rows([A], 100, partition="1", key="night-2")
    assert site.list_partitions() == {}


def test_key_of_a_named_partition_is_refused_for_other_rows_at_another_holder(site):
    site.ingest_rows([A], 100, partition="1", key="night-1")
    with pytest.raises(coreset.ConflictError, match="with other rows"):
        site.ingest_rows([B], 20, partition="2", key="night-1")


def test_key_is_refused_for_other_rows_that_were_reserved_before_its_record(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    with delay_record(site, A, {}, key="night-1") as ingest:
        site.ingest_rows([B], 20, partition="2", key="night-1")
    with pytest.raises(coreset.ConflictError, match="with other rows"):
        ingest.result()
    assert_row_counts_survive_restore(site, {"1": 100, "2": 20})


def test_concurrent_ingests_of_one_input_share_their_key(site):
    site.ingest_rows([A, B], 100, partition="1")
    with delay_record(site, A, {}, key="night-1") as ingest:
        site.ingest_rows([B], 7, partition="late", key="night-1")
    ingest.result()
    assert site.list_partitions()["late"] == (7, [A, B])


def test_interrupted_ingest_whose_key_was_used_for_other_rows_is_rolled_back(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    site.interrupt_ingest(A, 7, partition="3", key="night-1")
    site.ingest_rows([B], 20, partition="2", key="night-1")
    with pytest.raises(coreset.ConflictError, match="with other rows"):
        site.ingest_rows([A], 7, partition="3", key="night-1")
    assert_row_counts_survive_restore(site, {"1": 100, "2": 20})


def test_used_key_copies_a_part_of_its_input_but_removes_nothing(site):
    for day, row_count in ((1, 100), (2, 20)):
        directory = write_day(site.directory / "input", day, row_count)
    site.ingest_rows([A], directory, key="night-1")
    with pytest.raises(coreset.ConflictError, match="with other rows"):
        site.ingest_rows([B], 20, partition="2", key="night-1", replace=True)
    site.ingest_rows([B], 20, partition="2", key="night-1")
    assert site.list_partitions() == {"1": (100, [A]), "2": (20, [A, B])}


@pytest.mark.parametrize("is_key_of_lost_partition", [False, True])
def test_key_stays_used_after_an_accepted_loss(site, is_key_of_lost_partition):
    directory = write_day(site.directory / "input", 1, 100)
    site.ingest_rows([A, B], directory, key="night-1")
    if is_key_of_lost_partition:
        write_day(directory, 2, 20)
    else:
        site.ingest_rows([A], 20, partition="2")
    site.ingest_rows([A], directory, key="night-2")
    site.ingest_rows([B], 3, partition="1", key="night-3")
    site.fleet.replace_disk(A)
    site.accept_disk(A)
    with pytest.raises(coreset.ConflictError, match="replaced or dropped"):
        site.ingest_rows([B], directory, key="night-2", replace=True)
    assert site.list_partitions() == {"1": (3, [B])}


@pytest.mark.parametrize("options", [{}, {"partition": "1"}, {"partition": "1", "replace": True}])
def test_lost_ingest_of_earlier_rows_can_be_repeated_with_its_key(site, options):
    site.ingest_rows([A], 100, key="night-1", **options)
    site.ingest_rows([A], 20)
    site.drop_partition(A, options.get("partition", "+00000001"))
    disk_copy = site.copy_disk(A, "copy")
    site.ingest_rows([A], 100, key="night-2", **options)
    expected = site.list_partitions()
    site.fleet.replace_disk(A, disk_copy)
    site.accept_disk(A)
    site.ingest_rows([A], 100, key="night-2", **options)
    assert site.list_partitions() == expected


@pytest.mark.parametrize("is_purge", [False, True])
def test_copy_of_a_keyed_directory_omits_the_day_that_was_since_dropped(site, is_purge):
    directory = write_day(site.directory / "input", 1, 100)
    site.ingest_rows([A, B], directory, key="night-1")
    site.ingest_rows([A], write_day(directory, 2, 20), key="night-2")
    site.drop_partition(A, "1", purge=is_purge)
    site.ingest_rows([B, B], directory, key="night-2")
    assert site.list_partitions() == {"2": (20, [A, B])}
    assert not site.has_stored_rows(B, 100)


def test_used_key_with_another_input_omits_no_partition(site):
    site.ingest_rows([A], 100, partition="1", key="night-1")
    site.drop_partition(A, "1")
    site.ingest_rows([A], 20, partition="2", key="night-2")
    directory = write_day(write_day(site.directory / "input", 1, 100), 2, 20)
    with pytest.raises(coreset.ConflictError, match="new"):
        site.ingest_rows([B], directory, key="night-2")
    assert site.list_partitions() == {"2": (20, [A])}
    site.ingest_rows([B], directory, key="night-3")
    assert site.list_partitions() == {"1": (100, [B]), "2": (20, [A, B])}


def test_keyed_purge_that_omitted_a_dropped_day_can_be_repeated(site):
    directory = write_day(site.directory / "input", 1, 100)
    site.ingest_rows([A, B], directory, key="night-1")
    site.ingest_rows([A], write_day(directory, 2, 20), key="night-2", purge=True)
    site.drop_partition(A, "1")
    site.ingest_rows([B, B], directory, key="night-2", purge=True)
    assert site.list_partitions() == {"2": (20, [A, B])}
    site.ingest_rows([A], 30, partition="1", key="night-3")
    site.run_job()
    site.drop_partition(A, "1")
    assert site.ingest_rows([B], directory, key="night-2", purge=True)["affected_job_ids"] == []
    assert site.has_stored_rows(A, 30)


@pytest.mark.parametrize(
    "is_recorded",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="only its holder's disk has the key"))],
)
def test_key_from_before_the_upgrade_is_known_at_another_holder(site, is_recorded):
    site.ingest_rows([A, B], 100, partition="1")
    site.ingest_rows([A], 100, partition="1", key="old")
    # Gives CatalogSite.keys an unknown field number, since job store version 2 had no such field.
    edit_site_entry(site.fleet, lambda value: value.replace(bytes.fromhex("da011209"), bytes.fromhex("fa7f1209")))
    if is_recorded:
        site.accept_disk(A)
    site.ingest_rows([B], 20, partition="1")
    with pytest.raises(coreset.ConflictError, match="ingested before"):
        site.ingest_rows([B], 100, partition="1", key="old")
