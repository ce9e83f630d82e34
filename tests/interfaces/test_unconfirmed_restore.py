"""Ingests and repairs between a restore of the job store and its confirmation."""

from contextlib import suppress

import pytest
from test_accepted_holders import accept_holders, each_sequence, restore_and_accept
from test_holder_ingests import ENTRY_TABLES, A, B, damage_catalog, site, write_day
from test_overlapping_copies import list_row_counts

import coreset
from harness.product import CommandError

__all__ = ["site"]

takes_new_order = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stale partition takes a new order")


@pytest.mark.parametrize("removal", ["drop", "purge"])
@pytest.mark.parametrize("lacks_key", [False, True])
def test_day_that_a_directory_ingest_kept_outlives_a_second_restore(site, lacks_key, removal):
    directory = write_day(site.directory / "days", 1, 100)
    site.ingest_rows([A, B], directory)
    site.back_up_job_store()
    site.fleet.set_node_state(B, "cut")
    site.drop_partition(A, "1", purge=removal == "purge")
    site.restore_job_store()
    key = None if lacks_key else "new"
    with pytest.raises(coreset.ConflictError, match="site-accept"):
        site.ingest_rows([B], write_day(directory, 2, 3), key=key)
    if lacks_key:
        accept_holders(site, [A, B])
    else:
        site.fleet.client.confirm_restore()
    # A replica cannot be the first to ingest rows whose purge the catalog has.
    site.ingest_rows([A, B] if lacks_key and removal == "purge" else [B], directory, key=key)
    accept_holders(site, [A, B])
    site.fleet.client.confirm_restore()
    assert site.count_job_rows() == 103
    restore_and_accept(site, [A, B])
    assert (list_row_counts(site), site.has_stored_rows(B, 100)) == ({"1": 100, "2": 3}, True)


@each_sequence
@pytest.mark.parametrize(
    "is_damaged",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the restore lost the reservation")
        ),
    ],
)
def test_repair_applies_an_acknowledged_replacement_that_a_restore_lost(site, is_damaged, holders):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    site.fleet.set_node_state(B, "cut")
    site.ingest_rows([A], 20, partition="2", replace=True, purge=True)
    site.restore_job_store()
    site.fleet.client.confirm_restore()
    site.ingest_rows([B], 30, partition="3")
    if is_damaged:
        damage_catalog(site.fleet, ENTRY_TABLES)
    accept_holders(site, holders)
    site.fleet.client.confirm_restore()
    assert {name: entry[0] for name, entry in site.list_partitions().items()} == {"2": 20, "3": 30}


@pytest.mark.parametrize(
    ("row_count", "options"),
    [(0, {"replace": True, "allow_empty": True}), (100, {"partition": "1", "key": "first"})],
    ids=["empty_replacement", "lost_key"],
)
@pytest.mark.parametrize("is_restored", [False, True])
def test_unchanged_retry_during_a_restore_undoes_no_ingest(site, is_restored, row_count, options):
    site.ingest_rows([A, B], 100, partition="1")
    if row_count == 0:
        site.ingest_rows([A, B], row_count, **options)
    site.back_up_job_store()
    site.ingest_rows([A], row_count, **options)
    site.ingest_rows([A], 20, partition="1")
    if is_restored:
        site.restore_job_store()
    with suppress(coreset.ConflictError):
        site.ingest_rows([B], row_count, **options)
    accept_holders(site, [A, B])
    assert list_row_counts(site) == {"1": 20}


@pytest.mark.parametrize("lacks_acceptance", [False, True])
def test_interrupted_ingest_can_be_repeated_during_a_restore(site, lacks_acceptance):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    site.ingest_rows([A, B], 3, partition="3")
    site.restore_job_store()
    accept_holders(site, [A, B])
    site.interrupt_ingest(A, 20, partition="2")
    if lacks_acceptance:
        with site.fleet.stop_nodes():  # The next leader has accepted no holder.
            pass
        with pytest.raises(CommandError, match="nothing was changed"):
            site.fleet.run_command("ingest", site.directory / "interrupted.npy", site=A, partition="2")
        assert list_row_counts(site) == {"1": 100, "3": 3}
        accept_holders(site, [A, B])
    site.fleet.run_command("ingest", site.directory / "interrupted.npy", site=A, partition="2")
    assert list_row_counts(site) == {"1": 100, "2": 20, "3": 3}


@pytest.mark.parametrize(
    ("is_retried", "kind"),
    [
        *((False, kind) for kind in ("partition", "replacement", "unaccepted")),
        *(pytest.param(True, kind, marks=takes_new_order) for kind in ("partition", "replacement")),
        (True, "unaccepted"),
    ],
)
def test_retry_after_accepting_an_older_disk_undoes_no_ingest_of_the_newest(site, is_retried, kind):
    is_replacement = kind == "replacement"
    site.ingest_rows([A, B], 100, partition="1", replace=is_replacement)
    site.back_up_job_store()
    older_disk = site.copy_disk(A, "older")
    site.ingest_rows([A], 20, partition="2" if is_replacement else "1")
    newest_disk = site.copy_disk(A, "newest")
    site.restore_job_store()
    site.fleet.replace_disk(A, older_disk)
    accept_holders(site, [B] if kind == "unaccepted" else [A, B])
    if is_retried:
        with suppress(coreset.ConflictError):
            site.ingest_rows([A if kind == "unaccepted" else B], 100, partition="1", replace=is_replacement)
    site.fleet.replace_disk(A, newest_disk)
    site.accept_disk(A)
    site.fleet.client.confirm_restore()
    site.fleet.run_command("site-collect", site=A)
    assert (site.count_job_rows(), site.has_stored_rows(A, 20)) == (120 if is_replacement else 20, True)


@pytest.mark.parametrize(
    "lacks_holder",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the catalog lacks the third holder"),
        ),
    ],
)
def test_retry_during_a_restore_undoes_no_ingest_of_a_third_holder(site, lacks_holder):
    third_holder = "east/d"
    sites = (*site.fleet.SITES, third_holder)
    with site.fleet.stop_nodes(sites):
        pass
    site.ingest_rows([A, B] if lacks_holder else [A, B, third_holder], 100, partition="1")
    site.back_up_job_store()
    site.ingest_rows([third_holder], 20, partition="1")
    with site.fleet.stop_nodes(sites):
        for suffix in ("-wal", "-shm"):
            (site.fleet.directory / f"jobs.sqlite{suffix}").unlink(missing_ok=True)
        (site.fleet.directory / "jobs.sqlite").write_bytes((site.directory / "backup.sqlite").read_bytes())
    accept_holders(site, [A, B])
    with suppress(coreset.ConflictError):
        site.ingest_rows([B], 100, partition="1")
    site.accept_disk(third_holder)
    site.fleet.client.confirm_restore()
    assert list_row_counts(site) == {"1": 20}


def test_acceptance_before_a_second_restore_allows_no_unchanged_ingest(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    site.ingest_rows([A, B], 3, partition="3")
    site.restore_job_store()
    accept_holders(site, [A, B])
    site.back_up_job_store()
    site.ingest_rows([A], 20, partition="1")
    site.restore_job_store()
    site.accept_disk(B)
    with pytest.raises(coreset.ConflictError, match="restored job store"):
        site.ingest_rows([B], 100, partition="1")
    site.accept_disk(A)
    assert list_row_counts(site) == {"1": 20, "3": 3}
