"""A log of two members, one of whose disks is full."""

import itertools
import os
import shutil
import subprocess

import pytest
from log_cluster import LogCluster, SqliteStore

from harness.product import CommandError


@pytest.fixture
def volume(tmp_path):
    path = tmp_path / "volume"
    path.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "none", path], capture_output=True).returncode:
        pytest.skip("mounting a small tmpfs needs CAP_SYS_ADMIN")
    yield path
    subprocess.run(["umount", "--lazy", path], check=True)


def fill_volume(volume):
    with pytest.raises(OSError, match="No space left"):
        (volume / "filler").write_bytes(bytes(shutil.disk_usage(volume).total))


def test_full_job_store_lets_jobs_be_cancelled_and_deleted(tmp_path, volume):
    with LogCluster(tmp_path, 1) as cluster:
        cluster.stores["main"] = SqliteStore(volume / "jobs.sqlite")
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        done_job_id = cluster.run_job()["job_id"]
        cluster.kill_nodes("site-0")
        client = cluster.create_client()
        waiting_job_id = client.submit_job(2)["job_id"]
        fill_volume(volume)
        assert client.cancel_job(waiting_job_id)["state"] == "cancelled"
        client.delete_job(done_job_id)
        cluster.kill_nodes("main")
        cluster.start_nodes("main")
        assert [job["job_id"] for job in client.list_jobs()] == [waiting_job_id]


def test_full_job_store_takes_a_drop_at_all_sites(tmp_path, volume):
    with LogCluster(tmp_path, 1) as cluster:
        cluster.stores["main"] = SqliteStore(volume / "jobs.sqlite")
        cluster.start_nodes()
        for name in ("monday", "tuesday"):
            cluster.ingest_rows("site-0", name)
        fill_volume(volume)
        with pytest.raises(CommandError, match="job store"):
            cluster.run_command("submit", k=2)
        cluster.run_command("drop-partition", "--all-sites", "monday")
        assert cluster.list_partitions() == {("site-0", "tuesday")}


def start_relay_on_volume(cluster, volume):
    cluster.get_disk("relay-0").parent.mkdir()
    cluster.get_disk("relay-0").symlink_to(volume)
    cluster.start_nodes()
    cluster.wait_for_members()


def test_full_relay_disk_takes_drops_and_a_restart(tmp_path, volume):
    with LogCluster(tmp_path, 1) as cluster:
        start_relay_on_volume(cluster, volume)
        path = volume / "catalog.replica"
        fill_volume(volume)
        max_size_bytes = path.stat().st_size + 2 * os.statvfs(volume).f_bsize
        for index in itertools.takewhile(lambda _: path.stat().st_size <= max_size_bytes, itertools.count()):
            cluster.ingest_rows("site-0", f"day-{index}")
            cluster.run_command("drop-partition", "--purge", f"day-{index}", site="site-0")
        cluster.kill_nodes("main", "relay-0")
        cluster.start_nodes("relay-0", "main")
        cluster.ingest_rows("site-0", "monday")
        assert cluster.list_partitions() == {("site-0", "monday")}


def test_full_relay_disk_is_named_and_keeps_its_replica(tmp_path, volume):
    with LogCluster(tmp_path, 1) as cluster:
        start_relay_on_volume(cluster, volume)
        # Frees the space that is reserved beyond the file's end.
        cluster.kill_nodes("relay-0")
        os.truncate(volume / "catalog.replica", (volume / "catalog.replica").stat().st_size)
        fill_volume(volume)
        cluster.start_nodes("relay-0")
        days = []

        # The file's last page takes a few more entries.
        def ingest_until_refused():
            while len(days) < 100:
                days.append(f"day-{len(days)}")
                cluster.ingest_rows("site-0", days[-1])

        with pytest.raises(CommandError, match=r"status 4:\n.*relay=relay-0: .*No space left"):
            ingest_until_refused()
        (volume / "filler").unlink()
        cluster.ingest_rows("site-0", days[-1])
        cluster.kill_nodes("main", "relay-0")
        cluster.start_nodes("relay-0", "spare")
        assert cluster.list_partitions() == {("site-0", day) for day in days}
