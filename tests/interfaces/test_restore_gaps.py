"""The evidence of a rollback survives unfinished pin steps, and reaches jobs from holders that the backup lacks."""

import time

import pytest
from fleet import Fleet, make_rows
from test_restore import RESTORE_MESSAGE, RestorableDeployment, expect_blocked_job

import coreset
from harness.product import CommandError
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


@pytest.mark.parametrize("is_ninth_job_lost", [True, False])
def test_job_checks_more_epochs_than_one_reply_holds(deployment, is_ninth_job_lost):
    deployment.stop_node("a")
    for _ in range(9):
        deployment.back_up_job_store()
        deployment.create_client().cancel_job(start_blocked_pin_step(deployment))
        deployment.restart_nodes("main")
    if is_ninth_job_lost:
        deployment.restore_job_store()
    # The store has the node's last job, so only the second reply can reveal the restore.
    deployment.create_client().cancel_job(start_blocked_pin_step(deployment))
    deployment.restart_nodes("main", "a")
    assert len(list((deployment.directory / "data/b").glob("job1-*"))) >= 10
    if is_ninth_job_lost:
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
        job_id = client.submit_job(2)["job_id"]
        wait_until(lambda: [node["node"] for node in client.get_job(job_id)["blocking_nodes"]] == ["b"])
        client.cancel_job(job_id)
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


def test_silent_excluded_node_is_asked_again_in_a_region_without_selected_rows(fleet, tmp_path):
    fleet.ingest_rows(Fleet.C, make_rows(100))
    fleet.back_up_job_store(tmp_path / "backup.sqlite")
    fleet.ingest_rows(Fleet.A, make_rows(30), replica_of=Fleet.B)
    fleet.restore_job_store(tmp_path / "backup.sqlite")
    fleet.client.confirm_restore()
    options = {"excluded_sites": [Fleet.A], "allow_empty_sites": True}
    fleet.set_node_state(Fleet.A, "stalled")
    assert fleet.run_job(**options)["point_count"] == 100
    fleet.set_node_state(Fleet.A, "up")
    expect_blocked_job(fleet.client, f"{Fleet.A} has version=1 of site={Fleet.B}", **options)


def test_optional_listing_does_not_require_the_relay_of_a_region_without_selected_rows(fleet, tmp_path):
    fleet.ingest_rows(Fleet.C, make_rows(100))
    fleet.back_up_job_store(tmp_path / "backup.sqlite")
    fleet.restore_job_store(tmp_path / "backup.sqlite")
    fleet.client.confirm_restore()
    for node in (Fleet.A, "east-relay-0"):
        fleet.set_node_state(node, "cut")
        assert fleet.run_job(excluded_sites=[Fleet.A], allow_empty_sites=True)["point_count"] == 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an optional listing has the full progress timeout")
def test_job_does_not_wait_for_the_progress_timeout_of_an_excluded_node(fleet, tmp_path):
    progress_timeout_seconds = 10
    fleet.ingest_everywhere(100)
    fleet.back_up_job_store(tmp_path / "backup.sqlite")
    fleet.restore_job_store(tmp_path / "backup.sqlite")
    fleet.client.confirm_restore()
    fleet.set_node_state(Fleet.A, "stalled")
    start_time = time.monotonic()
    fleet.run_job(excluded_sites=[Fleet.A])
    # The timeout is a lower bound of the duration, so this fails under any load.
    assert time.monotonic() - start_time < progress_timeout_seconds / 2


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


def configure_sites(deployment, sites):
    deployment.write_config(sites)
    deployment.restart_nodes(*sites, "relay", "main")


def ingest_at_node(deployment, node, row_count, **options):
    coreset.ingest_rows(make_rows(row_count), site=node, config_path=deployment.config_path, **options)


def count_rows_unless_blocked(client, **options):
    """Returns the point_count of a new job, or None as soon as a node blocks it."""
    job_id = client.submit_job(2, **options)["job_id"]
    wait_until(lambda: (job := client.get_job(job_id))["state"] == "done" or job["blocking_nodes"])
    job = client.get_job(job_id)
    return job["result"]["point_count"] if job["state"] == "done" else None


@pytest.fixture
def three_site_deployment(tmp_path):
    with RestorableDeployment(tmp_path) as deployment:
        configure_sites(deployment, "abc")
        ingest_at_node(deployment, "a", 100, partition="day1")
        ingest_at_node(deployment, "b", 200, partition="day1")
        yield deployment


def test_replica_of_a_site_that_the_backup_and_the_configuration_lack_blocks_jobs(three_site_deployment):
    deployment = three_site_deployment
    deployment.back_up_job_store()
    ingest_at_node(deployment, "b", 500, replica_of="c")
    deployment.stop_node("c")
    configure_sites(deployment, "ab")
    deployment.restore_job_store()
    deployment.create_client().confirm_restore()
    deployment.expect_refusal("b has version=1 of site=c")
    deployment.write_config("abc")
    deployment.restart_nodes("main")
    deployment.run_site_command("site-accept", "b", replica_of="c")
    configure_sites(deployment, "ab")
    assert deployment.count_clustered_rows() == 800


def test_replica_of_a_site_that_is_retired_again_does_not_keep_its_node_required(three_site_deployment):
    deployment = three_site_deployment
    ingest_at_node(deployment, "a", 200, partition="day1", replica_of="b")
    ingest_at_node(deployment, "c", 50, partition="day1")
    ingest_at_node(deployment, "b", 50, partition="day1", replica_of="c")
    deployment.back_up_job_store()
    ingest_at_node(deployment, "b", 60, partition="day2", replica_of="c")
    deployment.restore_job_store()
    client = deployment.create_client()
    client.retire_site("c")
    client.confirm_restore()
    assert deployment.count_clustered_rows() == 300
    deployment.stop_node("b")
    assert client.wait_for_job(client.submit_job(2, site_timeout_seconds=60)["job_id"])["result"]["point_count"] == 300


def restore_without_replica(deployment):
    """Leaves node c with a replica of site a that has 30 more rows, and that the job store lacks."""
    ingest_at_node(deployment, "c", 7, partition="day1")
    deployment.back_up_job_store()
    ingest_at_node(deployment, "c", 100, partition="day1", replica_of="a")
    ingest_at_node(deployment, "c", 30, partition="day2", replica_of="a")
    deployment.restore_job_store()
    return deployment.create_client()


@pytest.mark.parametrize("is_retired", [True, False])
def test_replica_at_the_node_of_an_excluded_or_retired_site_is_not_omitted(three_site_deployment, is_retired):
    client = restore_without_replica(three_site_deployment)
    if is_retired:
        client.retire_site("c")
    client.confirm_restore()
    assert count_rows_unless_blocked(client, excluded_sites=[] if is_retired else ["c"]) in {None, 330}


@pytest.mark.parametrize(
    "has_returned",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the dead node knows its replica"),
        ),
    ],
)
def test_excluded_node_that_fails_its_listing_is_asked_again(three_site_deployment, has_returned):
    deployment = three_site_deployment
    client = restore_without_replica(deployment)
    deployment.stop_node("c")
    client.confirm_restore()
    client.wait_for_job(client.submit_job(2, excluded_sites=["c"])["job_id"])
    if has_returned:
        deployment.restart_nodes("c")
    deployment.expect_refusal("c has version=2 of site=a", excluded_sites=["c"])
    deployment.run_site_command("site-accept", "c", replica_of="a")
    assert client.wait_for_job(client.submit_job(2, excluded_sites=["c"])["job_id"])["result"]["point_count"] == 330


def test_listed_replica_blocks_only_jobs_of_its_site_once_its_node_is_dead(three_site_deployment):
    deployment = three_site_deployment
    client = restore_without_replica(deployment)
    client.confirm_restore()
    ingest_at_node(deployment, "b", 7, partition="day1", replica_of="c")
    client.wait_for_job(client.submit_job(2, excluded_sites=["a"])["job_id"])
    deployment.stop_node("c")
    deployment.restart_nodes("main")
    assert client.wait_for_job(client.submit_job(2, excluded_sites=["a"])["job_id"])["result"]["point_count"] == 207
    assert count_rows_unless_blocked(client, excluded_sites=["c"]) is None


def test_ingest_does_not_verify_an_unrecorded_replica_at_its_node(three_site_deployment):
    restore_without_replica(three_site_deployment).confirm_restore()
    ingest_at_node(three_site_deployment, "c", 8, partition="day1")
    three_site_deployment.expect_refusal("c has version=2 of site=a")


def test_replica_serves_the_first_job_of_a_dataset_that_is_newer_than_the_restore(deployment):
    deployment.back_up_job_store()
    deployment.restore_job_store()
    client = deployment.create_client()
    client.confirm_restore()
    ingest_at_node(deployment, "a", 100, dataset="new")
    ingest_at_node(deployment, "b", 200, dataset="new")
    ingest_at_node(deployment, "a", 200, dataset="new", replica_of="b")
    deployment.stop_node("b")
    job_id = client.submit_job(2, dataset="new", site_timeout_seconds=6)["job_id"]
    assert client.wait_for_job(job_id)["result"]["point_count"] == 300


def test_read_error_on_the_commit_file_is_no_evidence_of_a_restore(deployment):
    commits_path = deployment.sqlite_path.with_name("jobs.sqlite.commits")

    def replace_symlink(target_path):
        link_path = commits_path.with_name("link")
        link_path.symlink_to(target_path)
        link_path.replace(commits_path)

    deployment.stop_node("main")
    file_path = commits_path.rename(commits_path.with_name("commits"))
    replace_symlink(file_path)
    deployment.restart_nodes("main")
    deployment.run_site_command("site-collect", "a")
    # A directory can be opened, but not read.
    replace_symlink(deployment.directory)
    with pytest.raises(CommandError, match="cannot read"):
        deployment.run_site_command("site-collect", "a", retry_seconds=0)
    replace_symlink(file_path)
    assert deployment.count_clustered_rows() == 300


@pytest.mark.parametrize("should_run_job", [False, True])
def test_returned_site_does_not_omit_a_replica_that_the_backup_lacks(three_site_deployment, should_run_job):
    deployment = three_site_deployment
    ingest_at_node(deployment, "c", 50, partition="day1")
    deployment.back_up_job_store()
    ingest_at_node(deployment, "b", 50, partition="day1", replica_of="c")
    ingest_at_node(deployment, "b", 60, partition="day2", replica_of="c")
    deployment.stop_node("c")
    deployment.restore_job_store()
    client = deployment.create_client()
    client.retire_site("c")
    client.confirm_restore()
    if should_run_job:
        assert deployment.count_clustered_rows() == 300
    deployment.run_site_command("site-accept", "c")
    deployment.restart_nodes("c")
    assert count_rows_unless_blocked(client) in {None, 410}


@pytest.mark.parametrize("has_replica", [False, True])
def test_site_that_was_added_and_removed_after_the_backup_blocks_no_job(three_site_deployment, has_replica):
    deployment = three_site_deployment
    deployment.back_up_job_store()
    ingest_at_node(deployment, "c", 50)
    if has_replica:
        ingest_at_node(deployment, "b", 50, replica_of="c")
    client = deployment.create_client()
    client.retire_site("c")
    for node in "bc":
        deployment.run_site_command("site-collect", node)
    deployment.stop_node("c")
    configure_sites(deployment, "ab")
    deployment.restore_job_store()
    client.confirm_restore()
    assert count_rows_unless_blocked(client) == 300
