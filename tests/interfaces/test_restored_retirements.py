"""Retirements that are newer than the restored backup."""

import shutil

import pytest
from fleet import make_rows
from test_restore import deployment, with_sqlite
from test_restore_gaps import count_rows_unless_blocked, ingest_at_node, three_site_deployment

from harness.product import CommandError, run_command
from polling import wait_until

__all__ = ["deployment", "three_site_deployment"]

lacks_retirement = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the lost job store had the retirement"
)


def retire_after_backup(deployment, purge=False):
    """Retires site a, which has 100 of the 300 rows, while its node is stopped."""
    deployment.stop_node("a")
    deployment.back_up_job_store()
    client = deployment.create_client()
    client.retire_site("a", purge=purge)
    return client


@with_sqlite
@lacks_retirement
def test_site_stays_retired(deployment):
    client = retire_after_backup(deployment)
    deployment.restore_job_store()
    deployment.restart_nodes("a")
    client.confirm_restore()
    assert deployment.count_clustered_rows() == 200


@pytest.mark.parametrize("purge", [False, True])
@pytest.mark.parametrize("is_in_backup", [False, True])
def test_only_a_repeated_retirement_erases_rows_that_the_backup_lacks(deployment, purge, is_in_backup):
    deployment.stop_node("a")
    client = deployment.create_client()
    if is_in_backup:
        client.retire_site("a", purge=purge)
    deployment.back_up_job_store()
    deployment.run_site_command("site-accept", "a")
    deployment.ingest_rows("a", make_rows(30))
    deployment.restart_nodes("a")
    deployment.count_clustered_rows()
    deployment.stop_node("a")
    row_file_count = deployment.count_row_files("a")
    deployment.restore_job_store()
    if is_in_backup:
        client.confirm_restore()
        with pytest.raises(CommandError, match="the site is retired"):
            deployment.run_site_command("site-collect", "a")
        assert deployment.count_row_files("a") == row_file_count
    client.retire_site("a", purge=purge)
    if not is_in_backup:
        client.confirm_restore()
    deployment.restart_nodes("a")
    wait_until(lambda: deployment.count_row_files("a") == 0)
    assert deployment.count_clustered_rows() == 200
    deployment.run_site_command("site-accept", "a")
    deployment.ingest_rows("a", make_rows(7))
    assert deployment.count_clustered_rows() == 207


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
@pytest.mark.parametrize("purge", [False, True])
def test_restore_to_the_first_volume_retires_no_site_that_was_accepted_on_another(deployment, tmp_path, purge):
    client = retire_after_backup(deployment, purge)
    deployment.stop_node("main")
    store_directory = deployment.sqlite_path.parent
    first_volume = store_directory.rename(tmp_path / "first")
    store_directory.mkdir()
    deployment.restore_job_store()
    deployment.run_site_command("site-accept", "a")
    client.confirm_restore()
    deployment.back_up_job_store()
    deployment.stop_node("main")
    shutil.rmtree(store_directory)
    first_volume.rename(store_directory)
    deployment.restore_job_store()
    deployment.restart_nodes("a")
    client.confirm_restore()
    assert deployment.count_clustered_rows() == 300


@pytest.mark.parametrize("should_purge_partition", [True, False])
def test_purged_rows_of_a_site_that_returned_on_a_new_disk_stay_purged(three_site_deployment, should_purge_partition):
    deployment = three_site_deployment
    ingest_at_node(deployment, "c", 100, partition="day1", replica_of="a")
    deployment.stop_node("c")
    client = retire_after_backup(deployment, purge=True)
    shutil.rmtree(deployment.directory / "data/a")
    deployment.run_site_command("site-accept", "a")
    ingest_at_node(deployment, "a", 7, partition="day2")
    deployment.restore_job_store()
    deployment.run_site_command("site-accept", "a")
    deployment.run_site_command("site-accept", "c", replica_of="a")
    if should_purge_partition:
        run_command("drop-partition", "day1", config=deployment.config_path, site="c", replica_of="a", purge=True)
    client.confirm_restore()
    assert sum(version["row_count"] for version in client.list_versions()) == 207
    deployment.run_site_command("site-collect", "c")
    assert deployment.count_row_files("c") == 0


@with_sqlite
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the new leader may follow another restore")
def test_repeated_retirement_outlives_a_change_of_leader_before_the_confirmation(deployment):
    client = retire_after_backup(deployment)
    deployment.restore_job_store()
    client.retire_site("a")
    deployment.restart_nodes("main")
    client.confirm_restore()
    assert count_rows_unless_blocked(client) == 200
