"""An outage of the job store does not count toward the time that a relay has blocked a job."""

import signal
import time

import numpy as np

import coreset
from history.local_cluster import LocalCluster
from history.postgresql import PostgresqlServer
from polling import wait_until


def test_job_continues_after_a_short_link_cut_during_a_store_outage(tmp_path):
    sites = ["r0/a", "r1/b"]
    options = ["--threads", 1, "--link-rtt-ms", 400, "--link-mbit", 0.5, "--postgresql-url"]
    with PostgresqlServer() as server, LocalCluster(tmp_path / "cluster", sites, [*options, server.url]) as cluster:
        for seed, site in enumerate(sites):
            rows = np.random.default_rng(seed).normal(size=(100_000, 16)).astype(np.float32)
            coreset.ingest_rows(rows, site=site, config_path=cluster.config_path)
        client = coreset.Client.from_config(cluster.config_path)
        job_id = client.submit_job(20, site_timeout_seconds=9)["job_id"]
        wait_until(lambda: any(step["step"] == "coreset" for step in client.get_job(job_id)["steps"]))
        time.sleep(1)
        cluster.set_link_state("region", "r1", "cut")
        wait_until(lambda: client.get_job(job_id)["blocking_nodes"])
        server.send_signal(signal.SIGSTOP)
        time.sleep(4)
        cluster.set_link_state("region", "r1", "up")
        time.sleep(8)
        server.send_signal(signal.SIGCONT)
        wait_until(lambda: client.get_job(job_id)["state"] != "running")
        job = client.get_job(job_id)
        assert job["state"] == "done", job["error"]
