"""Listing many jobs, jobs that expire, and a status request that precedes its cluster."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import coreset
from harness.product import build_command, run_command
from polling import wait_until


def test_list_returns_more_jobs_than_one_page_holds(fleet):
    fleet.ingest_everywhere(10)
    client, job_ids = fleet.client, [fleet.run_job()["job_id"]]
    while len(job_ids) < 1003:
        try:
            job_ids.insert(0, client.recluster_job(job_ids[-1], 1)["job_id"])
        except coreset.ResourceExhaustedError:
            client.wait_for_job(job_ids[0])
    assert [job["job_id"] for job in fleet.run_json("list", all=True)["jobs"]] == job_ids
    for limit in (1, 1000, 1001, 5000):
        assert [job["job_id"] for job in fleet.run_json("list", limit=limit)["jobs"]] == job_ids[:limit]


def test_coordinator_deletes_only_the_jobs_that_have_expired(fleet):
    fleet.ingest_everywhere(100)
    client, source_id = fleet.client, fleet.run_job(4)["job_id"]
    kept_ids = [client.recluster_job(source_id, 2, delete_after_seconds=value)["job_id"] for value in (None, 3600)]
    expiring_ids = [client.recluster_job(source_id, 2, delete_after_seconds=value)["job_id"] for value in (1, 3)]
    wait_until(lambda: not {job["job_id"] for job in client.list_jobs()} & set(expiring_ids))
    with pytest.raises(coreset.NotFoundError):
        client.get_job(expiring_ids[0])
    assert sorted(client.delete_job(source_id)) == sorted(kept_ids)


def test_killed_cost_curve_command_leaves_no_job(fleet):
    fleet.ingest_everywhere(5000)
    job_id = fleet.run_job(500)["job_id"]
    command = build_command("cost-curve", job_id, config=fleet.config_path, k=",".join(map(str, range(1, 500))))
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: fleet.client.list_jobs()[0]["state"] == "running")
        finally:
            process.kill()
    wait_until(lambda: len(fleet.client.list_jobs()) == 1)
    assert fleet.client.delete_job(job_id) == []


def test_cluster_status_waits_for_an_up_command_that_starts_later(tmp_path):
    directory = tmp_path / "cluster"
    with ThreadPoolExecutor() as executor:
        status = executor.submit(run_command, "cluster", "status", directory=directory, json=True)
        time.sleep(1)
        with coreset.LocalCluster(directory, site_count=1, thread_count=1):
            assert [node["role"] for node in json.loads(status.result())["nodes"]] == ["coordinator", "relay", "site"]
