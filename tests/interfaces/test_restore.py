"""A job store that is rolled back deletes no rows, and no job is done without acknowledged rows."""

import shutil
import sqlite3
import subprocess
from contextlib import ExitStack, closing

import pytest
from deployment import Deployment
from fleet import make_rows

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

    def run_site_command(self, command, site, **options):
        return run_command(command, config=self.config_path, site=site, **options)

    def count_row_files(self, site):
        return len(list((self.directory / "data" / site).rglob("*.rows")))

    def expect_refusal(self, message, **options):
        """Waits until a job is blocked with `message`, and cancels it."""
        client = self.create_client()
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
