"""A replica whose node has neither replica_of nor the API token follows its site, and cannot change it."""

import http.client
import ssl
from contextlib import closing

import numpy as np
import pytest
from fleet import make_rows
from paused_command import pause_ingest
from replicated_site import has_stored_rows
from restorable_deployment import with_sqlite

import coreset
from coreset.transport import PROTOCOL_VERSION
from harness.product import run_command
from polling import wait_until

pytestmark = with_sqlite


def purge_partition(deployment, name):
    deployment.run_site_command("drop-partition", "a", name, purge=True)


def test_replica_follows_a_purge_and_a_retirement_but_cannot_change_its_site(deployment):
    for name, row_count in (("erased", 10), ("kept", 20)):
        deployment.ingest_rows("a", make_rows(row_count), partition=name)
        deployment.ingest_with_token("b", row_count, partition=name, replica_of="a")
    assert deployment.count_row_files("b") == 3
    purge_partition(deployment, "erased")
    wait_until(lambda: deployment.count_row_files("b") == 2)

    replica = {"site": "b", "replica_of": "a", "config_path": deployment.get_host_directory("b") / "cluster.toml"}
    for purge in (False, True):
        with pytest.raises(coreset.PermissionDeniedError, match="replica_of"):
            coreset.drop_partitions("kept", purge=purge, **replica)
        with pytest.raises(coreset.PermissionDeniedError, match="replica_of"):
            coreset.ingest_rows(make_rows(40), partition="kept", purge=purge, **replica)
    assert deployment.count_clustered_rows() == 320
    deployment.create_client().retire_site("a", purge=True)
    wait_until(lambda: deployment.count_row_files("b") == 1)


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("row_count", [10, 11], ids=["copy", "other rows"])
def test_purge_erases_a_killed_first_ingest(deployment, tmp_path, row_count, is_restored):
    deployment.ingest_rows("a", make_rows(10), partition="erased")
    deployment.back_up_job_store()
    np.save(path := tmp_path / "rows.npy", make_rows(row_count))
    disk, options = deployment.get_disk("b"), {"replica_of": "a", "partition": "erased"}
    with pause_ingest(deployment.config_path, disk, path, site="b", **options):
        assert has_stored_rows(disk, row_count)
    if is_restored:
        deployment.restore_job_store()
    purge_partition(deployment, "erased")
    wait_until(lambda: not has_stored_rows(disk, row_count))
    with pytest.raises(coreset.ConflictError, match="purge"):
        deployment.ingest_with_token("b", row_count, **options)
    assert deployment.count_clustered_rows() == 300


def test_export_names_the_missing_permission(deployment, tmp_path):
    coreset.ingest_rows(make_rows(300)[:100], site="b", replica_of="a", config_path=deployment.config_path)
    deployment.stop_node("a")
    client = deployment.create_client()
    job_id = client.wait_for_job(client.assign_labels(deployment.run_job()["job_id"])["job_id"])["job_id"]
    config_path = deployment.get_host_directory("b") / "cluster.toml"
    with pytest.raises(coreset.CoresetError, match="replica_of"):
        coreset.export_labels(job_id, tmp_path / "labels.parquet", site="b", replica_of="a", config_path=config_path)


def test_replica_cannot_import_its_site(deployment):
    deployment.ingest_rows("a", make_rows(10), partition="day")
    deployment.ingest_with_token("b", 10, partition="day", replica_of="a")
    credentials = deployment.directory / "credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.crt")
    context.check_hostname = False
    context.load_cert_chain(credentials / "nodes/b.pem")

    def send_empty_request(route):
        with closing(http.client.HTTPConnection(deployment.get_address("main"))) as connection:
            connection.connect()
            # The server requests a certificate only from a client that sends the nodes' server name.
            connection.sock = context.wrap_socket(connection.sock, server_hostname="node.invalid")
            connection.request(
                "POST", f"/v1/datasets/default/sites/a/holders/b/{route}?protocol_version={PROTOCOL_VERSION}", b""
            )
            return connection.getresponse().status

    assert send_empty_request("catalog") == 200
    assert send_empty_request("import") == 403


def test_assigned_holder_accepts_its_diverged_copy_without_the_token(deployment):
    client = deployment.create_client()
    client.set_copies(2)
    wait_until(lambda: client.get_copies()["missing_copy_count"] == 0)
    deployment.back_up_disks("relay", "main")
    deployment.ingest_rows("a", make_rows(30), partition="day")
    wait_until(lambda: client.get_copies()["missing_copy_count"] == 0)
    deployment.restore_disks("relay", "main")
    for holder, site in (("a", None), ("b", None), ("b", "a"), ("a", "b")):
        config_path = deployment.get_host_directory(holder) / "cluster.toml"
        run_command("site-accept", config=config_path, site=holder, replica_of=site, adopt="all")
    assert deployment.count_clustered_rows() == 330
