"""Acceptances of an interrupted append and its repetition at another holder, both lost by a restore."""

import pytest
from test_accepted_holders import restore_and_accept
from test_holder_ingests import A, B, site  # noqa: F401 (a fixture)

from harness.product import CommandError

# ruff: noqa: F811


@pytest.mark.parametrize("key", [None, "load"])
@pytest.mark.parametrize("has_lost_version", [False, True])
@pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["interrupted first", "repetition first"])
def test_append_that_was_repeated_under_another_name_counts_once(site, holders, has_lost_version, key):
    site.ingest_rows([A, B], 100)
    if has_lost_version:
        site.back_up_job_store()
    site.ingest_rows([A, B], 3)
    if not has_lost_version:
        site.back_up_job_store()
    site.interrupt_ingest(A, 20, **({"key": key} if key else {}))
    site.fleet.set_node_state(A, "cut")
    site.drop_partition(B, "+00000002")
    site.ingest_rows([B], 20, key=key)
    restore_and_accept(site, holders)
    assert site.list_partitions() == {"+00000001": (100, [A, B]), "+00000002": (20, [B])}
    site.ingest_rows([A], 20, key=key)
    assert site.count_job_rows() == 120


@pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["site first", "replica first"])
def test_rows_that_were_appended_again_with_a_new_key_count_twice(site, holders):
    site.ingest_rows([A, B], 100)
    site.back_up_job_store()
    site.ingest_rows([A, B], 20)
    site.ingest_rows([B], 20, key="again")
    restore_and_accept(site, holders)
    assert site.count_job_rows() == 140


def test_second_append_replaces_no_first_one_whose_copy_its_holder_has_lost(site):
    site.ingest_rows([A, B], 100)
    site.back_up_job_store()
    earlier_paths = set(site.fleet.get_disk(B).rglob("*.rows"))
    site.ingest_rows([A, B], 20)
    (lost_path,) = set(site.fleet.get_disk(B).rglob("*.rows")) - earlier_paths
    site.ingest_rows([B], 20, key="again")
    lost_path.unlink()
    restore_and_accept(site, [A, B])
    assert site.list_partitions() == {"+00000001": (100, [A, B]), "+00000002": (20, [A]), "+00000003": (20, [B])}


def reuse_interrupted_append_name(site):
    site.interrupt_ingest(A, 7, key="interrupted")
    site.ingest_rows([B], 20, key="acknowledged")


@pytest.mark.parametrize("has_lost_version", [False, True])
@pytest.mark.parametrize("holders", [(A, A, B, A), (B, A, B)], ids=["interrupted first", "acknowledged first"])
def test_acknowledged_append_keeps_the_name_of_an_interrupted_one(site, holders, has_lost_version):
    site.ingest_rows([A, B], 100)
    if has_lost_version:
        site.back_up_job_store()
    site.ingest_rows([A, B], 3)
    if not has_lost_version:
        site.back_up_job_store()
    reuse_interrupted_append_name(site)
    restore_and_accept(site, holders)
    assert site.count_job_rows() == 123


def test_interrupted_append_that_was_retried_after_its_acceptance_is_not_replaced(site):
    site.ingest_rows([A, B], 100)
    site.back_up_job_store()
    reuse_interrupted_append_name(site)
    site.restore_job_store()
    site.accept_disk(A)
    site.fleet.client.confirm_restore()
    site.ingest_rows([A], 7, key="interrupted")
    with pytest.raises(CommandError, match="another holder has appended other rows"):
        site.accept_disk(B)
    assert site.has_stored_rows(A, 7)
    assert site.has_stored_rows(B, 20)


@pytest.mark.parametrize("holders", [(A, B), (B, A)], ids=["interrupted first", "acknowledged first"])
@pytest.mark.xfail(strict=True, raises=CommandError, reason="the disk shows the append as acknowledged")
def test_interrupted_append_that_was_recorded_without_effect_blocks_no_acceptance(site, holders):
    site.ingest_rows([A, B], 100)
    site.back_up_job_store()
    reuse_interrupted_append_name(site)
    site.accept_disk(A)
    restore_and_accept(site, holders)
    assert site.count_job_rows() == 120
