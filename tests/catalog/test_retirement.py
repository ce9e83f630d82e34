"""A retired site is left out of jobs, stays retired after a restore, and returns without rows."""

import pytest
from fleet import make_rows
from replicated_site import A, B, C, each_holder, each_kill, each_removal, has_stored_bytes, make_table

import coreset
from polling import wait_until


def return_site(site):
    site.fleet.run_command("site-retire", site=A, undo=True)


def test_recorded_site_must_be_configured_excluded_or_retired(fleet):
    fleet.ingest_everywhere(100)
    with fleet.stop_nodes(next_sites=(A, C)):
        pass
    fleet.expect_refusal(f"site={B} has row_count=100 .* not in the coordinator's configuration")
    assert "(not in the configuration)" in fleet.run_command("partitions")
    assert fleet.run_job(excluded_sites=[B])["point_count"] == 200
    fleet.run_command("site-retire", site=B)
    assert fleet.run_job()["point_count"] == 200
    assert [version["site"] for version in fleet.client.list_versions()] == [A, C]


@pytest.mark.parametrize("has_empty_partition", [False, True])
@pytest.mark.parametrize("removal", ["configuration", "retirement", "purge"])
def test_rerun_lists_an_empty_site_that_has_left(fleet, removal, has_empty_partition):
    for site in (A, C):
        fleet.ingest_rows(site, make_rows(100), partition="day")
    if has_empty_partition:
        fleet.ingest_rows(B, make_rows(0), partition="day")
    original = report = fleet.run_job(allow_empty_sites=True)
    assert [version["site"] for version in original["versions"]] == [A, B, C]
    if removal == "configuration":
        with fleet.stop_nodes(next_sites=(A, C)):
            pass
    else:
        fleet.client.retire_site(B, purge=removal == "purge")
    for _ in range(2):
        report = fleet.finish_job(fleet.client.rerun_job(report["job_id"]))
        assert (report["versions"], report["digest"]) == (original["versions"], original["digest"])
    assert fleet.finish_job(fleet.client.assign_labels(report["job_id"]))["versions"] == original["versions"]


def test_retired_site_is_left_out_and_its_purge_erases_rows_and_labels(fleet):
    fleet.ingest_everywhere(100)
    job_id = fleet.run_job()["job_id"]
    assign_id = fleet.finish_job(fleet.client.assign_labels(job_id))["job_id"]
    assert set(fleet.client.retire_site(A, purge=True)) == {job_id, assign_id}
    fleet.run_command("site-collect", site=A)
    assert not any(fleet.get_disk(A).rglob("*.labels"))
    assert not has_stored_bytes(fleet.get_disk(A), make_rows(100)[0].tobytes())
    with pytest.raises(coreset.ConflictError, match="retired"):
        fleet.ingest_rows(A, make_rows(5))
    assert fleet.run_job()["point_count"] == 200


def test_purging_retirement_refuses_a_waiting_job(fleet):
    fleet.ingest_everywhere(100)
    fleet.set_node_state(B, "cut")
    job = fleet.client.submit_job(2)
    wait_until(lambda: fleet.client.get_job(job["job_id"])["blocking_nodes"])
    fleet.client.retire_site(A, purge=True)
    assert fleet.client.get_job(job["job_id"])["state"] == "refused"


@each_removal
def test_retirement_that_reached_no_holder_outlives_a_restore_and_a_change_of_leader(deployment, purge):
    client = deployment.create_client()
    deployment.stop_node("a")
    deployment.back_up_job_store()
    client.retire_site("a", purge=purge)
    deployment.restore_job_store()
    assert deployment.count_clustered_rows() == 200
    client.retire_site("a", purge=purge)
    deployment.restart_nodes("main")
    assert deployment.count_clustered_rows() == 200
    assert deployment.count_row_files("a") == 1
    deployment.restart_nodes("a")
    wait_until(lambda: deployment.count_row_files("a") == 0)
    assert deployment.count_clustered_rows() == 200
    with pytest.raises(coreset.ConflictError, match="retired"):
        deployment.ingest_rows("a", make_rows(5))


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_purge_of_a_retirement_outlives_a_restore_of_the_job_store_and_the_disks(site, is_in_backup):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    site.ingest_rows([B], 20, partition="2")
    if is_in_backup:
        site.back_up_job_store()
    stale_disks = {holder: site.copy_disk(holder) for holder in (A, B)}
    for holder in (A, B):
        site.fleet.set_node_state(holder, "cut")
    site.fleet.client.retire_site(A, purge=True)
    site.restore_job_store()
    for holder, disk in stale_disks.items():
        site.fleet.replace_disk(holder, disk)
        site.accept_disk(holder)
    assert site.list_row_counts() == {}
    for row_count in (100, 20):
        site.wait_for_erasure(row_count)


@each_removal
@pytest.mark.parametrize("is_retirement_in_backup", [False, True])
def test_returned_site_starts_empty_and_keeps_its_later_rows_after_a_restore(site, is_retirement_in_backup, purge):
    site.ingest_rows([A, B], {"1": 100, "2": 20})
    site.back_up_job_store()
    site.fleet.set_node_state(B, "cut")
    site.fleet.client.retire_site(A, purge=purge)
    if is_retirement_in_backup:
        site.back_up_job_store()
    return_site(site)
    assert site.list_row_counts() == {}
    with site.expect_conflict("new --key"):
        site.ingest_rows([B], {"1": 100, "2": 20})
    site.ingest_rows([A], 100, partition="1", key="again", if_version=site.get_version() if purge else None)
    site.restore_job_store()
    site.wait_for_erasure(20)
    assert site.list_partitions() == {"1": (100, [A])}
    site.assert_contents({"1": 100})


@each_holder
@each_kill
def test_purge_covers_a_killed_ingest_after_the_site_returns(site, holder, is_committed):
    site.ingest_rows([A, B], 100, partition="1")
    for node in (A, B):
        site.fleet.set_node_state(node, "cut")
    site.kill_ingest(holder, 20, is_committed, partition="2")
    site.fleet.client.retire_site(A, purge=True)
    return_site(site)
    site.ingest_rows([A, B], 30, partition="3")
    assert site.list_partitions() == {"3": (30, [A, B])}
    assert not site.has_stored_rows(holder, 20)


def test_return_duplicates_no_rows_that_have_moved_to_another_site(site):
    options = {"source": make_table(100, "xyz", 0), "partition": "1", "id_column": "id"}
    site.ingest_rows([A, B], **options)
    site.fleet.set_node_state(B, "cut")
    site.fleet.client.retire_site(A)
    site.fleet.ingest_rows(C, **options)
    return_site(site)
    site.accept_disk(B)
    with site.expect_conflict("count twice"):
        site.ingest_rows([B], key="again", **options)
    assert site.count_job_rows() == 100
