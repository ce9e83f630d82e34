"""A repeated command adds no rows twice, undoes no later command, and returns no removed rows."""

import pytest
from replicated_site import CONFLICT_EXIT_CODE, A, B, C, D, each_holder, each_kill, each_removal

from harness.product import CommandError

REPLACEMENT = {"partition": "3", "replace": True, "key": "replacement"}


@each_removal
@pytest.mark.parametrize("key", [None, "night-1"])
@pytest.mark.parametrize("partition", [None, "1"])
def test_retry_of_a_completed_ingest_returns_no_removed_rows(site, partition, key, purge):
    site.ingest_rows([A, B], 100, partition="0")
    site.ingest_rows([A], 20, partition=partition, key=key)
    site.drop_partition(A, partition or "+00000001", purge=purge)
    for holder in (A, B):
        for retry_key in {key, None}:
            with site.expect_conflict("pass a new --key"):
                site.ingest_rows([holder], 20, partition=partition, key=retry_key)
    site.assert_contents({"0": 100})
    site.wait_for_erasure(20)

    if purge:
        with site.expect_conflict(f"--if-version {site.get_version()}"):
            site.ingest_rows([A], 20, partition=partition, key="again")
    site.ingest_rows([A], 20, partition=partition, key="again", if_version=site.get_version() if purge else None)
    site.assert_contents({"0": 100, partition or "+00000002": 20})


@each_removal
def test_late_retry_of_a_drop_spares_a_later_ingest(site, purge):
    site.ingest_rows([A], 100, partition="1")
    for _ in range(2):
        site.drop_partition(A, "1", purge=purge)
    site.ingest_rows([A], 20, partition="1", if_version=site.get_version() if purge else None)
    with site.expect_conflict("superseded.*new --key"):
        site.drop_partition(A, "1", purge=purge)
    assert site.list_partitions() == {"1": (20, [A])}
    site.assert_contents({"1": 20})
    site.drop_partition(A, "1", purge=purge, key="again")
    site.assert_contents({})


@each_holder
@pytest.mark.parametrize(
    "options", [{"partition": "1"}, {"replace": True}, {"partition": "1", "key": "first"}], ids=str
)
def test_late_retry_undoes_no_replacement(site, holder, options):
    name = options.get("partition", "+00000001")
    site.ingest_rows([A], 100, **options)
    site.ingest_rows([holder], 20, **(options | {"key": None}))
    for retrying_holder in (A, B):
        with site.expect_conflict("superseded.*new --key"):
            site.ingest_rows([retrying_holder], 100, **options)
    site.assert_contents({name: 20})
    site.ingest_rows([A], 100, **(options | {"key": "revert"}))
    site.assert_contents({name: 100})


@each_removal
@pytest.mark.parametrize("key", [None, "load"])
@pytest.mark.parametrize("later_partition", [None, "2"])
def test_retry_of_a_replacement_succeeds_after_a_copy_and_drops_no_later_partition(site, later_partition, key, purge):
    options = {"partition": "1", "replace": True, "key": key, "purge": purge}
    site.ingest_rows([A], 100, **options)
    site.ingest_rows([B], 100, partition="1")
    assert site.ingest_rows([A, B], 100, **options)["added_row_count"] == 0
    site.ingest_rows([B], 20, partition=later_partition, if_version=site.get_version())
    with site.expect_conflict("has succeeded before and is superseded"):
        site.ingest_rows([A], 100, **options)
    site.assert_contents({"1": 100, later_partition or "+00000001": 20})


def test_keyed_retry_of_a_files_second_append_succeeds_after_another_holders_copy_and_append(site):
    site.ingest_rows([A, B], 100)
    site.ingest_rows([A, B], 100, key="again")
    for later_row_count in (None, 3):
        if later_row_count:
            site.ingest_rows([B], later_row_count)
        for holder in (A, B):
            assert site.ingest_rows([holder], 100, key="again")["added_row_count"] == 0
    site.assert_contents({"+00000001": 100, "+00000002": 100, "+00000003": 3})


def test_unchanged_directory_is_not_acknowledged_after_another_holder_replaced_it(site):
    directory = site.write_days({"1": 100})
    site.ingest_rows([A], directory)
    site.ingest_rows([B], 20, partition="1")
    with site.expect_conflict("superseded"):
        site.ingest_rows([A], directory)
    site.ingest_rows([A], directory, key="revert")
    site.assert_contents({"1": 100})


@pytest.mark.parametrize("second_night", [{"1": 100, "2": 20}, {"1": 100}], ids=["new day", "no change"])
def test_late_copy_of_a_keyed_directory_undoes_no_replacement(site, second_night):
    site.ingest_rows([A, B], {"1": 100}, key="night-0")
    site.ingest_rows([A], second_night, key="night-1")
    site.ingest_rows([A], second_night | {"1": 3}, key="night-2")
    with site.expect_conflict("superseded"):
        site.ingest_rows([B], second_night, key="night-1")
    site.ingest_rows([B], second_night | {"1": 3}, key="night-2")
    assert site.list_partitions()["1"] == (3, [A, B])
    site.assert_contents(second_night | {"1": 3})
    site.ingest_rows([B, A], second_night, key="night-3")
    assert site.list_partitions()["1"] == (100, [A, B])


def test_late_copy_of_a_keyed_ingest_of_unchanged_rows_undoes_no_purge(site):
    site.ingest_rows([A, B], 100, partition="1", key="night-1")
    site.ingest_rows([B], 100, partition="1", key="night-2")
    site.drop_partition(B, "1", purge=True)
    with site.expect_conflict("superseded"):
        site.ingest_rows([A], 100, partition="1", key="night-2")
    site.wait_for_erasure(100)


@each_removal
def test_superseded_copy_of_a_directory_stores_only_its_current_days(site, purge):
    site.ingest_rows([A, B], {"1": 100}, key="night-1")
    site.ingest_rows([A], {"1": 100, "2": 20}, key="night-2")
    site.drop_partition(A, "1", purge=purge)
    for _ in range(2):
        with site.expect_conflict("superseded"):
            site.ingest_rows([B], {"1": 100, "2": 20}, key="night-2")
    assert site.list_partitions() == {"2": (20, [A, B])}
    assert not site.has_stored_rows(B, 100)


def test_retry_of_a_keyed_purge_spares_later_rows_that_a_job_retains(site):
    site.ingest_rows([A, B], {"1": 100, "2": 20}, key="night-1", purge=True)
    site.ingest_rows([A], 30, partition="1", key="night-2", if_version=site.get_version())
    report = site.run_job()
    site.drop_partition(A, "1")
    with site.expect_conflict("superseded"):
        site.ingest_rows([B], {"1": 100, "2": 20}, key="night-1", purge=True)
    site.rerun_job(report)


@pytest.mark.parametrize(("first_key", "second_key"), [("night-1", None), (None, "night-1")])
def test_keyed_append_adds_nothing_at_a_holder_that_stored_its_rows_without_the_key(site, first_key, second_key):
    site.ingest_rows([A], 100, key=first_key)
    if second_key:  # A new key appends, which needs the site's other partitions.
        with site.expect_conflict("another --key"):
            site.ingest_rows([B], 100, key=second_key)
    site.ingest_rows([B], 100)
    site.ingest_rows([A, B], 100, key=first_key)
    assert site.list_partitions() == {"+00000001": (100, [A, B])}


@each_holder
@pytest.mark.parametrize("partition", [None, "2"])
def test_used_key_is_refused_for_other_rows(site, partition, holder):
    site.ingest_rows([A, B], 100, partition=partition and "1", key="night-1")
    with site.expect_conflict('key="night-1" was used before'):
        site.ingest_rows([holder], 20, partition=partition, key="night-1")
    assert not site.has_stored_rows(holder, 20)


def test_used_key_copies_a_part_of_its_input_but_removes_nothing(site):
    site.ingest_rows([A], {"1": 100, "2": 20}, key="night-1")
    with site.expect_conflict("was used before"):
        site.ingest_rows([B], 20, partition="2", key="night-1", replace=True)
    site.ingest_rows([B], 20, partition="2", key="night-1")
    assert site.list_partitions() == {"1": (100, [A]), "2": (20, [A, B])}


def test_used_key_with_another_input_returns_no_dropped_partition(site):
    site.ingest_rows([A], 100, partition="1", key="night-1")
    site.drop_partition(A, "1")
    site.ingest_rows([A], 20, partition="2", key="night-2")
    with site.expect_conflict("new --key"):
        site.ingest_rows([B], {"1": 100, "2": 20}, key="night-2")
    site.ingest_rows([B], {"1": 100, "2": 20}, key="night-3")
    assert site.list_partitions() == {"1": (100, [B]), "2": (20, [A, B])}


@each_kill
@pytest.mark.parametrize("key", [None, "load"])
@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, {"1": 100, "+00000001": 20}),
        ({"partition": "1"}, {"1": 20}),
        ({"partition": "2", "replace": True, "purge": True}, {"2": 20}),
    ],
    ids=["append", "partition", "replacement"],
)
def test_killed_ingest_has_all_or_none_of_its_effect_and_can_be_repeated(site, options, expected, key, is_committed):
    site.ingest_rows([A, B], 100, partition="1")
    site.kill_ingest(A, 20, is_committed, key=key, **options)
    site.assert_contents(expected if is_committed else {"1": 100})
    site.ingest_rows([A, B, A], 20, key=key, **options)
    assert site.list_partitions() == {name: (row_count, [A, B]) for name, row_count in expected.items()}
    site.assert_contents(expected)


@each_kill
@each_holder
def test_retry_of_a_killed_ingest_returns_no_purged_rows(site, holder, is_committed):
    site.ingest_rows([A, B], 100, partition="1")
    site.kill_ingest(A, 20, is_committed, partition="2")
    site.ingest_rows([B], 20, partition="2")
    site.drop_partition(holder, "2", purge=True)
    with site.expect_conflict("purge"):
        site.ingest_rows([A], 20, partition="2")
    site.assert_contents({"1": 100})
    assert not site.has_stored_rows(A, 20)


@each_kill
def test_killed_ingest_undoes_no_later_replacement(site, is_committed):
    site.ingest_rows([A, B], 100, partition="1")
    site.kill_ingest(A, 20, is_committed, partition="1")
    site.ingest_rows([B], 3, partition="1")
    site.ingest_rows([A, B], 40, partition="2")
    site.assert_contents({"1": 3, "2": 40})


@pytest.fixture
def site_with_killed_append(site):
    """The name that the killed append of 20 rows had predicted is taken."""
    site.ingest_rows([A, B], 100)
    site.kill_ingest(A, 20, key="first")
    site.ingest_rows([B], 3, key="second")
    return site


@pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["site first", "replica first"])
def test_retry_of_a_killed_append_whose_name_was_taken_adds_its_rows_once(site_with_killed_append, holders):
    site = site_with_killed_append
    with site.expect_conflict(r"lacks the current partition=\+00000002"):
        site.ingest_rows([A], 20, key="first")
    site.ingest_rows([A], 3, key="second")
    site.ingest_rows(holders * 2, 20, key="first")
    assert site.list_partitions()["+00000003"] == (20, [A, B])
    site.assert_contents({"+00000001": 100, "+00000002": 3, "+00000003": 20})


@pytest.mark.parametrize("command", ["drop", "purge", "replace and purge"])
def test_late_retry_of_a_killed_append_returns_no_removed_rows(site_with_killed_append, command):
    site = site_with_killed_append
    site.ingest_rows([A], 3, key="second")
    if command == "drop":
        site.ingest_rows([A], 20, key="first")
        site.drop_partition(A, "+00000003")
    elif command == "purge":
        site.ingest_rows([B], 20, partition="1")
        site.drop_partition(B, "1", purge=True)
    else:
        site.ingest_rows([B], 20)
        site.ingest_rows([A, B], 7, replace=True, purge=True)
    for holder in (A, B):
        with site.expect_conflict("superseded|purged"):
            site.ingest_rows([holder], 20, key="first")


@pytest.mark.parametrize("command", ["replace", "replace and purge", "append"])
def test_if_version_refuses_the_late_retry_of_an_append_that_never_committed(site, command):
    """Without --if-version, such a retry equals a new command."""
    site.ingest_rows([A, B], 100)
    options = {"key": "first", "if_version": site.get_version()}
    site.kill_ingest(A, 20, **options)
    if command == "append":  # Another append is no conflict.
        site.ingest_rows([B, A], 7)
        site.ingest_rows([A], 20, **options)
        site.assert_contents({"+00000001": 100, "+00000002": 7, "+00000003": 20})
        return
    site.ingest_rows([B, A], 7, replace=True, purge=command != "replace")
    with site.expect_conflict("after --if-version"):
        site.ingest_rows([A], 20, **options)


def test_keyed_retry_of_a_killed_append_of_several_files_returns_no_purged_file(site):
    site.ingest_rows([A, B], 100)
    site.kill_ingest(A, [20, 30], key="first")
    site.ingest_rows([B, A], 3, key="second")
    site.ingest_rows([B], 20, partition="1")
    site.drop_partition(B, "1", purge=True)
    with site.expect_conflict("one of its files was purged"):
        site.ingest_rows([A], site.write_input([20, 30]), key="first")
    site.assert_contents({"+00000001": 100, "+00000002": 3})
    assert not any(site.has_stored_rows(holder, 20) for holder in (A, B))


@each_kill
@each_removal
@pytest.mark.parametrize("has_third_holder", [False, True])
def test_keyed_retry_of_a_killed_replacement_removes_a_partition_that_was_copied_since(
    site, has_third_holder, purge, is_committed
):
    with site.fleet.stop_nodes((A, B, C, D)):
        pass
    first_holder, copying_holder = (B, D) if has_third_holder else (A, B)
    site.ingest_rows([A], 100, partition="1")
    site.ingest_rows([first_holder], 20, partition="2", key="day-2")
    site.kill_ingest(A, 3, is_committed, purge=purge or None, **REPLACEMENT)
    if is_committed:
        with site.expect_conflict("superseded"):
            site.ingest_rows([copying_holder], 20, partition="2", key="day-2")
    else:
        site.ingest_rows([copying_holder], 20, partition="2", key="day-2")
    site.ingest_rows([A, A], 3, purge=purge, **REPLACEMENT)
    site.assert_contents({"3": 3})
    site.wait_for_erasure(20, (A, B, D))


@each_kill
def test_retry_of_a_replacement_keeps_a_partition_that_was_ingested_again(site, is_committed):
    site.ingest_rows([A, B], 100, partition="1")
    site.kill_ingest(A, 3, is_committed, **REPLACEMENT)
    site.ingest_rows([A], 3, **REPLACEMENT)
    site.ingest_rows([B], 100, partition="1", key="again")
    with site.expect_conflict("superseded"):
        site.ingest_rows([A], 3, **REPLACEMENT)
    assert site.list_partitions() == {"1": (100, [B]), "3": (3, [A])}


def test_refusals_have_their_exit_codes(site):
    site.ingest_rows([A], 100, partition="1")
    site.drop_partition(A, "1")
    for arguments, expected_exit_code in [
        (["ingest", site.write_rows(100), "--partition=1"], CONFLICT_EXIT_CODE),
        (["drop-partition", "2"], 7),
        (["drop-partition", "1", "--dataset=mistyped"], 2),
    ]:
        with pytest.raises(CommandError) as refusal:
            site.fleet.run_command(*arguments, site=A)
        assert refusal.value.exit_status == expected_exit_code
