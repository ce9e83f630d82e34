"""A job store that is rolled back deletes no rows, and no job is done without acknowledged rows."""

import shutil
import sqlite3
import subprocess
from contextlib import ExitStack, closing

import pytest
from deployment import Deployment
from fleet import Fleet, make_rows

import coreset
from harness.product import run_command
from history.postgresql import PostgresqlServer
from polling import wait_until

RESTORE_MESSAGE = "job store was restored from a backup"


class RestorableDeployment(Deployment):
    """Uses SQLite in a directory of its own, unless `server` is given."""

    def __init__(self, directory, server=None):
        self.server = server
        self.backup_path = directory / "backup"
        self.sqlite_path = directory / "store/jobs.sqlite"
        self.sqlite_path.parent.mkdir()
        super().__init__(
            directory, f'postgresql_url = "{server.url}"' if server else f'sqlite_path = "{self.sqlite_path}"'
        )

    def back_up_job_store(self):
        if self.server:
            subprocess.run(["pg_dump", "--format=custom", "--file", self.backup_path, self.server.url], check=True)
            return
        with closing(sqlite3.connect(self.sqlite_path)) as source, closing(sqlite3.connect(self.backup_path)) as copy:
            source.backup(copy)

    def restore_job_store(self):
        self.stop_node("main")
        if self.server:
            command = ["pg_restore", "--clean", "--if-exists", "--dbname", self.server.url, self.backup_path]
            subprocess.run(command, check=True)
        else:
            for suffix in ("-wal", "-shm"):
                self.sqlite_path.with_name(f"jobs.sqlite{suffix}").unlink(missing_ok=True)
            shutil.copy(self.backup_path, self.sqlite_path)
        self.restart_nodes("main")

    def back_up_directory(self, node, directory):
        self.stop_node(node)
        shutil.copytree(directory, directory.with_suffix(".backup"))
        self.restart_nodes(node)

    def restore_directory(self, node, directory):
        self.stop_node(node)
        shutil.rmtree(directory)
        directory.with_suffix(".backup").rename(directory)
        self.restart_nodes(node)

    def create_volume_snapshot(self, site):
        self.back_up_job_store()
        self.commits = self.sqlite_path.with_name("jobs.sqlite.commits").read_bytes()
        self.back_up_directory(site, self.directory / "data" / site)

    def restore_volume_snapshot(self, site):
        """Leaves the coordinator stopped. Call restore_job_store next."""
        self.stop_node("main")
        # Keeps the file's creation time, as a snapshot of the volume does.
        self.sqlite_path.with_name("jobs.sqlite.commits").write_bytes(self.commits)
        self.restore_directory(site, self.directory / "data" / site)

    def run_site_command(self, command, site, **options):
        return run_command(command, config=self.config_path, site=site, **options)

    def count_row_files(self, site):
        return len(list((self.directory / "data" / site).rglob("*.rows")))

    def expect_refusal(self, message, **options):
        expect_blocked_job(self.create_client(), message, **options)


def expect_blocked_job(client, message, **options):
    """Waits until a new job is blocked with `message`, and cancels it."""
    job_id = client.submit_job(2, **options)["job_id"]

    def is_blocked():
        job = client.get_job(job_id)
        assert job["state"] == "pinning", job
        return any(message in f"{node['node']} {node['reason']}" for node in job["blocking_nodes"])

    wait_until(is_blocked)
    client.cancel_job(job_id)


@pytest.fixture(params=["sqlite", "postgresql"])
def deployment(request, tmp_path):
    with ExitStack() as stack:
        server = stack.enter_context(PostgresqlServer()) if request.param == "postgresql" else None
        deployment = stack.enter_context(RestorableDeployment(tmp_path, server))
        deployment.start_nodes(make_rows(300))
        yield deployment


with_sqlite = pytest.mark.parametrize("deployment", ["sqlite"], indirect=True)


def test_restored_retirement_deletes_no_rows_of_a_site_that_has_returned(deployment):
    deployment.stop_node("a")
    deployment.create_client().retire_site("a")
    deployment.back_up_job_store()
    deployment.run_site_command("site-accept", "a")
    deployment.restart_nodes("a")
    deployment.restore_job_store()
    deployment.expect_refusal(RESTORE_MESSAGE)
    deployment.run_site_command("site-collect", "a")
    assert deployment.count_row_files("a") == 1
    deployment.run_site_command("site-accept", "a")
    deployment.create_client().confirm_restore()
    assert deployment.count_clustered_rows() == 300


def test_restored_retirement_applies_once_it_is_confirmed(deployment):
    deployment.stop_node("a")
    deployment.create_client().retire_site("a", purge=True)
    deployment.back_up_job_store()
    deployment.ingest_rows("b", make_rows(5))
    deployment.restore_job_store()
    deployment.restart_nodes("a")
    deployment.expect_refusal(RESTORE_MESSAGE)
    deployment.create_client().confirm_restore()
    wait_until(lambda: deployment.count_row_files("a") == 0)


@with_sqlite
@pytest.mark.parametrize("has_commit_count", [True, False])
def test_restored_directories_of_the_job_store_and_a_site_need_a_confirmation(deployment, has_commit_count):
    directories = {"main": deployment.sqlite_path.parent, "a": deployment.directory / "data/a"}
    for node, directory in directories.items():
        deployment.back_up_directory(node, directory)
    if not has_commit_count:
        (deployment.directory / "store.backup/jobs.sqlite.commits").unlink()
    deployment.ingest_rows("a", make_rows(30))
    for node, directory in directories.items():
        deployment.restore_directory(node, directory)
    deployment.expect_refusal(RESTORE_MESSAGE)
    deployment.ingest_rows("a", make_rows(30))
    deployment.restart_nodes("main")
    deployment.expect_refusal(RESTORE_MESSAGE)
    deployment.create_client().confirm_restore()
    deployment.restart_nodes("main")
    assert deployment.count_clustered_rows() == 330


@pytest.mark.parametrize("deployment", ["postgresql"], indirect=True)
def test_new_timeline_without_synchronous_replicas_needs_a_confirmation(deployment):
    deployment.stop_node("main")
    with PostgresqlServer(deployment.server) as recovered:
        recovered.promote_replica()  # As point-in-time recovery ends.
        deployment.job_store = f'postgresql_url = "{recovered.url}"'
        deployment.write_config("ab")
        deployment.restart_nodes("main")
        deployment.expect_refusal(RESTORE_MESSAGE)
        deployment.create_client().confirm_restore()
        assert deployment.count_clustered_rows() == 300


@pytest.mark.parametrize("site", Fleet.SITES[1:])
@pytest.mark.parametrize("has_version", [True, False])
def test_site_without_rows_in_the_backup_blocks_jobs_until_it_has_answered(fleet, tmp_path, site, has_version):
    fleet.ingest_rows(Fleet.A, make_rows(100))
    if has_version:
        fleet.ingest_rows(site, make_rows(0))
    fleet.back_up_job_store(tmp_path / "backup.sqlite")
    fleet.ingest_rows(site, make_rows(30))
    fleet.restore_job_store(tmp_path / "backup.sqlite")
    fleet.client.confirm_restore()
    fleet.set_node_state(site, "cut")
    expect_blocked_job(fleet.client, site, allow_empty_sites=True)
    fleet.set_node_state(site, "up")
    expect_blocked_job(fleet.client, f"{site} has version={1 + has_version}", allow_empty_sites=True)
    fleet.run_command("site-accept", site=site)
    assert fleet.run_job(allow_empty_sites=True)["point_count"] == 130

    # Every site has now answered, so one without rows delays no further job.
    (empty_site,) = set(Fleet.SITES) - {Fleet.A, site}
    with fleet.stop_nodes():
        pass
    fleet.set_node_state(empty_site, "cut")
    assert fleet.run_job(allow_empty_sites=True)["point_count"] == 130


def test_replica_with_the_only_copy_of_an_ingest_blocks_jobs_after_a_restore(deployment):
    deployment.node_keys["b"] = ', replica_of = ["a"]'
    deployment.write_config("ab")
    deployment.restart_nodes("main")
    deployment.ingest_rows("b", make_rows(300)[:100], replica_of="a")
    deployment.back_up_job_store()
    deployment.ingest_rows("b", make_rows(30), replica_of="a", partition="day")
    deployment.restore_job_store()
    deployment.create_client().confirm_restore()
    deployment.expect_refusal("b has version=2 of site=a")


@with_sqlite
def test_disk_that_was_rolled_back_and_written_again_blocks_jobs_after_a_restore(deployment):
    for site in "ab":
        deployment.ingest_rows(site, make_rows(10, ord(site)), partition="day2")
    deployment.back_up_directory("a", deployment.directory / "data/a")
    deployment.ingest_rows("a", make_rows(20), partition="day1")
    deployment.back_up_job_store()
    deployment.restore_directory("a", deployment.directory / "data/a")
    deployment.run_site_command("site-accept", "a")
    deployment.ingest_rows("a", make_rows(30), partition="day3")
    deployment.restore_job_store()
    deployment.create_client().confirm_restore()
    deployment.expect_refusal("a has version=3 of site=a", first_partition="day2")


@with_sqlite
@pytest.mark.parametrize(("later_write", "expected_row_count"), [("job", 330), ("ingest", 334)])
def test_another_site_reveals_a_volume_snapshot_of_the_job_store_and_a_site(
    deployment, later_write, expected_row_count
):
    deployment.create_volume_snapshot("a")
    deployment.ingest_rows("a", make_rows(30))
    if later_write == "job":
        assert deployment.count_clustered_rows() == 330
    else:
        deployment.ingest_rows("b", make_rows(4))
    deployment.restore_volume_snapshot("a")
    deployment.restore_job_store()
    deployment.expect_refusal(RESTORE_MESSAGE)
    deployment.run_site_command("site-accept", "b")
    deployment.restart_nodes("main")
    deployment.expect_refusal(RESTORE_MESSAGE)
    deployment.ingest_rows("a", make_rows(30))
    deployment.create_client().confirm_restore()
    assert deployment.count_clustered_rows() == expected_row_count


@pytest.mark.parametrize("deployment", ["postgresql"], indirect=True)
def test_sites_reveal_a_done_job_that_a_promoted_replica_lacks(deployment):
    primary = deployment.server
    with PostgresqlServer(primary), PostgresqlServer(primary) as lagging:
        primary.set_parameter("synchronous_standby_names", "*")
        deployment.job_store = (
            f'postgresql_url = "host={primary.directory},{lagging.directory} user=coreset dbname=postgres"'
        )
        deployment.write_config("ab")
        deployment.restart_nodes("main")
        assert deployment.count_clustered_rows() == 300
        position = primary.run_statement("SELECT pg_current_wal_lsn()")
        wait_until(lambda: lagging.run_statement(f"SELECT pg_last_wal_replay_lsn() >= '{position}'") == "t")
        lagging.set_parameter("primary_conninfo", "")
        wait_until(lambda: not lagging.run_statement("SELECT pid FROM pg_stat_wal_receiver"))
        assert deployment.count_clustered_rows() == 300

        primary.crash()
        lagging.promote_replica()
        deployment.expect_refusal(RESTORE_MESSAGE)
        primary.start()


@pytest.mark.parametrize("deployment", ["postgresql"], indirect=True)
def test_every_restore_to_a_new_server_needs_a_confirmation(deployment):
    with ExitStack() as stack:
        for _ in range(2):  # Both servers assign the same object IDs.
            deployment.back_up_job_store()
            deployment.server = stack.enter_context(PostgresqlServer())
            deployment.job_store = f'postgresql_url = "{deployment.server.url}"'
            deployment.write_config("ab")
            deployment.restore_job_store()
            deployment.expect_refusal(RESTORE_MESSAGE)
            deployment.create_client().confirm_restore()


@with_sqlite
def test_newer_backup_needs_a_confirmation_after_an_older_one_had_its_own(deployment):
    deployment.back_up_job_store()
    older_path = deployment.backup_path.rename(deployment.directory / "older")
    deployment.ingest_rows("a", make_rows(30))
    deployment.back_up_job_store()
    for path in (older_path, deployment.backup_path):
        deployment.backup_path = path
        deployment.restore_job_store()
        deployment.expect_refusal(RESTORE_MESSAGE)
        deployment.create_client().confirm_restore()


@pytest.mark.parametrize("deployment", ["postgresql"], indirect=True)
def test_ingest_reveals_that_the_job_store_is_empty(deployment):
    deployment.stop_node("main")
    deployment.server.run_statement("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    deployment.restart_nodes("main")
    deployment.ingest_rows("a", make_rows(30))
    deployment.expect_refusal(RESTORE_MESSAGE, excluded_sites=["b"])


@pytest.mark.parametrize("deployment", ["postgresql"], indirect=True)
def test_promotion_of_a_replica_that_became_synchronous_while_idle_needs_no_confirmation(deployment):
    primary = deployment.server
    identity_query = "SELECT identity FROM catalog_identity"
    timeline_identity = primary.run_statement(identity_query)
    with PostgresqlServer(primary) as replica:
        primary.set_parameter("synchronous_standby_names", "*")
        wait_until(lambda: replica.run_statement(identity_query) != timeline_identity)
        deployment.stop_node("main")
        replica.promote_replica()
        deployment.job_store = f'postgresql_url = "{replica.url}"'
        deployment.write_config("ab")
        deployment.restart_nodes("main")
        assert deployment.count_clustered_rows() == 300


@with_sqlite
@pytest.mark.parametrize("is_accepted_disk_empty", [True, False])
def test_backup_of_a_discarded_disk_needs_an_acceptance_and_no_confirmation(deployment, is_accepted_disk_empty):
    disk = deployment.directory / "data/a"
    accepted_disk = deployment.directory / "accepted"
    if is_accepted_disk_empty:
        accepted_disk.mkdir()
    else:
        shutil.copytree(disk, accepted_disk)
        deployment.ingest_rows("a", make_rows(10), partition="day1")
    deployment.back_up_directory("a", disk)
    deployment.ingest_rows("a", make_rows(20), partition="day2")
    deployment.stop_node("a")
    shutil.rmtree(disk)
    accepted_disk.rename(disk)
    deployment.run_site_command("site-accept", "a")
    deployment.restore_directory("a", disk)
    with pytest.raises(coreset.CoresetError, match="site-accept"):
        deployment.ingest_rows("a", make_rows(30), partition="day3")
    deployment.run_site_command("site-accept", "a")
    assert deployment.count_clustered_rows() == (300 if is_accepted_disk_empty else 310)


@with_sqlite
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node that saw the later ingest keeps any evidence")
def test_volume_snapshots_of_the_job_store_and_the_only_later_writer_need_a_confirmation(deployment):
    deployment.create_volume_snapshot("a")
    deployment.ingest_rows("a", make_rows(30))
    deployment.restore_volume_snapshot("a")
    deployment.restore_job_store()
    deployment.expect_refusal(RESTORE_MESSAGE)


TOO_MANY_NAME_BYTES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a selection omits at most 512 bytes"
)


@pytest.mark.parametrize(
    ("name_size", "first_index"), [(10, 0), (100, 0), (10, 1), pytest.param(100, 1, marks=TOO_MANY_NAME_BYTES)]
)
def test_holder_that_missed_many_drops_serves_a_job_pinned_between_them(fleet, name_size, first_index):
    names = [str(day) * name_size for day in range(8)]
    for day, name in enumerate(names):
        fleet.ingest_rows(Fleet.A, make_rows(10, day), partition=name)
        fleet.ingest_rows(Fleet.B, make_rows(10, day), partition=name, replica_of=Fleet.A)
    fleet.set_node_state(Fleet.B, "cut")
    coreset.drop_partitions(names[first_index : first_index + 6], site=Fleet.A, config_path=fleet.config_path)
    job_id = fleet.run_job(allow_empty_sites=True)["job_id"]
    coreset.drop_partitions(names[first_index + 6], site=Fleet.A, config_path=fleet.config_path)
    fleet.run_command("site-collect", site=Fleet.B)
    assert len(list(fleet.get_disk(Fleet.B).rglob("*.rows"))) == 2
    fleet.set_node_state(Fleet.B, "up")
    fleet.set_node_state(Fleet.A, "cut")
    assert fleet.finish_job(fleet.client.rerun_job(job_id))["rerun"]["is_identical"]
