"""Least privilege, rotation, revocation and expiry, on running daemons."""

import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pyarrow.parquet as pq
import pytest
from deployment import Deployment
from interface_support import run_job

import coreset
from harness.product import CommandError, run_command
from history.postgresql import PostgresqlServer
from polling import wait_until

# docs/operations.md promises that a node uses a copied file within this time. A node checks its files when it uses
# them, so the wait suffices under any load.
RELOAD_SECONDS = 1


@pytest.fixture
def deployment(tmp_path: Path, rows: np.ndarray) -> Iterator[Deployment]:
    with Deployment(tmp_path) as deployment:
        deployment.node_keys = {"b": ', replica_of = ["a"]', "main": ', host_aliases = ["balancer.example.com"]'}
        deployment.start_nodes(rows)
        yield deployment


@pytest.fixture
def replicated_deployment(tmp_path: Path, rows: np.ndarray) -> Iterator[Deployment]:
    with (
        PostgresqlServer() as server,
        Deployment(tmp_path, f'postgresql_url = "{server.url}"', ["main", "standby"]) as deployment,
    ):
        deployment.node_keys = {"standby": ', region = "east"'}
        deployment.start_nodes(rows)
        yield deployment


def test_site_commands_need_only_the_sites_certificate(
    deployment: Deployment, rows: np.ndarray, tmp_path: Path
) -> None:
    client = deployment.create_client()
    options = {"config": deployment.get_host_directory("a") / "cluster.toml", "site": "a"}
    job_id = client.wait_for_job(client.assign_labels(run_job(client)["job_id"])["job_id"])["job_id"]
    run_command("export-labels", job_id, output=tmp_path / "labels.parquet", **options)
    assert pq.read_table(tmp_path / "labels.parquet").num_rows == 100
    run_command("site-collect", **options)
    run_command("site-accept", **options)
    deployment.ingest_rows("b", rows, dataset="other", partition="1", replica_of="a")
    with pytest.raises(coreset.PermissionDeniedError, match="replica_of"):
        deployment.ingest_rows("a", rows, dataset="other", partition="1", replica_of="b")


def test_certificate_covers_the_load_balancer(deployment: Deployment) -> None:
    context = ssl.create_default_context(cafile=deployment.directory / "credentials/ca.crt")
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    address = tuple(deployment.get_address("main").split(":"))
    context.wrap_socket(ssl.create_connection(address), server_hostname="balancer.example.com").close()
    with pytest.raises(ssl.SSLCertVerificationError):
        context.wrap_socket(ssl.create_connection(address), server_hostname="other.example.com")


def test_everything_rotates_while_jobs_and_ingests_run(deployment: Deployment, rows: np.ndarray) -> None:
    # A client must not get a new token before the coordinator does, as it would in the directory that `init` writes.
    client = coreset.Client.from_config(deployment.get_host_directory("main") / "cluster.toml", retry_seconds=60)
    old_credentials = {path: path.read_bytes() for path in deployment.get_host_directory("a").rglob("*.[cp][re][tm]")}
    is_finished = threading.Event()

    def run_workload() -> None:
        row_count = len(rows)
        while not is_finished.is_set():
            deployment.ingest_rows("a", rows[:1] + row_count / 1000)
            row_count += 1
            assert run_job(client)["result"]["point_count"] == row_count

    with ThreadPoolExecutor() as executor:
        workload = executor.submit(run_workload)
        try:
            for step in ("renew_ca", "renew_certificates", "renew_token", "finish_rotation"):
                run_command("init", config=deployment.config_path, **{step: True})
                deployment.copy_files(*deployment.processes)
                time.sleep(RELOAD_SECONDS)
        finally:
            is_finished.set()
        workload.result()
    assert all(node["is_up"] for node in client.list_nodes())

    for path, contents in old_credentials.items():
        if path.suffix == ".crt":
            contents += b"-----BEGIN" + path.read_bytes().partition(b"-----BEGIN")[2]
        path.write_bytes(contents)
    with pytest.raises(CommandError, match="refused this node's certificate"):
        run_command(
            "site-collect", config=deployment.get_host_directory("a") / "cluster.toml", site="a", retry_seconds=0
        )


def test_revocation_ends_open_connections_until_the_node_has_a_new_certificate(deployment: Deployment) -> None:
    client = deployment.create_client()
    run_job(client)
    run_command("init", config=deployment.config_path, revoke="a")
    deployment.copy_files("main", "relay")
    wait_until(lambda: "revoked" in str([node["error"] for node in client.list_nodes()]))
    with pytest.raises(coreset.CoresetError, match='site "a" was revoked'):
        run_job(client, site_timeout_seconds=1)
    deployment.copy_files("a")
    assert run_job(client)["state"] == "done"


def test_python_client_refuses_a_revoked_coordinator_until_it_has_a_new_certificate(deployment: Deployment) -> None:
    client = deployment.create_client()
    assert client.list_jobs() == []
    run_command("init", config=deployment.config_path, revoke="main")
    with pytest.raises(coreset.PermissionDeniedError, match="node=main was revoked"):
        client.list_jobs()
    deployment.copy_files("main")

    def is_coordinator_accepted() -> bool:
        with suppress(coreset.PermissionDeniedError):
            return client.list_jobs() == []
        return False

    wait_until(is_coordinator_accepted)


def test_leader_that_every_relay_rejects_resigns_and_the_local_region_follows(
    replicated_deployment: Deployment,
) -> None:
    deployment = replicated_deployment
    client = deployment.create_client()
    assert run_job(client)["bytes"]["cross_region"] > 0
    run_command("init", config=deployment.config_path, revoke="main")
    deployment.copy_files("relay")
    time.sleep(RELOAD_SECONDS)
    assert run_job(client)["state"] == "done"
    assert deployment.send_request("/v1/ready", None, "standby")[0] == 200
    assert run_job(client)["bytes"]["cross_region"] == 0


def test_job_that_a_standby_resumes_counts_bytes_from_the_standbys_region(replicated_deployment: Deployment) -> None:
    deployment = replicated_deployment
    client = deployment.create_client()
    deployment.stop_node("b")
    job_id = client.submit_job(4)["job_id"]
    wait_until(lambda: client.get_job(job_id)["blocking_nodes"])
    deployment.stop_node("main")
    deployment.restart_nodes("b")
    client.wait_for_job(job_id)
    links = client.fetch_report(job_id)["links"]
    assert {link["is_cross_region"] for link in links if link["step"] == "coreset"} == {False}


def test_leader_stays_if_the_standby_cannot_serve_either(replicated_deployment: Deployment) -> None:
    deployment = replicated_deployment
    deployment.stop_node("relay")
    with pytest.raises(coreset.CoresetError, match="relay"):
        run_job(deployment.create_client(), site_timeout_seconds=10)
    deployment.wait_for_log("main", "cannot serve")
    assert deployment.send_request("/v1/ready")[0] == 200


def test_leader_resigns_when_its_certificate_expires(replicated_deployment: Deployment) -> None:
    deployment = replicated_deployment
    path = deployment.get_host_directory("main") / "credentials/nodes/main.pem"
    contents = path.read_bytes()

    def install_certificate(expiry_time: int) -> None:
        not_after = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(expiry_time))
        command = ["openssl", "x509", "-in", path, "-CA", "ca.crt", "-CAkey", "ca.key", "-not_after", not_after]
        command += ["-not_before", "20200101000000Z"]
        certificate = subprocess.check_output(command, cwd=deployment.directory / "credentials")
        path.with_suffix(".new").write_bytes(certificate + contents)
        path.with_suffix(".new").chmod(0o600)
        path.with_suffix(".new").rename(path)

    install_certificate(expiry_time := int(time.time()) + 3600)
    expected_sample = f"coreset_certificate_expiry_timestamp_seconds {expiry_time}\n"
    wait_until(lambda: expected_sample in deployment.send_request("/metrics", "read_token")[1])
    assert deployment.send_request("/v1/ready")[0] == 200

    def is_standby_ready() -> bool:
        return deployment.send_request("/v1/ready", None, "standby")[0] == 200

    def count_rejections() -> int:
        return (deployment.get_host_directory("main") / "log").read_text().count("keeping the previous TLS")

    # A node rejects a certificate that expires before it is loaded, so the next one lives longer.
    lifetime_seconds = 0
    while not is_standby_ready():
        rejection_count = count_rejections()
        install_certificate(int(time.time()) + lifetime_seconds)
        wait_until(lambda count=rejection_count: is_standby_ready() or count_rejections() > count)
        lifetime_seconds += 4
    assert run_job(deployment.create_client())["state"] == "done"


def test_python_client_waits_for_a_coordinator_to_load_its_new_certificate(deployment, monkeypatch) -> None:
    def install_certificate(_delay_seconds):
        monkeypatch.undo()
        deployment.copy_files("main")
        deployment.restart_nodes("main")

    client = deployment.create_client()
    assert client.list_jobs() == []
    run_command("init", config=deployment.config_path, revoke="main")
    monkeypatch.setattr("coreset.transport.time", SimpleNamespace(monotonic=time.monotonic, sleep=install_certificate))
    assert client.list_jobs() == []
