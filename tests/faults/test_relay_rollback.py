"""A relay whose directory is rolled back during a job has forgotten bytes that it exchanged with its sites."""

import json
import shutil
import signal
import subprocess
import threading

import numpy as np
from log_cluster import LogCluster
from pausing_proxy import run_pausing_proxy

from harness.product import build_command

CHUNK_SIZE_BYTES = 4096
# Falls into the transfer of the site's sample, after the few chunks of the earlier steps.
ROLLBACK_CHUNK_COUNT = 300
RELAY, SITE = "relay-1", "site-1"


def has_session_mark(cluster):
    return any((cluster.get_disk(RELAY) / "session-marks").read_bytes())


def test_report_covers_the_bytes_that_a_rolled_back_relay_has_forgotten(tmp_path):
    backup_directory = tmp_path / "backup"
    is_submitted, lock = threading.Event(), threading.Lock()
    chunk_count = 0

    def roll_back_relay(is_request):
        nonlocal chunk_count
        with lock:
            if is_request or not is_submitted.is_set():
                return
            chunk_count += 1
            if not backup_directory.exists() and has_session_mark(cluster):
                cluster.processes[RELAY].send_signal(signal.SIGSTOP)
                shutil.copytree(cluster.get_disk(RELAY), backup_directory)
                cluster.processes[RELAY].send_signal(signal.SIGCONT)
            if chunk_count == ROLLBACK_CHUNK_COUNT:
                cluster.replace_disk(RELAY, backup_directory)
                raise ConnectionError

    with LogCluster(tmp_path, region_count=2) as cluster:
        site_address = cluster.get_address(SITE)
        proxy_address = cluster.enter_context(run_pausing_proxy(site_address, roll_back_relay, CHUNK_SIZE_BYTES))
        command = build_command("cluster", "proxy", target=proxy_address)
        meter = cluster.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        cluster.callback(meter.kill)
        (meter_address,) = json.loads(meter.stdout.readline())["addresses"]
        cluster.relay_config_path.write_text(cluster.relay_config_path.read_text().replace(site_address, meter_address))
        cluster.start_nodes()
        np.save(tmp_path / "rows.npy", np.random.default_rng(0).standard_normal((100_000, 64), np.float32))
        cluster.run_command("ingest", tmp_path / "rows.npy", site=SITE)
        client = cluster.create_client()
        is_submitted.set()
        job_id = client.submit_job(40, allow_empty_sites=True)["job_id"]
        report = client.fetch_report(client.wait_for_job(job_id)["job_id"])
        meter.terminate()
        carried_bytes = sum(json.loads(meter.stdout.readline()).values())

    assert chunk_count > ROLLBACK_CHUNK_COUNT
    links = [link for link in report["links"] if link["is_site_link"] and link["region"] == "region-1"]
    assert carried_bytes <= sum(link["downstream_bytes"] + link["upstream_bytes"] for link in links)
    assert report["bytes"]["total"] <= report["budget"]["total"]
