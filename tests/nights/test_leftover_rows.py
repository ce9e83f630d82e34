"""Rows that jobs left at the relays or in the job store are erased with those jobs."""

import json
import re
import shutil
import sqlite3
import subprocess
from contextlib import ExitStack, closing

import numpy as np
import pytest
from log_cluster import LogCluster
from pausing_proxy import run_pausing_proxy
from replicated_site import has_stored_bytes

from polling import wait_until


def make_day_rows(seed):
    """Relays hold such rows exactly."""
    return np.random.default_rng(seed).normal(size=(1500, 16)).astype(np.float32)


def has_day_rows(directory, seed):
    return any(has_stored_bytes(directory, row.tobytes()) for row in make_day_rows(seed)[:20])


def find_slice_directory(fleet):
    return next(fleet.directory.glob("nodes/east-relay*/store/slices"))


def wait_for_release(client, job_id):
    wait_until(lambda: client.get_job(job_id)["is_released"])


def test_relay_erases_purged_rows_beside_a_subdirectory(fleet):
    fleet.ingest_rows(fleet.A, make_day_rows(0), partition="day")
    fleet.run_job(allow_empty_sites=True)
    directory = find_slice_directory(fleet)
    (directory / ".snapshot").mkdir()
    assert fleet.run_json("drop-partition", "day", site=fleet.A, purge=True)["pending_holders"] == []
    assert not has_day_rows(directory, 0)


def test_rows_of_a_dropped_day_leave_the_relay_with_the_next_night_of_another_k(fleet):
    options = {"series": "nightly", "allow_empty_sites": True}
    fleet.ingest_rows(fleet.A, make_day_rows(0), partition="0")
    fleet.run_job(2, **options)
    directory = find_slice_directory(fleet)
    wait_until(lambda: has_day_rows(directory, 0))
    fleet.ingest_rows(fleet.A, make_day_rows(1), partition="1")
    fleet.run_command("drop-partition", "0", site=fleet.A)
    wait_for_release(fleet.client, fleet.run_job(3, **options)["job_id"])
    assert not has_day_rows(directory, 0)


def restart_coordinator(cluster, pattern, replacement):
    """Substitutes `pattern` in its configuration."""
    # SIGTERM releases the lease.
    cluster.processes["main"].terminate()
    cluster.processes["main"].wait()
    cluster.config_path.write_text(re.sub(pattern, replacement, cluster.config_path.read_text()))
    with (log_path := cluster.directory / "main.log").open("w") as log:
        cluster.processes["main"] = subprocess.Popen(cluster.processes["main"].args, stderr=log)
    wait_until(lambda: cluster.is_listening("main", log_path.read_text()) and cluster.is_ready("main"))


def ingest_rows(cluster, site, rows, **options):
    np.save(cluster.directory / "rows.npy", rows.astype(np.float32))
    cluster.run_command("ingest", cluster.directory / "rows.npy", site=site, **options)


@pytest.mark.parametrize("is_deleted", [True, False])
def test_deleted_or_replaced_job_leaves_no_rows_at_the_relay_of_a_region_without_sites(tmp_path, is_deleted):
    with LogCluster(tmp_path, 2) as cluster:
        cluster.start_nodes()
        for seed, site in enumerate(cluster.sites):
            ingest_rows(cluster, site, make_day_rows(seed))
        client = cluster.create_client()
        wait_for_release(client, job_id := cluster.run_job(series="nightly")["job_id"])
        wait_until(lambda: has_day_rows(cluster.get_disk("relay-1") / "slices", 1))
        client.retire_site("site-1")
        cluster.kill_nodes("site-1")
        restart_coordinator(cluster, r'sites = \[\{ name = "site-1".*', "sites = []")
        if is_deleted:
            client.delete_job(job_id)
        else:
            cluster.run_job(series="nightly")
        wait_until(lambda: not has_day_rows(cluster.get_disk("relay-1") / "slices", 1))


def test_erasure_covers_the_anchors_that_a_cancelled_job_inherited(tmp_path):
    """The first night has a distant row, which becomes an anchor in the header of its region."""
    first_job_ids = []

    def list_jobs_with_header():
        with closing(sqlite3.connect(cluster.stores["main"].path, timeout=120)) as database:
            query = "SELECT job_id FROM blobs WHERE key LIKE '%/header/region-0'"
            return {job_id for (job_id,) in database.execute(query)}

    # The second night links the header before it requests the rows of its new day, and so never gets them.
    def check_link(is_request):
        if first_job_ids and list_jobs_with_header() - set(first_job_ids):
            raise ConnectionError

    with ExitStack() as stack:
        cluster = LogCluster(tmp_path, 2)
        proxy_address = stack.enter_context(run_pausing_proxy(cluster.get_address("relay-1"), check_link))
        stack.enter_context(cluster).start_nodes()
        cluster.wait_for_members()
        restart_coordinator(cluster, cluster.get_address("relay-1"), proxy_address)
        random = np.random.default_rng(0)
        means = 3 * random.normal(size=(7, 24))
        for day, row_count in enumerate([5000, 50_000, 5000]):
            for site in cluster.sites:
                rows = random.choice(means, row_count) + random.normal(size=(row_count, 24))
                rows[0] *= 40 if (day, site) == (0, "site-0") else 1
                ingest_rows(cluster, site, rows, partition=day)
        client = cluster.create_client()
        first_job_ids.append(client.submit_job(8, series="nightly", last_partition="1")["job_id"])
        client.wait_for_job(first_job_ids[0])
        job_id = client.submit_job(8, series="nightly", first_partition="1")["job_id"]
        wait_until(lambda: job_id in list_jobs_with_header())
        client.cancel_job(job_id)
        first_job_ids.clear()
        wait_for_release(client, job_id)

        purge = json.loads(cluster.run_command("drop-partition", 0, site="site-0", purge=True, json=True))
        listed_job_ids = purge["affected_job_ids"]
        for listed_job_id in listed_job_ids:
            listed_job_ids += client.delete_job(listed_job_id)
        assert list_jobs_with_header() <= set(listed_job_ids)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the leader does not notice that a relay's slices were restored"
)
def test_restored_relay_erases_purged_rows_or_is_listed_as_pending(tmp_path):
    def list_pending_purges():
        return json.loads(cluster.run_command("partitions", json=True))["datasets"][0]["pending_purges"]

    with LogCluster(tmp_path, 1) as cluster:
        cluster.start_nodes()
        ingest_rows(cluster, "site-0", make_day_rows(0), partition="day")
        wait_for_release(cluster.create_client(), cluster.run_job()["job_id"])
        disk = cluster.get_disk("relay-0")
        wait_until(lambda: has_day_rows(disk, 0))
        cluster.kill_nodes("relay-0")
        shutil.copytree(disk, tmp_path / "backup")
        cluster.start_nodes("relay-0")
        cluster.run_command("drop-partition", "day", site="site-0", purge=True)
        wait_until(lambda: not list_pending_purges() and not has_day_rows(disk, 0))
        cluster.replace_disk("relay-0", tmp_path / "backup")
        cluster.wait_for_members()
        assert list_pending_purges() or not has_day_rows(disk, 0)
