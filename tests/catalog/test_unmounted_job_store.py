"""A SQLite job store whose volume is missing is not taken for a lost one."""

import subprocess
from contextlib import contextmanager

import pytest
from log_cluster import LogCluster, SqliteStore


@contextmanager
def mount_volume(source, mount_point):
    source.mkdir(exist_ok=True)
    mount_point.mkdir(exist_ok=True)
    if subprocess.run(["mount", "--bind", source, mount_point], capture_output=True).returncode:
        pytest.skip("a bind mount needs CAP_SYS_ADMIN")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


@pytest.mark.parametrize("remedy", ["mount", "new volume", "consent"])
def test_coordinator_stands_by_until_the_volume_is_mounted_or_given_up(tmp_path, remedy):
    mount_point = tmp_path / "store"
    with LogCluster(tmp_path, 1) as cluster:
        with mount_volume(tmp_path / "volume", mount_point):
            cluster.stores["main"] = SqliteStore(mount_point / "jobs.sqlite")
            cluster.start_nodes()
            cluster.ingest_rows("site-0", "monday")
            job_id = cluster.run_job()["job_id"]
            cluster.kill_nodes("main")
        cluster.start_nodes("main")
        assert not cluster.wait_for_recovery("main")

        if remedy == "consent":
            cluster.run_command("catalog-recover", "--discard-successor")
            assert cluster.create_client().get_job(job_id)["state"] == "failed"
            return
        cluster.kill_nodes("main")
        with mount_volume(tmp_path / ("volume" if remedy == "mount" else "empty"), mount_point):
            cluster.start_nodes("main")
            assert cluster.create_client().get_job(job_id)["state"] == ("done" if remedy == "mount" else "failed")
