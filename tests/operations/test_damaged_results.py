"""A result is damaged in the job store while a client or a running job needs it."""

import http.client
import json
import sqlite3
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import numpy as np
import pytest
from deployment import Deployment
from pausing_proxy import run_pausing_proxy

import coreset
from harness.commands import CommandError, run_command
from polling import wait_until

DATA_LOSS_EXIT_STATUS = 9


def generate_rows(seed: int, row_count: int) -> np.ndarray:
    random = np.random.default_rng(seed)
    return random.normal(10 * random.integers(4, size=(row_count, 1)), size=(row_count, 8)).astype(np.float32)


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[Deployment]:
    with Deployment(tmp_path) as deployment:
        deployment.start_nodes(generate_rows(0, 100_000))
        yield deployment


def invert_checksums(deployment: Deployment, job_id: str, key_pattern: str) -> None:
    """Damages the job's blobs that match `key_pattern`. A second call repairs them."""
    statement = "UPDATE chunks SET checksum = ~checksum WHERE job_id = ? AND key GLOB ?"
    with closing(sqlite3.connect(deployment.directory / "jobs.sqlite", timeout=60)) as store, store:
        assert store.execute(statement, (job_id, key_pattern)).rowcount > 0


@pytest.mark.parametrize("interface", ["command", "python", "points"])
def test_download_of_a_damaged_part_reports_data_loss_until_it_is_repaired(
    deployment: Deployment, interface: str
) -> None:
    client = deployment.create_client(retry_seconds=20)
    job_id = client.wait_for_job(client.submit_job(4)["job_id"])["job_id"]
    expected = client.fetch_output(job_id)
    key_pattern = f"coreset/*/{'?' * 32}/0"
    invert_checksums(deployment, job_id, key_pattern)

    if interface == "command":
        with pytest.raises(CommandError) as error:
            run_command(
                "fetch", job_id, config=deployment.config_path, output_directory=deployment.directory / "output"
            )
        assert error.value.exit_status == DATA_LOSS_EXIT_STATUS
    elif interface == "python":
        with pytest.raises(coreset.DataLossError):
            client.fetch_output(job_id)
    else:
        path = f"/v1/jobs/{job_id}/coreset_points.npy"
        with pytest.raises((http.client.IncompleteRead, OSError)):
            deployment.send_request(path, "api_token")
        status, body = deployment.send_request(path, "api_token")
        assert (status, json.loads(body)["error"]["code"]) == (500, "data_loss")

    assert np.array_equal(client.fetch_centers(job_id), expected.centers)
    invert_checksums(deployment, job_id, key_pattern)
    assert np.array_equal(client.fetch_output(job_id).coreset_points, expected.coreset_points)


@contextmanager
def pause_at_first_checkpoint(deployment: Deployment, done_job_id: str) -> Iterator[threading.Event]:
    """Pauses the traffic to the relay, and sets the event, once another job has a checkpoint.

    Leaving the context kills and restarts the coordinator.
    """
    is_paused, is_killed = threading.Event(), threading.Event()

    def wait_before_forwarding(is_request: bool) -> None:
        statement = "SELECT 1 FROM blobs WHERE job_id <> ? AND key IN ('measure/0', 'sample/0')"
        with closing(sqlite3.connect(deployment.directory / "jobs.sqlite", timeout=60)) as store:
            if not is_request or not store.execute(statement, (done_job_id,)).fetchall():
                return
        is_paused.set()
        is_killed.wait()
        raise ConnectionError

    config, address = deployment.config_path.read_text(), deployment.get_address("relay")
    with run_pausing_proxy(address, wait_before_forwarding) as proxy_address:
        try:
            deployment.config_path.write_text(config.replace(f'"{address}"', f'"{proxy_address}"'))
            deployment.restart_nodes("main")
            yield is_paused
        finally:
            process = deployment.processes.pop("main")
            process.kill()
            process.wait()
            is_killed.set()
    deployment.config_path.write_text(config)
    deployment.restart_nodes("main")


@pytest.mark.parametrize("key_pattern", ["plan", "coreset/*/header/*"])
@pytest.mark.parametrize(("was_damaged", "is_damaged"), [(False, True), (True, False), (True, True)])
def test_resumed_job_reports_data_loss_only_if_the_damage_of_its_inherited_plan_has_changed(
    deployment: Deployment, key_pattern: str, was_damaged: bool, is_damaged: bool
) -> None:
    client = deployment.create_client()
    source_job_id = client.wait_for_job(client.submit_job(4)["job_id"])["job_id"]
    deployment.ingest_rows("b", generate_rows(1, 5_000), partition="new")
    if was_damaged:
        invert_checksums(deployment, source_job_id, key_pattern)

    with pause_at_first_checkpoint(deployment, source_job_id) as is_paused:
        job_id = client.submit_job(4, warm_start_job_id=source_job_id)["job_id"]
        wait_until(is_paused.is_set)
        if is_damaged != was_damaged:
            invert_checksums(deployment, source_job_id, key_pattern)

    if is_damaged != was_damaged:
        with pytest.raises(coreset.DataLossError, match=f"the stored plan of job_id={source_job_id}"):
            client.wait_for_job(job_id)
        job_id = client.submit_job(4, warm_start_job_id=source_job_id)["job_id"]
    client.wait_for_job(job_id)
    assert client.fetch_report(job_id)["plan"]["is_inherited"] == (not is_damaged)
