"""The acceptances that a site with replicas needs before an ingest during a restore of the job store."""

import pytest
from fleet import make_rows
from test_accepted_holders import accept_holders, each_sequence
from test_holder_deployments import allow_replica
from test_holder_ingests import A, B, C, site
from test_overlapping_copies import list_row_counts
from test_restore import deployment, with_sqlite

import coreset

__all__ = ["deployment", "site"]


def expect_refused_ingest(site, holder, unaccepted_holders):
    with pytest.raises(coreset.ConflictError, match=f"site-accept` at holders={','.join(unaccepted_holders)}, with"):
        site.ingest_rows([holder], 3, partition="3")


def restore_without_second_partition(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    site.ingest_rows([A, B], 20, partition="2")
    site.restore_job_store()


@each_sequence
def test_refusal_names_the_unaccepted_holders(site, holders):
    restore_without_second_partition(site)
    expect_refused_ingest(site, A, [A, B])
    site.accept_disk(holders[0])
    expect_refused_ingest(site, A, holders[1:])
    site.accept_disk(holders[1])
    site.ingest_rows([A], 3, partition="3")
    assert list_row_counts(site) == {"1": 100, "2": 20, "3": 3}


@each_sequence
@pytest.mark.parametrize("remedy", ["empty_directory", "configuration", "confirmation"])
def test_lost_holder_blocks_no_ingest_after_a_remedy(site, holders, remedy):
    remaining_holder, lost_holder = holders
    restore_without_second_partition(site)
    if remedy == "empty_directory":
        site.fleet.replace_disk(lost_holder)
        site.accept_disk(lost_holder)
    elif remedy == "configuration":
        with site.fleet.stop_nodes((remaining_holder, C)):
            pass
        site.fleet.client.confirm_restore()
    else:
        site.fleet.set_node_state(lost_holder, "cut")
        site.fleet.client.confirm_restore()
    site.accept_disk(remaining_holder)
    site.ingest_rows([remaining_holder], 3, partition="3")
    assert list_row_counts(site) == {"1": 100, "2": 20, "3": 3}
    if remedy != "confirmation":
        site.fleet.client.confirm_restore()
        assert site.count_job_rows() == 123


@each_sequence
def test_replica_can_be_added_during_a_restore(site, holders):
    site.ingest_rows([A], 100, partition="1")
    site.back_up_job_store()
    site.ingest_rows([A], 3, partition="3")
    site.restore_job_store()
    expect_refused_ingest(site, B, [A, B])
    accept_holders(site, holders)
    site.ingest_rows([B], 3, partition="3")
    site.fleet.client.confirm_restore()
    assert site.list_partitions() == {"1": (100, [A]), "3": (3, [A, B])}
    assert site.count_job_rows() == 103


def test_late_copy_undoes_no_ingest_at_a_site_that_the_backup_lacks(site):
    site.back_up_job_store()
    site.ingest_rows([A], 3, partition="3")
    site.ingest_rows([A], 20, partition="3")
    site.restore_job_store()
    expect_refused_ingest(site, B, [A, B])
    accept_holders(site, [B, A])
    assert list_row_counts(site) == {"3": 20}


@with_sqlite
@pytest.mark.parametrize("has_replica_rows", [False, True])
def test_retry_undoes_no_ingest_of_a_configured_replica_that_the_backup_lacks(deployment, has_replica_rows):
    allow_replica(deployment)
    deployment.back_up_job_store()
    deployment.ingest_rows("a", make_rows(10), partition="day")
    if has_replica_rows:
        deployment.ingest_rows("b", make_rows(20), partition="day", replica_of="a", replace=True)
    expected_row_count = deployment.count_clustered_rows()
    deployment.restore_job_store()
    deployment.run_site_command("site-accept", "a")
    with pytest.raises(coreset.ConflictError, match="holders=b, with"):
        deployment.ingest_rows("a", make_rows(10), partition="day")
    deployment.run_site_command("site-accept", "b", replica_of="a")
    deployment.ingest_rows("a", make_rows(20 if has_replica_rows else 10), partition="day")
    deployment.create_client().confirm_restore()
    assert deployment.count_clustered_rows() == expected_row_count


def test_repeated_ingest_prevails_over_a_drop_on_a_disk_that_is_accepted_later(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    older_disk = site.copy_disk(A, "older")
    site.fleet.set_node_state(B, "cut")
    site.drop_partition(A, "1")
    site.restore_job_store()
    newest_disk = site.copy_disk(A, "newest")
    site.fleet.replace_disk(A, older_disk)
    accept_holders(site, [A, B])
    site.ingest_rows([B], 100, partition="1")
    site.fleet.replace_disk(A, newest_disk)
    site.accept_disk(A)
    assert list_row_counts(site) == {"1": 100}


def test_retry_undoes_no_ingest_of_a_holder_outside_the_configuration(site):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    site.ingest_rows([B], 20, partition="1")
    site.restore_job_store()
    with site.fleet.stop_nodes((A, C)):
        pass
    site.accept_disk(A)
    with pytest.raises(coreset.ConflictError, match=f"holders={B}, with"):
        site.ingest_rows([A], 100, partition="1")
    with site.fleet.stop_nodes((A, B, C)):
        pass
    accept_holders(site, [B, A])
    assert list_row_counts(site) == {"1": 20}


def test_ingest_at_a_retired_site_reports_the_retirement(site):
    site.ingest_rows([A, B], 100, partition="1")
    for node in (A, B):
        site.fleet.set_node_state(node, "cut")
    site.fleet.run_command("site-retire", site=A)
    site.back_up_job_store()
    site.fleet.ingest_rows(C, make_rows(9), partition="1")
    site.restore_job_store()
    with pytest.raises(coreset.ConflictError, match="the site is retired"):
        site.ingest_rows([A], 3, partition="3")


records_empty_site = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the acceptance counts as an ingest of zero rows"
)


@pytest.mark.parametrize("is_accepted", [False, pytest.param(True, marks=records_empty_site)])
def test_job_waits_for_a_site_without_an_ingest(site, is_accepted):
    site.fleet.ingest_rows(B, make_rows(10))
    site.back_up_job_store()
    site.fleet.ingest_rows(C, make_rows(9))
    site.restore_job_store()
    site.fleet.run_json("site-accept", site=C)
    if is_accepted:
        accept_holders(site, [A, B])
    site.fleet.client.confirm_restore()
    message = ""
    try:
        site.fleet.run_job(site_timeout_seconds=2)
    except coreset.CoresetError as error:
        message = str(error)
    assert "has no version" in message
