"""Damage to a relay's slices while a job uses them changes no result, and ends no process."""

import os
import threading

import numpy as np
import pytest
from deployment import Deployment
from pausing_proxy import run_pausing_proxy

PAGE_SIZE_BYTES = 4096


def overwrite_pages(path):
    with path.open("r+b") as file:
        for offset in range(0, path.stat().st_size, 4 * PAGE_SIZE_BYTES):
            os.pwrite(file.fileno(), np.random.default_rng(offset).bytes(PAGE_SIZE_BYTES), offset)


def truncate_file(path):
    os.truncate(path, 0)


@pytest.mark.parametrize("step", ["anchors", "refine"])
@pytest.mark.parametrize("damage_file", [overwrite_pages, truncate_file])
def test_slices_that_are_damaged_before_a_step_are_fetched_again(tmp_path, step, damage_file):
    random = np.random.default_rng(0)
    rows = random.normal(scale=3, size=(8, 40))[random.integers(0, 8, 30_000)] + random.normal(size=(30_000, 40))
    is_armed, damaged_paths, lock = threading.Event(), [], threading.Lock()

    def damage_before_step(is_request):
        with lock:
            if not is_request or not is_armed.is_set() or damaged_paths:
                return
            job = client.get_job(client.list_jobs()[0]["job_id"])
            if job["state"] == "running" and step in [entry["step"] for entry in job["steps"]]:
                damaged_paths.extend(tmp_path.glob("data/relay/slices/*-*"))
                for path in damaged_paths:
                    try:
                        damage_file(path)
                    except FileNotFoundError:
                        continue

    with (
        Deployment(tmp_path) as deployment,
        run_pausing_proxy(deployment.get_address("relay"), damage_before_step) as proxy_address,
    ):
        deployment.start_nodes(rows.astype(np.float32))
        config = deployment.config_path.read_text()
        deployment.config_path.write_text(config.replace(deployment.get_address("relay"), proxy_address))
        deployment.restart_nodes("main")
        try:
            client = deployment.create_client()
            expected = client.wait_for_job(client.submit_job(8, epsilon=0.1)["job_id"])
            is_armed.set()
            actual = client.wait_for_job(client.submit_job(8, epsilon=0.1)["job_id"], timeout_seconds=120)
            steps = client.fetch_report(actual["job_id"])["steps"]
        finally:
            deployment.processes["main"].kill()

        assert damaged_paths
        assert "relay" in {interval["node"] for entry in steps for interval in entry["blocked_intervals"]}
        assert actual["result"]["digest"] == expected["result"]["digest"]
        assert deployment.processes["relay"].poll() is None
