"""A Deployment whose job store and directories a test can back up and restore."""

import re
import shutil
import sqlite3
import subprocess
from contextlib import closing

import pytest
from deployment import Deployment
from fleet import make_rows

import coreset
from harness.product import run_command
from polling import wait_until

# Limits the `deployment` fixture to one back end.
with_sqlite = pytest.mark.parametrize("deployment", ["sqlite"], indirect=True)
with_postgresql = pytest.mark.parametrize("deployment", ["postgresql"], indirect=True)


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

    def configure_sites(self, sites):
        self.write_config(sites)
        self.restart_nodes(*sites, "relay", "main")

    def get_disk(self, node):
        return self.sqlite_path.parent if node == "main" else self.directory / "data" / node

    def back_up_job_store(self):
        if self.server:
            subprocess.run(["pg_dump", "--format=custom", "--file", self.backup_path, self.server.url], check=True)
            return
        with closing(sqlite3.connect(self.sqlite_path)) as source, closing(sqlite3.connect(self.backup_path)) as copy:
            source.backup(copy)

    def load_backup(self, *pg_restore_options):
        """Leaves the coordinator stopped."""
        self.stop_node("main")
        if self.server:
            command = ["pg_restore", "--clean", "--if-exists", *pg_restore_options, "--dbname", self.server.url]
            subprocess.run([*command, self.backup_path], check=True)
            return
        for suffix in ("-wal", "-shm"):
            self.sqlite_path.with_name(f"jobs.sqlite{suffix}").unlink(missing_ok=True)
        shutil.copy(self.backup_path, self.sqlite_path)

    def restore_job_store(self):
        self.load_backup()
        self.restart_nodes("main")

    def back_up_disks(self, *nodes):
        for node in nodes:
            self.stop_node(node)
        for node in nodes:
            shutil.copytree(self.get_disk(node), self.get_disk(node).with_suffix(".backup"))
        self.restart_nodes(*nodes)

    def restore_disks(self, *nodes):
        for node in nodes:
            self.stop_node(node)
        for node in nodes:
            shutil.rmtree(self.get_disk(node))
            self.get_disk(node).with_suffix(".backup").rename(self.get_disk(node))
        self.restart_nodes(*nodes)

    def ingest_with_token(self, node, row_count, **options):
        return coreset.ingest_rows(make_rows(row_count), site=node, config_path=self.config_path, **options)

    def run_site_command(self, command, site, *arguments, **options):
        return run_command(command, *arguments, config=self.config_path, site=site, **options)

    def count_row_files(self, site):
        return len(list(self.get_disk(site).rglob("*.rows")))

    def run_job(self, **options):
        client = self.create_client()
        return client.wait_for_job(client.submit_job(2, **({"site_timeout_seconds": 60} | options))["job_id"])

    def expect_blocked_job(self, node, reason_pattern, **options):
        """Checks that `node` alone blocks a new job, for that reason, and that the job is refused with it."""
        client = self.create_client()
        job_id = client.submit_job(2, **options)["job_id"]

        def list_blocking_nodes():
            job = client.get_job(job_id)
            assert job["state"] == "pinning", job
            return [
                (entry["node"], bool(re.search(reason_pattern, entry["reason"]))) for entry in job["blocking_nodes"]
            ]

        wait_until(lambda: list_blocking_nodes() == [(node, True)])
        client.cancel_job(job_id)
        with pytest.raises(coreset.CoresetError, match=rf"\b{node}\b.*{reason_pattern}"):
            self.run_job(site_timeout_seconds=2, **options)
