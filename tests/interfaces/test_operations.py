"""The procedures of docs/operations.md, on daemons that each hold only their own credentials."""

import json
import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing

import numpy as np
import pytest
from interface_support import REPOSITORY, run_job

import coreset
from harness.product import BINARY_DIRECTORY, run_command
from polling import wait_until

ROLES = {"main": "coordinator", "relay": "relay", "a": "site", "b": "site", "c": "site"}


class Deployment:
    def __init__(self, directory):
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.processes = {}

    def write_config(self, site_names):
        def format_node(name):
            # Each test process has its own loopback address, so fixed ports do not collide.
            host = ".".join(map(str, [127, *(os.getpid() + 2**23).to_bytes(3)]))
            store = f', directory = "{self.directory / "data" / name}"' if ROLES[name] == "site" else ""
            return (
                f'{{ name = "{name}", address = "{host}:{7400 + list(ROLES).index(name)}"{store}, thread_count = 2 }}'
            )

        self.config_path.write_text(f"""
            coordinators = [{format_node("main")}]
            job_store.sqlite_path = "{self.directory / "jobs.sqlite"}"
            [[regions]]
            name = "east"
            relays = [{format_node("relay")}]
            sites = [{", ".join(map(format_node, site_names))}]""")
        run_command("init", config=self.config_path)

    def stop_node(self, name):
        if process := self.processes.pop(name, None):
            process.terminate()
            assert process.wait() == 0

    def restart_nodes(self, *names):
        for name in names:
            self.stop_node(name)
            host = self.directory / "hosts" / name
            (host / "credentials/nodes").mkdir(parents=True, exist_ok=True)
            paths = ["cluster.toml", "credentials/ca.crt", f"credentials/nodes/{name}.pem"]
            for path in paths + ["credentials/api_token"] * (ROLES[name] == "coordinator"):
                shutil.copy(self.directory / path, host / path)
            command = [BINARY_DIRECTORY / "coresetd", ROLES[name], "--config", host / "cluster.toml", "--name", name]
            with (host / "log").open("w") as log:
                self.processes[name] = subprocess.Popen(command, stderr=log)
            wait_until(lambda log_path=host / "log", name=name: self.is_listening(name, log_path.read_text()))

    def is_listening(self, name, log):
        assert self.processes[name].poll() is None, log
        return "listening on" in log

    def ingest_rows(self, site, rows):
        coreset.ingest_rows(rows, site=site, config_path=self.config_path)

    def create_client(self):
        return coreset.Client.from_config(self.config_path)

    def count_clustered_rows(self):
        return run_job(self.create_client())["result"]["point_count"]


@pytest.fixture
def deployment(tmp_path, rows):
    deployment = Deployment(tmp_path)
    deployment.write_config("ab")
    try:
        deployment.restart_nodes("a", "b", "relay", "main")
        deployment.ingest_rows("a", rows[:100])
        deployment.ingest_rows("b", rows[100:300])
        yield deployment
    finally:
        for process in deployment.processes.values():
            process.kill()
            process.wait()


def test_certificates_renew_one_node_at_a_time_and_the_token_is_replaced(deployment):
    old_client = deployment.create_client()
    old_certificate = (deployment.directory / "credentials/nodes/a.pem").read_text()
    run_command("init", config=deployment.config_path, renew_certificates=True)
    assert (deployment.directory / "credentials/nodes/a.pem").read_text() != old_certificate
    for name in ("a", "relay", "main", "b"):
        deployment.restart_nodes(name)
        assert run_job(old_client)["result"]["point_count"] == 300

    run_command("init", config=deployment.config_path, renew_token=True)
    deployment.restart_nodes("main")
    with pytest.raises(coreset.PermissionDeniedError):
        old_client.list_jobs()
    assert len(deployment.create_client().list_jobs()) == 4


def test_sites_are_added_and_retired(deployment, rows):
    client = deployment.create_client()
    first_job_id = run_job(client)["job_id"]
    deployment.write_config("abc")
    deployment.restart_nodes("c", "relay", "main")
    deployment.ingest_rows("c", rows[300:700])
    assert deployment.count_clustered_rows() == 700
    assert client.wait_for_job(client.rerun_job(first_job_id)["job_id"])["rerun"]["is_identical"]

    deployment.write_config("bc")
    deployment.restart_nodes("main", "relay")
    deployment.stop_node("a")
    assert deployment.count_clustered_rows() == 600
    assert client.fetch_output(first_job_id).coreset_weights.sum() == pytest.approx(300)
    with pytest.raises(coreset.CoresetError, match=r"site.{1,2}a\b"):
        client.wait_for_job(client.rerun_job(first_job_id)["job_id"])


def test_job_store_and_site_are_restored_from_backups(deployment, rows):
    directory, client = deployment.directory, deployment.create_client()
    job_id = run_job(client)["job_id"]
    centers = client.fetch_centers(job_id)
    with (
        closing(sqlite3.connect(directory / "jobs.sqlite")) as store,
        closing(sqlite3.connect(directory / "b")) as copy,
    ):
        store.backup(copy)
    shutil.copytree(directory / "data/a", directory / "site-backup", ignore=shutil.ignore_patterns("*.index"))
    deployment.ingest_rows("a", rows[300:350])

    deployment.stop_node("main")
    for path in directory.glob("jobs.sqlite*"):
        path.unlink()
    (directory / "b").rename(directory / "jobs.sqlite")
    deployment.restart_nodes("main")
    np.testing.assert_array_equal(client.fetch_centers(job_id), centers)
    assert deployment.count_clustered_rows() == 350

    deployment.stop_node("a")
    shutil.rmtree(directory / "data/a")
    (directory / "site-backup").rename(directory / "data/a")
    deployment.restart_nodes("a")
    with pytest.raises(coreset.CoresetError, match="site-accept"):
        run_job(client, site_timeout_seconds=1)
    run_command("site-accept", config=deployment.config_path, site="a")
    assert deployment.count_clustered_rows() == 300
    assert client.wait_for_job(client.rerun_job(job_id)["job_id"])["rerun"]["is_identical"]


def test_tarball_and_python_package_run_outside_the_checkout(tmp_path, rows):
    options = [
        f"--binary-directory={BINARY_DIRECTORY}",
        f"--environment={sys.prefix}",
        f"--output-directory={tmp_path}",
    ]
    subprocess.run([sys.executable, REPOSITORY / "packaging/build_package.py", *options], check=True)
    subprocess.run(["tar", "-xf", next(tmp_path.glob("*.tar.gz")), "--strip-components=1"], cwd=tmp_path, check=True)
    assert (tmp_path / "docs/operations.md").exists()
    assert (tmp_path / "systemd/coresetd@.service").exists()
    for path in [*tmp_path.glob("bin/*"), *tmp_path.glob("lib/*")]:
        assert os.fsencode(os.path.realpath(sys.prefix)) not in path.read_bytes(), path

    install = [sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--no-deps"]
    subprocess.run([*install, "--target=site-packages", tmp_path], cwd=tmp_path, check=True)
    assert (tmp_path / "site-packages/coreset/py.typed").exists()
    np.save(tmp_path / "rows.npy", rows)
    script = "import coreset; print(coreset.CoresetKMeans(4, thread_count=2).fit('rows.npy').cluster_sizes_.tolist())"
    environment = {"PATH": str(tmp_path / "bin"), "PYTHONPATH": "site-packages"}
    assert (
        json.loads(subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, env=environment)) == [300] * 4
    )
