"""The log forgets the files of dead partitions, and nothing that a retry, a report or a restore needs."""

import shutil
import sqlite3
import subprocess
from contextlib import closing

import numpy as np
import pytest
from log_cluster import LogCluster, SqliteStore

from harness.product import CommandError
from polling import wait_until

FILE_COUNT = 200
# Less than the checksums of one day take, and more than all else in these logs.
MAX_SIZE_BYTES = FILE_COUNT * 60


def ingest_day(cluster, day, **options):
    directory = cluster.directory / f"files-{day}"
    if not directory.exists():
        directory.mkdir()
        for index, rows in enumerate(np.random.default_rng(day).normal(size=(FILE_COUNT, 1, 3)).astype(np.float32)):
            np.save(directory / f"part-{index:05}.npy", rows)
    cluster.run_command("ingest", *sorted(directory.iterdir()), site="site-0", **{"partition": day, **options})


def measure_store(store):
    query = "SELECT SUM(LENGTH(value)) FROM log_entries"
    if isinstance(store, SqliteStore):
        with closing(sqlite3.connect(store.path)) as database:
            return database.execute(query).fetchone()[0]
    return int(subprocess.run(["psql", "-XAt", store.url, "-c", query], check=True, capture_output=True).stdout)


def measure_replicas(cluster):
    paths = [cluster.get_disk(relay) / "catalog.replica" for relay in cluster.relays]
    return [measure_store(cluster.stores["main"]), *(path.stat().st_size for path in paths)]


def wait_for_compaction(cluster):
    cluster.wait_for_members()
    wait_until(lambda: max(measure_replicas(cluster)) < MAX_SIZE_BYTES)


def open_cluster(directory, store_kind="sqlite"):
    return LogCluster(directory, 2, store_kind, file_history_count=0, retention_days=0, log_heartbeat_seconds=0.1)


def assert_refused(cluster, day, text, **options):
    with pytest.raises(CommandError, match=text):
        ingest_day(cluster, day, **options)


@pytest.mark.parametrize(
    ("store_kind", "restored_node"), [("sqlite", "main"), ("postgresql", "main"), ("sqlite", "relay-1")]
)
def test_backup_from_before_a_compaction_loses_no_command(tmp_path, store_kind, restored_node):
    with open_cluster(tmp_path, store_kind) as cluster:
        cluster.start_nodes()
        ingest_day(cluster, 1)
        ingest_day(cluster, 2)
        cluster.wait_for_members()
        assert min(measure_replicas(cluster)) > 2 * MAX_SIZE_BYTES
        cluster.stores["main"].back_up(tmp_path / "store-backup")
        shutil.copytree(cluster.get_disk("relay-1"), tmp_path / "relay-backup")
        shutil.copytree(cluster.get_disk("site-0"), tmp_path / "site-backup")
        cluster.ingest_rows("site-0", 3)
        cluster.run_command("drop-partition", 1, 2, site="site-0")
        wait_for_compaction(cluster)

        cluster.kill_nodes("main")
        if restored_node == "main":
            cluster.stores["main"].restore(tmp_path / "store-backup")
        else:
            cluster.replace_disk("relay-1", tmp_path / "relay-backup")
        cluster.start_nodes("main")

        wait_for_compaction(cluster)
        assert cluster.list_partitions() == {("site-0", "3")}
        assert_refused(cluster, 1, "superseded")
        cluster.run_command("drop-partition", 2, site="site-0", purge=True)
        assert_refused(cluster, 2, "was purged", partition=4, key="new")
        # Its watermark is an entry that has lost its attachments.
        cluster.replace_disk("site-0", tmp_path / "site-backup")
        cluster.ingest_rows("site-0", 3)
        assert sum(version["row_count"] for version in cluster.run_job()["versions"]) == 300


def test_reports_list_expired_files_until_their_jobs_are_deleted(tmp_path):
    with open_cluster(tmp_path) as cluster:
        cluster.start_nodes()
        ingest_day(cluster, 1)
        report = cluster.run_job()
        [partition] = report["versions"][0]["partitions"]
        assert len(partition["files"]) == FILE_COUNT
        cluster.run_command("drop-partition", 1, site="site-0")
        wait_for_compaction(cluster)

        cluster.kill_nodes("main")
        cluster.start_nodes("main")

        cluster.wait_for_members()
        assert cluster.create_client().fetch_report(report["job_id"])["versions"][0]["partitions"] == [partition]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the checksums of the files have expired")
def test_purge_after_a_compaction_refuses_one_file_under_another_name(tmp_path):
    with open_cluster(tmp_path) as cluster:
        cluster.start_nodes()
        ingest_day(cluster, 1)
        cluster.run_command("drop-partition", 1, site="site-0")
        wait_for_compaction(cluster)
        cluster.run_command("drop-partition", 1, site="site-0", purge=True)
        with pytest.raises(CommandError, match="was purged"):
            cluster.run_command("ingest", cluster.directory / "files-1/part-00000.npy", site="site-0", partition=2)
