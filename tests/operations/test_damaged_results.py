"""A result is damaged in the job store while a client or a running job needs it."""

import http.client
import json
import sqlite3
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from deployment import Deployment

import coreset
from harness.commands import CommandError, run_command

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
