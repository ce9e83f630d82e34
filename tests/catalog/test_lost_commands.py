"""Commands whose commits every replica of the log has lost, while the site's disk has their rows."""

import re
import shutil

import pytest
from blocked_jobs import wait_for_end_or_blocking_reason
from fleet import make_rows
from restorable_deployment import with_sqlite

from harness.product import CommandError


def count_catalog_rows(deployment, site):
    return next(entry["row_count"] for entry in deployment.create_client().list_versions() if entry["site"] == site)


def lose_ingest(fleet, site, was_retired, scratch_directory):
    """Rolls back all but the disk of `site` to before an ingest there, and before its return from retirement."""
    if was_retired:
        fleet.client.retire_site(site)
    disk = fleet.get_disk(site)
    with fleet.stop_nodes():
        shutil.copytree(fleet.directory, scratch_directory / "backup", ignore=shutil.ignore_patterns("*.sock"))
    if was_retired:
        fleet.run_command("site-retire", site=site, undo=True)
    fleet.ingest_rows(site, make_rows(30))
    with fleet.stop_nodes():
        disk.rename(scratch_directory / "disk")
        shutil.rmtree(fleet.directory)
        (scratch_directory / "backup").rename(fleet.directory)
        shutil.rmtree(disk)
        (scratch_directory / "disk").rename(disk)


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
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an object of the replacement repeats its removals")
def test_adoption_repeats_a_replacement_whose_partition_was_corrected(deployment):
    deployment.back_up_disks("relay", "main")
    deployment.ingest_rows("a", make_rows(20), partition="day", replace=True)
    deployment.ingest_rows("a", make_rows(30), partition="day")
    deployment.restore_disks("relay", "main")
    deployment.run_site_command("site-accept", "a", adopt="all")
    assert count_catalog_rows(deployment, "a") == 30


@with_sqlite
@pytest.mark.parametrize("is_site_accepted_first", [True, False])
def test_adopted_replacement_of_a_replica_keeps_a_partition_that_the_site_ingested_again(
    deployment, is_site_accepted_first
):
    for node in ("a", "b"):
        deployment.ingest_with_token(node, 10, partition="day1", replica_of="a", replace=True)
    deployment.back_up_disks("relay", "main")
    for node in ("b", "a"):
        deployment.ingest_with_token(node, 30, partition="day2", replica_of="a", replace=True, key="replacement")
    deployment.ingest_with_token("a", 10, partition="day1", key="return")
    deployment.restore_disks("relay", "main")
    if is_site_accepted_first:
        deployment.run_site_command("site-accept", "a", adopt="all")
        with pytest.raises(CommandError, match=re.escape('partitions=["day1"]') + ".*--if-version"):
            deployment.run_site_command("site-accept", "b", replica_of="a", adopt="all")
        deployment.run_site_command("site-accept", "b", replica_of="a", discard="all")
    else:
        deployment.run_site_command("site-accept", "b", replica_of="a", adopt="all")
        deployment.run_site_command("site-accept", "a", adopt="all")
    partitions = deployment.create_client().list_partitions()[0]["partitions"]
    assert {entry["name"] for entry in partitions} == {"day1", "day2"}
    assert deployment.run_job(excluded_sites=["b"])["result"]["point_count"] == 40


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
    lose_ingest(fleet, fleet.C, was_retired, tmp_path)
    job = fleet.client.submit_job(2, allow_empty_sites=True)
    assert wait_for_end_or_blocking_reason(fleet.client, job, f"holder={fleet.C} has diverged") == "pinning"
    fleet.run_command("site-accept", site=fleet.C, discard="all")
    assert fleet.finish_job(job)["point_count"] == 200


def test_job_waits_for_a_returned_site_whose_only_neighbor_is_excluded(fleet, tmp_path):
    for site in (fleet.A, fleet.C):
        fleet.ingest_rows(site, make_rows(100))
    lose_ingest(fleet, fleet.B, True, tmp_path)
    job = fleet.client.submit_job(2, excluded_sites=[fleet.A])
    assert wait_for_end_or_blocking_reason(fleet.client, job, f"holder={fleet.B} has diverged") == "pinning"


def test_job_that_excludes_a_region_does_not_wait_for_its_returned_site(fleet, tmp_path):
    for site in (fleet.A, fleet.C):
        fleet.ingest_rows(site, make_rows(100))
    lose_ingest(fleet, fleet.B, True, tmp_path)
    assert fleet.run_job(excluded_regions=["east"])["point_count"] == 100
