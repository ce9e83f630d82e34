"""A replica whose node has neither replica_of nor the API token follows its site, and cannot change it."""

import http.client
import socket
import sqlite3
import ssl
from contextlib import closing

import numpy as np
import pytest
from fleet import make_rows
from test_holder_deployments import purge_partition
from test_restore import deployment, with_sqlite  # noqa: F401 (a fixture)

import coreset
from harness.product import CommandError, run_command
from polling import wait_until

# ruff: noqa: F811


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number, value):
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def ingest_replica_with_token(deployment):
    deployment.ingest_rows("a", make_rows(20), partition="kept")
    coreset.ingest_rows(make_rows(20), site="b", replica_of="a", partition="kept", config_path=deployment.config_path)


def send_replica_request(deployment, method, route, body=None):
    """Returns the status and body of holder b's request about site a, using b's certificate."""
    credentials = deployment.get_host_directory("b") / "credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.crt")
    context.load_cert_chain(credentials / "nodes/b.pem")
    context.check_hostname = False
    with closing(http.client.HTTPSConnection(deployment.get_address("main"), context=context)) as connection:
        # The coordinator requests a client certificate only for this server name.
        tcp_socket = socket.create_connection((connection.host, connection.port), timeout=60)
        connection.sock = context.wrap_socket(tcp_socket, server_hostname="node.invalid")
        connection.request(method, f"/v1/datasets/default/sites/a/holders/b/{route}", body)
        response = connection.getresponse()
        return response.status, response.read()


def send_replica_record(deployment, fields, route="version"):
    """Sends holder b's recorded version of site a with the encoded SiteRecord `fields`."""
    status, version = send_replica_request(deployment, "GET", "version")
    assert status == 200
    # VersionList.versions and SiteRecord.version are both field 1.
    assert send_replica_request(deployment, "PUT", route, version + fields)[0] == 200


@with_sqlite
@pytest.mark.parametrize("has_purge", [False, True])
def test_recorded_replica_cannot_purge_rows_that_a_done_job_retains(deployment, has_purge):
    ingest_replica_with_token(deployment)
    deployment.ingest_rows("a", make_rows(10), partition="old")
    client = deployment.create_client()
    job_id = client.wait_for_job(client.submit_job(2)["job_id"])["job_id"]
    digest = bytes.fromhex(client.fetch_report(job_id)["versions"][0]["partitions"][-1]["digest"])
    coreset.drop_partitions("old", site="a", config_path=deployment.config_path)
    partition = encode_field(1, b"old") + encode_field(2, digest) + encode_field(9, 2**62)
    send_replica_record(deployment, encode_field(17, partition) if has_purge else b"")
    run_command("site-collect", config=deployment.config_path, site="a")
    assert deployment.count_row_files("a") == 3
    client.wait_for_job(client.rerun_job(job_id)["job_id"])


@with_sqlite
@pytest.mark.parametrize("route", ["version", "reservation"])
@pytest.mark.parametrize("order", [1, 2**64 - 2])
def test_recorded_replica_cannot_block_the_ingests_of_its_site(deployment, order, route):
    ingest_replica_with_token(deployment)
    send_replica_record(deployment, encode_field(11, order), route)
    for row_count in (30, 40):
        deployment.ingest_rows("a", make_rows(row_count), partition="kept")
        assert deployment.count_clustered_rows() == 300 + row_count
    coreset.drop_partitions("kept", site="a", config_path=deployment.config_path, purge=True)
    assert deployment.count_clustered_rows() == 300


def run_replica_ingest(deployment, row_count, **options):
    path = deployment.directory / f"{row_count}.npy"
    np.save(path, make_rows(row_count))
    run_command("ingest", path, config=deployment.config_path, site="b", replica_of="a", **options)


def interrupt_replica_ingest(deployment, row_count, **options):
    with closing(sqlite3.connect(deployment.sqlite_path, timeout=60)) as database:
        database.execute("CREATE TRIGGER fault BEFORE UPDATE ON catalog_sites BEGIN SELECT RAISE(ABORT, 'fault'); END")
        with pytest.raises(CommandError, match="is stored but may not be recorded"):
            run_replica_ingest(deployment, row_count, retry_seconds=0, **options)
        database.execute("DROP TRIGGER fault")


@with_sqlite
def test_replica_that_followed_a_drop_is_no_holder_of_the_next_ingest(deployment):
    ingest_replica_with_token(deployment)
    coreset.drop_partitions("kept", site="a", config_path=deployment.config_path)
    wait_until(lambda: deployment.count_row_files("b") == 1)
    deployment.ingest_rows("a", make_rows(20), partition="kept")
    assert deployment.create_client().list_partitions()[0]["partitions"][-1]["holders"] == ["a"]


@with_sqlite
@pytest.mark.parametrize("row_count", [10, 11], ids=["copy", "other rows"])
def test_purge_erases_an_interrupted_first_ingest(deployment, row_count):
    deployment.ingest_rows("a", make_rows(10), partition="erased")
    interrupt_replica_ingest(deployment, row_count, partition="erased")
    assert deployment.count_row_files("b") == 2
    purge_partition(deployment, "erased")
    wait_until(lambda: deployment.count_row_files("b") == 1)
    with pytest.raises(CommandError, match="purged"):
        run_replica_ingest(deployment, row_count, partition="erased")
    ingest_replica_with_token(deployment)
    assert deployment.count_clustered_rows() == 320


@with_sqlite
def test_purge_erases_an_interrupted_append_that_was_replaced(deployment):
    deployment.ingest_rows("a", make_rows(10), replace=True)
    interrupt_replica_ingest(deployment, 10)
    deployment.ingest_rows("a", make_rows(10), partition="erased", replace=True)
    purge_partition(deployment, "erased")
    wait_until(lambda: deployment.count_row_files("b") == 1)


@with_sqlite
def test_purge_erases_recorded_rows_and_keeps_an_unrelated_interrupted_ingest(deployment):
    deployment.ingest_rows("a", make_rows(10), partition="erased", replace=True)
    expected_row_count = deployment.count_clustered_rows()
    run_replica_ingest(deployment, 10, partition="erased")
    interrupt_replica_ingest(deployment, 40, partition="added", key="load")
    purge_partition(deployment, "erased")
    wait_until(lambda: deployment.count_row_files("b") == 2)
    # The catalog still lists b as a holder of these contents.
    deployment.ingest_rows("a", make_rows(10), partition="erased")
    assert deployment.count_clustered_rows() == expected_row_count
    run_replica_ingest(deployment, 40, partition="added", key="load")
    run_replica_ingest(deployment, 10, partition="erased")
    assert deployment.count_clustered_rows() == expected_row_count + 40


lacks_evidence = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the restored job store has no evidence that the node held the site"
)


@with_sqlite
@pytest.mark.parametrize("row_count", [10, pytest.param(11, marks=lacks_evidence)], ids=["copy", "other rows"])
def test_purge_erases_an_interrupted_first_ingest_that_the_backup_lacks(deployment, row_count):
    deployment.ingest_rows("a", make_rows(10), partition="erased")
    deployment.back_up_job_store()
    interrupt_replica_ingest(deployment, row_count, partition="erased")
    deployment.restore_job_store()
    deployment.create_client().confirm_restore()
    purge_partition(deployment, "erased")
    log_path = deployment.get_host_directory("b") / "log"
    wait_until(lambda: deployment.count_row_files("b") == 1 or "purges of site=a need" in log_path.read_text())
    assert deployment.count_row_files("b") == 1
    assert deployment.count_clustered_rows() == 300


@with_sqlite
@pytest.mark.parametrize(
    ("row_count", "is_restored", "is_permitted"), [(10, True, True), (0, True, False), (10, False, False)]
)
def test_only_a_digest_of_rows_restores_a_reservation(deployment, row_count, is_restored, is_permitted):
    deployment.ingest_rows("a", make_rows(row_count), partition="day")
    client = deployment.create_client()
    digest = bytes.fromhex(client.list_partitions()[0]["partitions"][-1]["digest"])
    if is_restored:
        deployment.back_up_job_store()
        deployment.restore_job_store()
        client.confirm_restore()

    def can_read_retention(digest):
        record = encode_field(11, 2**64 - 2) + encode_field(14, encode_field(2, digest))
        send_replica_request(deployment, "PUT", "reservation", record)
        return send_replica_request(deployment, "GET", "retention")[0] == 200

    assert not can_read_retention(b"")
    assert not can_read_retention(digest[::-1])
    assert can_read_retention(digest) == is_permitted
    for next_row_count in (30, 40):
        deployment.ingest_rows("a", make_rows(next_row_count), partition="day")
    assert deployment.count_clustered_rows() == 340
