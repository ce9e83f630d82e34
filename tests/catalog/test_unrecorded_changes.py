"""Changes that the catalog's log does not record."""

import subprocess

import pyarrow as pa
import pytest
from fleet import Fleet, make_rows
from log_cluster import LogCluster

from harness.product import build_command
from polling import wait_until

A = Fleet.A


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the job store has an end without a quorum")
def test_job_that_is_cancelled_without_a_quorum_stays_cancelled_after_a_restore(tmp_path):
    with LogCluster(tmp_path, 2) as cluster:
        cluster.start_nodes()
        cluster.wait_for_members()
        cluster.ingest_rows("site-0", "monday")
        client = cluster.create_client()
        job_id = client.submit_job(2, site_timeout_seconds=3600)["job_id"]  # It waits for site-1.
        cluster.stores["main"].back_up(tmp_path / "backup")
        cluster.kill_nodes(*cluster.relays)
        assert client.cancel_job(job_id)["state"] == "cancelled"
        cluster.kill_nodes("main")
        cluster.stores["main"].restore(tmp_path / "backup")
        cluster.start_nodes(*cluster.relays, "main")
        cluster.ingest_rows("site-1", "monday")
        state = wait_until(lambda: {client.get_job(job_id)["state"]} & {"done", "cancelled"})
        if state != {"cancelled"}:
            pytest.fail(f"job_id={job_id} ran again")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the second deletion is an empty entry")
def test_deleting_a_deleted_dataset_erases_the_files_of_an_interrupted_ingest(fleet):
    def list_pending_holders(**options):
        return fleet.run_json("dataset", "delete", dataset="default", **options)["pending_holders"]

    fleet.ingest_rows(A, make_rows(10))
    wait_until(lambda: not list_pending_holders())
    table = pa.table({"embedding": make_rows(100_000).tolist()})
    with pa.ipc.new_stream(stream := pa.BufferOutputStream(), table.schema) as writer:
        writer.write_table(table)
    command = build_command("ingest", "-", config=fleet.config_path, site=A)
    with subprocess.Popen(command, stdin=subprocess.PIPE) as ingest:
        try:
            ingest.stdin.write(stream.getvalue().to_pybytes()[:-8])  # Without the end-of-stream marker.
            ingest.stdin.flush()
            wait_until(lambda: list(fleet.get_disk(A).rglob("*.rows")))
        finally:
            ingest.kill()
    fleet.set_node_state(A, "cut")
    if not list_pending_holders(key="second"):
        pytest.fail(f"the deletion is complete, although site={A} has not erased its files")
