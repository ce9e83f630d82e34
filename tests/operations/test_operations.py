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
from deployment import Deployment
from interface_support import REPOSITORY, run_job

import coreset
from harness.product import BINARY_DIRECTORY, run_command


@pytest.fixture
def deployment(tmp_path, rows):
    with Deployment(tmp_path) as deployment:
        deployment.start_nodes(rows[:300])
        yield deployment


def test_certificates_renew_one_node_at_a_time_and_the_token_is_replaced(deployment):
    credentials = deployment.directory / "credentials"
    old_token = (credentials / "api_token").read_text()
    old_client = coreset.Client(
        f"https://{deployment.get_address('main')}", ca_file=credentials / "ca.crt", token=old_token
    )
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

    run_command("site-retire", config=deployment.config_path, site="a")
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
    for path in directory.glob("jobs.sqlite-*"):
        path.unlink()
    (directory / "b").rename(directory / "jobs.sqlite")
    deployment.restart_nodes("main")
    np.testing.assert_array_equal(client.fetch_centers(job_id), centers)
    assert deployment.count_clustered_rows() == 350

    deployment.stop_node("a")
    shutil.rmtree(directory / "data/a")
    (directory / "site-backup").rename(directory / "data/a")
    deployment.restart_nodes("a")
    # The job may start before or after the daemon has reported its disk's contents.
    with pytest.raises(coreset.DeadlineExceededError, match=r"a has no holder|lacks the partitions"):
        run_job(client, site_timeout_seconds=1)
    deployment.ingest_rows("a", rows[300:350])
    assert deployment.count_clustered_rows() == 350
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
