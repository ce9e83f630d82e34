"""The evidence of a rollback survives unfinished pin steps, and reaches jobs from holders that the backup lacks."""

import pytest
from fleet import Fleet, make_rows
from test_restore import RESTORE_MESSAGE, RestorableDeployment, expect_blocked_job

from polling import wait_until


@pytest.fixture
def deployment(tmp_path):
    with RestorableDeployment(tmp_path) as deployment:
        deployment.start_nodes(make_rows(300))
        yield deployment


def start_blocked_pin_step(deployment):
    """Returns the ID of a job that has reached site b, and waits for the stopped site a."""
    job_id = deployment.create_client().submit_job(2)["job_id"]
    wait_until(lambda: list((deployment.directory / "data/b").glob(f"*{job_id}")))
    return job_id


@pytest.mark.parametrize("unchecked_epoch_count", [0, 8])
def test_lost_job_is_reported_after_an_unfinished_pin_step_and_a_restart(deployment, unchecked_epoch_count):
    deployment.create_volume_snapshot("a")
    deployment.ingest_rows("a", make_rows(30))
    deployment.count_clustered_rows()
    deployment.restore_volume_snapshot("a")
    deployment.stop_node("a")
    deployment.restore_job_store()
    for _ in range(unchecked_epoch_count):
        deployment.create_client().cancel_job(start_blocked_pin_step(deployment))
        deployment.restart_nodes("main")
    deployment.create_client().cancel_job(start_blocked_pin_step(deployment))
    deployment.restart_nodes("main", "a")
    deployment.expect_refusal(RESTORE_MESSAGE)


@pytest.mark.parametrize("is_last_job_lost", [True, False])
def test_job_checks_more_epochs_than_one_reply_holds(deployment, is_last_job_lost):
    deployment.stop_node("a")
    for _ in range(9):
        deployment.back_up_job_store()
        deployment.create_client().cancel_job(start_blocked_pin_step(deployment))
        deployment.restart_nodes("main")
    deployment.restart_nodes("a")
    if is_last_job_lost:
        deployment.restore_job_store()
        deployment.expect_refusal(RESTORE_MESSAGE)
        deployment.create_client().confirm_restore()
    assert deployment.count_clustered_rows() == 300
    assert len(list((deployment.directory / "data/b").glob("job1-*"))) <= 4


def test_site_that_returned_after_its_retirement_in_the_backup_blocks_jobs(deployment):
    deployment.create_client().retire_site("b")
    deployment.back_up_job_store()
    deployment.run_site_command("site-accept", "b")
    deployment.ingest_rows("b", make_rows(30))
    expected_row_count = sum(version["row_count"] for version in deployment.create_client().list_versions())
    deployment.restore_job_store()
    deployment.create_client().confirm_restore()
    deployment.expect_refusal("site-accept")
    deployment.run_site_command("site-accept", "b")
    assert deployment.count_clustered_rows() == expected_row_count


@pytest.mark.parametrize("is_retirement_first", [True, False])
def test_lost_site_that_is_retired_after_the_restore_blocks_no_job(deployment, is_retirement_first):
    deployment.stop_node("b")
    client = deployment.create_client()
    client.retire_site("b")
    deployment.back_up_job_store()
    deployment.restore_job_store()
    if is_retirement_first:
        client.retire_site("b")
    client.confirm_restore()
    if not is_retirement_first:
        deployment.expect_refusal("b ")
        assert client.wait_for_job(client.submit_job(2, excluded_sites=["b"])["job_id"])["state"] == "done"
        client.retire_site("b")
    deployment.restart_nodes("main")
    assert deployment.count_clustered_rows() == 100


def test_retired_site_in_a_region_without_other_sites_is_asked_once_and_its_bytes_are_reported(fleet, tmp_path):
    fleet.ingest_everywhere(100)
    fleet.client.retire_site(Fleet.C)
    fleet.back_up_job_store(tmp_path / "backup.sqlite")
    fleet.restore_job_store(tmp_path / "backup.sqlite")
    fleet.client.confirm_restore()
    for expected_regions in ({"east", "west"}, {"east"}):
        report = fleet.run_job()
        assert report["point_count"] == 200
        assert {link["region"] for link in report["links"]} == expected_regions


class SingleRegionFleet(Fleet):
    A, B, C = SITES = ("east/a", "east/b", "east/c")

    def stop_nodes(self, next_sites=SITES):
        return super().stop_nodes(next_sites)


def test_replicas_that_neither_the_backup_nor_the_configuration_lists_block_jobs(tmp_path):
    with SingleRegionFleet(tmp_path) as fleet:
        fleet.ingest_rows(fleet.B, make_rows(100))
        fleet.back_up_job_store(tmp_path / "backup.sqlite")
        for site in (fleet.A, fleet.C):
            fleet.ingest_rows(fleet.B, make_rows(30), replica_of=site)
        fleet.restore_job_store(tmp_path / "backup.sqlite")
        fleet.client.confirm_restore()
        assert fleet.run_job(excluded_sites=[fleet.A, fleet.C])["point_count"] == 100
        for site in (fleet.C, fleet.A):
            expect_blocked_job(fleet.client, f"{fleet.B} has version=1 of site={site}", allow_empty_sites=True)
            fleet.run_command("site-accept", site=fleet.B, replica_of=site)
        assert fleet.run_job()["point_count"] == 160


@pytest.mark.parametrize("is_restore_detected", [True, False])
def test_job_includes_rows_that_are_accepted_during_its_pin_step(deployment, is_restore_detected):
    deployment.back_up_job_store()
    commits_path = deployment.sqlite_path.with_name("jobs.sqlite.commits")
    commits = commits_path.read_bytes()
    deployment.ingest_rows("a", make_rows(30))
    deployment.stop_node("a")
    deployment.stop_node("main")
    if not is_restore_detected:
        commits_path.write_bytes(commits)
    deployment.restore_job_store()
    client = deployment.create_client()
    if is_restore_detected:
        client.confirm_restore()
    job_id = start_blocked_pin_step(deployment)
    deployment.run_site_command("site-accept", "a")
    if not is_restore_detected:
        client.confirm_restore()
    deployment.restart_nodes("a")
    assert client.wait_for_job(job_id)["result"]["point_count"] == 330
