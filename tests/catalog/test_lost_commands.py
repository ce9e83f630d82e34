"""Commands whose commits every replica of the log has lost, while the site's disk has their rows."""

import pytest
from blocked_jobs import wait_for_end_or_blocking_reason
from fleet import make_rows
from restorable_deployment import with_sqlite

pytestmark = with_sqlite


def count_catalog_rows(deployment, site):
    return next(entry["row_count"] for entry in deployment.create_client().list_versions() if entry["site"] == site)


def test_adoption_keeps_two_keyed_appends_of_equal_rows(deployment):
    deployment.back_up_disks("relay", "main")
    for key in ("monday", "tuesday"):
        deployment.ingest_rows("a", make_rows(30), key=key)
    deployment.restore_disks("relay", "main")
    deployment.run_site_command("site-accept", "a", adopt="all")
    assert count_catalog_rows(deployment, "a") == 160


def test_lost_replacement_of_an_unnamed_partition_is_adopted(deployment):
    deployment.ingest_rows("a", make_rows(20), replace=True)
    deployment.back_up_disks("relay", "main")
    deployment.ingest_rows("a", make_rows(30), replace=True)
    deployment.restore_disks("relay", "main")
    deployment.run_site_command("site-accept", "a", adopt="all")
    assert count_catalog_rows(deployment, "a") == 30


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a job does not ask the holders of a retired site")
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
