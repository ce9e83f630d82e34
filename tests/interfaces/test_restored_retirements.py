"""A retirement outlives a restore of an earlier backup, unless its site has returned."""

import shutil

import pytest
from fleet import make_rows
from test_restore import deployment, with_sqlite
from test_restore_gaps import count_rows_unless_blocked, start_blocked_pin_step

import coreset
from polling import wait_until

__all__ = ["deployment"]


def get_log_path(deployment):
    return deployment.sqlite_path.with_name("jobs.sqlite.retirements")


def retire_after_backup(deployment, purge=False):
    """Retires site a, which has 100 of the 300 rows, while its node is stopped."""
    deployment.stop_node("a")
    deployment.back_up_job_store()
    client = deployment.create_client()
    client.retire_site("a", purge=purge)
    return client


def expect_retired_site(deployment):
    deployment.restore_job_store()
    deployment.restart_nodes("a", "main")
    deployment.create_client().confirm_restore()
    assert deployment.count_clustered_rows() == 200
    wait_until(lambda: deployment.count_row_files("a") == 0)


@pytest.mark.parametrize("has_holder_followed", [False, True])
def test_site_stays_retired(deployment, has_holder_followed):
    retire_after_backup(deployment)
    if has_holder_followed:
        deployment.run_site_command("site-collect", "a")
    expect_retired_site(deployment)


@with_sqlite
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no remaining file has the retirement")
def test_site_stays_retired_after_the_loss_of_the_job_stores_volume(deployment):
    retire_after_backup(deployment)
    deployment.stop_node("main")
    shutil.rmtree(deployment.sqlite_path.parent)
    deployment.sqlite_path.parent.mkdir()
    expect_retired_site(deployment)


@pytest.mark.parametrize("has_earlier_retirement", [False, True])
def test_purge_covers_rows_that_the_backup_lacks(deployment, has_earlier_retirement):
    deployment.stop_node("a")
    deployment.back_up_job_store()
    deployment.ingest_rows("a", make_rows(30))
    client = deployment.create_client()
    if has_earlier_retirement:
        client.retire_site("a")
    client.retire_site("a", purge=True)
    for _ in range(2):
        deployment.restore_job_store()
    deployment.run_site_command("site-accept", "a")
    client.confirm_restore()
    deployment.restart_nodes("a")
    assert count_rows_unless_blocked(client, allow_empty_sites=True) == 200
    wait_until(lambda: deployment.count_row_files("a") == 0)


@pytest.mark.parametrize("purge", [False, True])
def test_retirement_of_a_returned_site_is_not_repeated(deployment, purge):
    client = retire_after_backup(deployment, purge)
    deployment.run_site_command("site-accept", "a")
    deployment.restore_job_store()
    deployment.ingest_rows("a", make_rows(30))
    deployment.restart_nodes("a")
    client.confirm_restore()
    assert deployment.count_clustered_rows() == (230 if purge else 330)


@with_sqlite
@pytest.mark.parametrize("is_damaged", [False, True])
def test_outdated_or_damaged_log_retires_no_returned_site(deployment, is_damaged):
    client = retire_after_backup(deployment)
    contents = get_log_path(deployment).read_bytes()
    deployment.run_site_command("site-accept", "a")
    deployment.back_up_job_store()
    deployment.ingest_rows("b", make_rows(30))
    # The last byte is the write_count.
    get_log_path(deployment).write_bytes(contents[:-1] + b"\x7f" if is_damaged else contents)
    deployment.restore_job_store()
    deployment.run_site_command("site-accept", "b")
    deployment.restart_nodes("a")
    client.confirm_restore()
    assert deployment.count_clustered_rows() == 330


def test_job_that_is_unfinished_in_the_backup_reads_no_purged_rows(deployment):
    deployment.stop_node("a")
    job_id = start_blocked_pin_step(deployment)
    client = retire_after_backup(deployment, purge=True)
    deployment.restore_job_store()
    with pytest.raises(coreset.CoresetError, match="site=a was purged"):
        client.wait_for_job(job_id)


@with_sqlite
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new leader may follow another restore")
def test_repeated_retirement_outlives_a_change_of_leader_before_the_confirmation(deployment):
    client = retire_after_backup(deployment)
    deployment.restore_job_store()
    client.retire_site("a")
    deployment.restart_nodes("main")
    client.confirm_restore()
    assert count_rows_unless_blocked(client) == 200
