"""The job store behind poolers, replicas and slow links, and with damaged records."""

import json
import os
import shutil
import signal
import sqlite3
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np
import pytest
from deployment import Deployment
from interface_support import run_job
from slow_proxy import run_slow_proxy

import coreset
from history.postgresql import PostgresqlServer
from polling import wait_until

SOCKET_NAME = ".s.PGSQL.5432"


def format_job_store(*hosts: Path) -> str:
    return f'postgresql_url = "host={",".join(map(str, hosts))} user=coreset dbname=postgres"'


@pytest.fixture
def server() -> Iterator[PostgresqlServer]:
    with PostgresqlServer() as server:
        yield server


@pytest.fixture
def pooler_directory(server: PostgresqlServer) -> Iterator[Path]:
    """PgBouncer in transaction mode, which here discards a session's state after every transaction."""
    program = shutil.which("pgbouncer", path=f"{os.environ['PATH']}:/usr/sbin")
    if program is None:
        pytest.skip("pgbouncer is not installed")
    directory = server.directory / "pooler"
    directory.mkdir()
    directory.chmod(0o777)
    (directory / "pgbouncer.ini").write_text(
        f"[databases]\npostgres = {server.url}\n[pgbouncer]\nunix_socket_dir = {directory}\nlisten_port = 5432\n"
        "auth_type = any\npool_mode = transaction\nserver_reset_query_always = 1\nserver_login_retry = 1\n"
    )
    with subprocess.Popen([program, "--quiet", directory / "pgbouncer.ini"], user=server.user) as process:
        try:
            wait_until((directory / SOCKET_NAME).exists)
            yield directory
        finally:
            process.kill()


def test_done_job_survives_a_crash_behind_a_pooler(
    tmp_path: Path, rows: np.ndarray, server: PostgresqlServer, pooler_directory: Path
) -> None:
    server.set_parameter("synchronous_commit", "off")
    server.set_parameter("wal_writer_delay", "10s")
    with Deployment(tmp_path, format_job_store(pooler_directory)) as deployment:
        deployment.start_nodes(rows)
        client = deployment.create_client()
        job = run_job(client)
        deployment.processes["main"].kill()
        deployment.processes.pop("main").wait()
        server.crash()
        server.start()
        deployment.restart_nodes("main")
        assert client.get_job(job["job_id"])["finish_unix_ms"] == job["finish_unix_ms"]
        assert client.fetch_output(job["job_id"]).coreset_weights.sum() == pytest.approx(len(rows))


def test_asynchronous_replica_is_refused_unless_allowed(tmp_path: Path, server: PostgresqlServer) -> None:
    with PostgresqlServer(server), Deployment(tmp_path, format_job_store(server.directory)) as deployment:
        server.run_statement("CREATE ROLE unprivileged LOGIN; GRANT ALL ON SCHEMA public TO unprivileged")
        deployment.job_store = deployment.job_store.replace("user=coreset", "user=unprivileged")
        wait_until(lambda: server.run_statement("SELECT pid FROM pg_stat_replication"))
        deployment.write_config("a")
        deployment.restart_nodes("relay", "main")
        with pytest.raises(coreset.UnavailableError, match="synchronous_standby_names"):
            deployment.create_client(retry_seconds=0).submit_job(4)
        status, body = deployment.send_request("/v1/ready")
        assert status == 503
        assert "synchronous" not in body

        deployment.job_store += ", allow_asynchronous_replicas = true"
        deployment.write_config("a")
        deployment.restart_nodes("main")
        wait_until(lambda: deployment.send_request("/v1/ready")[0] == 200)


def test_promoted_replica_replaces_a_paused_primary_for_good(
    tmp_path: Path, rows: np.ndarray, server: PostgresqlServer
) -> None:
    with (
        PostgresqlServer(server) as replica,
        Deployment(tmp_path, format_job_store(server.directory, replica.directory), ["main", "standby"]) as deployment,
    ):
        server.set_parameter("synchronous_standby_names", "*")
        deployment.start_nodes(rows)
        client = deployment.create_client()
        job = run_job(client)

        server.send_signal(signal.SIGSTOP)
        for name in deployment.coordinators:
            wait_until(
                lambda name=name: json.loads(deployment.send_request("/v1/health", None, name)[1])["job_store_error"]
            )
        replica.promote_replica()
        rerun = client.wait_for_job(client.rerun_job(job["job_id"])["job_id"])
        assert rerun["rerun"]["is_identical"]

        # New connections now find the former primary first.
        server.send_signal(signal.SIGCONT)
        replica.crash()
        replica.start()
        assert [listed["job_id"] for listed in client.list_jobs()] == [rerun["job_id"], job["job_id"]]


def test_result_crosses_a_slow_link_without_costing_the_lease(tmp_path: Path, server: PostgresqlServer) -> None:
    rows = np.random.default_rng(0).normal(size=(16_000, 256)).astype(np.float32)
    proxy_directory = server.directory / "proxy"
    proxy_directory.mkdir()
    with (
        run_slow_proxy(proxy_directory / SOCKET_NAME, server.directory / SOCKET_NAME, link_mbit=4, round_trip_ms=50),
        Deployment(tmp_path, format_job_store(proxy_directory), ["main", "standby"]) as deployment,
    ):
        deployment.start_nodes(rows)
        client = deployment.create_client()
        epoch = server.run_statement("SELECT epoch FROM lease")
        assert client.fetch_output(run_job(client)["job_id"]).coreset_weights.sum() == pytest.approx(len(rows))
        assert server.run_statement("SELECT epoch FROM lease") == epoch
    assert "timeout" not in (server.directory / "server.log").read_text()


def test_dump_restores_results_and_later_jobs_leave_no_table(
    tmp_path: Path, rows: np.ndarray, server: PostgresqlServer
) -> None:
    with Deployment(tmp_path, format_job_store(server.directory)) as deployment:
        deployment.start_nodes(rows)
        client = deployment.create_client()
        job_id = run_job(client)["job_id"]
        points = client.fetch_output(job_id).coreset_points
        subprocess.run(["pg_dump", "--format=custom", "--file", tmp_path / "dump", server.url], check=True)
        run_job(client, seed=1)
        deployment.stop_node("main")
        subprocess.run(["pg_restore", "--clean", "--if-exists", "--dbname", server.url, tmp_path / "dump"], check=True)
        deployment.restart_nodes("main")
        np.testing.assert_array_equal(client.fetch_output(job_id).coreset_points, points)
        client.delete_job(job_id)
        wait_until(lambda: not server.run_statement("SELECT 1 FROM pg_tables WHERE tablename LIKE 'coreset_chunks%'"))


def test_full_table_disk_is_reported_and_lets_a_job_be_deleted(tmp_path: Path, server: PostgresqlServer) -> None:
    disk = server.directory / "disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "none", disk], capture_output=True).returncode:
        pytest.skip("mounting a small tmpfs needs CAP_SYS_ADMIN")
    with ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
        shutil.chown(disk, server.directory.stat().st_uid)
        server.run_statement(f"CREATE TABLESPACE small LOCATION '{disk}'")
        server.set_parameter("default_tablespace", "small")
        deployment = stack.enter_context(Deployment(tmp_path, format_job_store(server.directory)))
        deployment.start_nodes(np.random.default_rng(0).normal(size=(8000, 8)).astype(np.float32))
        client = deployment.create_client()
        job_id = run_job(client)["job_id"]
        wait_until(lambda: client.get_job(job_id)["is_released"])

        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free))
        with pytest.raises(coreset.ResourceExhaustedError):
            client.submit_job(4)
        wait_until(lambda: deployment.send_request("/v1/ready")[0] == 503)
        client.delete_job(job_id)
        wait_until(lambda: not server.run_statement("SELECT 1 FROM pg_tables WHERE tablename LIKE 'coreset_chunks%'"))
        (disk / "filler").unlink()
        wait_until(lambda: deployment.send_request("/v1/ready")[0] == 200)
        assert deployment.count_clustered_rows() == 8000


def test_sqlite_reserve_outlives_a_shutdown(tmp_path: Path, rows: np.ndarray) -> None:
    with Deployment(tmp_path) as deployment:
        deployment.start_nodes(rows)
        deployment.stop_node("main")
        assert (tmp_path / "jobs.sqlite.reserve").stat().st_size >= 16 << 20


def test_damaged_records_affect_only_their_jobs_and_can_be_deleted(tmp_path: Path, rows: np.ndarray) -> None:
    with Deployment(tmp_path) as deployment:
        deployment.start_nodes(rows)
        client = deployment.create_client()
        intact_job_id = run_job(client)["job_id"]
        done_job_id = client.wait_for_job(client.assign_labels(intact_job_id)["job_id"])["job_id"]
        assert list(tmp_path.rglob("*.labels"))
        deployment.stop_node("a")
        unfinished_job_id = client.submit_job(4)["job_id"]
        deployment.stop_node("main")
        with closing(sqlite3.connect(tmp_path / "jobs.sqlite")) as store, store:
            for job_id in (done_job_id, unfinished_job_id):
                value = bytearray(store.execute("SELECT value FROM jobs WHERE job_id = ?", [job_id]).fetchone()[0])
                value[len(value) // 2] ^= 1
                store.execute("UPDATE jobs SET value = ? WHERE job_id = ?", [value, job_id])
        deployment.restart_nodes("a", "main")

        assert [job["error"] and job["error"]["code"] for job in client.list_jobs()] == ["data_loss", "data_loss", None]
        assert client.wait_for_job(client.rerun_job(intact_job_id)["job_id"])["rerun"]["is_identical"]
        client.delete_job(done_job_id)
        client.delete_job(unfinished_job_id)
        assert [job["state"] for job in client.list_jobs()] == ["done", "done"]
        wait_until(lambda: not list(tmp_path.rglob("*.labels")))
