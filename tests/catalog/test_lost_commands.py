"""Commands whose commits every replica of the log has lost, while the site's disk has their rows."""

import shutil

import pytest
from blocked_jobs import wait_for_end_or_blocking_reason
from fleet import make_rows
from restorable_deployment import with_sqlite


def count_catalog_rows(deployment, site):
    return next(entry["row_count"] for entry in deployment.create_client().list_versions() if entry["site"] == site)


@with_sqlite
def test_adoption_keeps_two_keyed_appends_of_equal_rows(deployment):
    deployment.back_up_disks("relay", "main")
    for key in ("monday", "tuesday"):
        deployment.ingest_rows("a", make_rows(30), key=key)
    deployment.restore_disks("relay", "main")
    deployment.run_site_command("site-accept", "a", adopt="all")
    assert count_catalog_rows(deployment, "a") == 160


@with_sqlite
def test_lost_replacement_of_an_unnamed_partition_is_adopted(deployment):
    deployment.ingest_rows("a", make_rows(20), replace=True)
    deployment.back_up_disks("relay", "main")
    deployment.ingest_rows("a", make_rows(30), replace=True)
    deployment.restore_disks("relay", "main")
    deployment.run_site_command("site-accept", "a", adopt="all")
    assert count_catalog_rows(deployment, "a") == 30


@with_sqlite
def test_job_waits_for_a_site_whose_return_from_retirement_was_lost(deployment):
    deployment.run_site_command("site-retire", "b")
    deployment.stop_node("a")
    deployment.back_up_disks("relay", "main")
    deployment.run_site_command("site-retire", "b", undo=True)
    deployment.ingest_rows("b", make_rows(30))
    deployment.restore_disks("relay", "main")
    deployment.restart_nodes("a")
    client = deployment.create_client()
    assert wait_for_end_or_blocking_reason(client, client.submit_job(2), "holder=b has diverged") == "pinning"


@pytest.mark.parametrize("was_retired", [False, True])
def test_job_waits_for_a_diverged_site_in_a_region_that_it_does_not_read(fleet, tmp_path, was_retired):
    for site in (fleet.A, fleet.B):
        fleet.ingest_rows(site, make_rows(100))
    if was_retired:
        fleet.client.retire_site(fleet.C)
    disk = fleet.get_disk(fleet.C)
    with fleet.stop_nodes():
        shutil.copytree(fleet.directory, tmp_path / "backup", ignore=shutil.ignore_patterns("*.sock"))
    if was_retired:
        fleet.run_command("site-retire", site=fleet.C, undo=True)
    fleet.ingest_rows(fleet.C, make_rows(30))
    with fleet.stop_nodes():
        disk.rename(tmp_path / "disk")
        shutil.rmtree(fleet.directory)
        (tmp_path / "backup").rename(fleet.directory)
        shutil.rmtree(disk)
        (tmp_path / "disk").rename(disk)
    job = fleet.client.submit_job(2, allow_empty_sites=True)
    assert wait_for_end_or_blocking_reason(fleet.client, job, f"holder={fleet.C} has diverged") == "pinning"
    fleet.run_command("site-accept", site=fleet.C, discard="all")
    assert fleet.finish_job(job)["point_count"] == 200
