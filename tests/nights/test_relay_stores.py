"""Relays keep a night's rows on their disks, until a purge or the deletion of the last job that used them."""

import json
import re

import numpy as np
import pytest
from fleet import Fleet

from polling import wait_until

DAY_COUNT = 8
DAY_SHAPE = (1500, 16)  # Relays hold such rows exactly, and have one slice per day above 1 MiB.
REMOTE_RELAY = "west-relay-0"


@pytest.fixture
def nights(tmp_path):
    with Fleet(tmp_path) as fleet:
        for day in range(DAY_COUNT):
            ingest_day(fleet, day)
        yield fleet


def make_day_rows(day, site):
    return np.random.default_rng([day, Fleet.SITES.index(site)]).normal(size=DAY_SHAPE).astype(np.float32)


def ingest_day(fleet, day):
    for site in Fleet.SITES:
        fleet.ingest_rows(site, make_day_rows(day, site), partition=str(day))


def run_night(fleet, night, previous=None):
    ingest_day(fleet, night + DAY_COUNT - 1)
    return fleet.run_job(first_partition=str(night), warm_start_job_id=previous and previous["job_id"])


def find_inodes(fleet, day, site):
    """Returns those of the relays' files that have a row of the partition."""
    rows = [row.tobytes() for row in make_day_rows(day, site)[:50]]
    while True:
        try:
            files = {path.stat().st_ino: path.read_bytes() for path in fleet.directory.rglob("slices/*")}
            return {inode for inode, contents in files.items() if any(row in contents for row in rows)}
        except FileNotFoundError:
            continue


def list_pending_purges(fleet):
    return json.loads(fleet.run_command("partitions", json=True))["datasets"][0]["pending_purges"]


def test_restarts_and_deleted_predecessors_keep_the_window_until_its_last_job_is_deleted(nights):
    first = run_night(nights, 0)
    inodes = find_inodes(nights, 3, Fleet.C)
    assert inodes
    assert find_inodes(nights, 0, Fleet.C)
    second = run_night(nights, 1, first)
    wait_until(lambda: not find_inodes(nights, 0, Fleet.C))
    nights.client.delete_job(first["job_id"])
    with nights.stop_nodes():
        pass
    third = run_night(nights, 2, second)
    nights.client.delete_job(second["job_id"])
    wait_until(lambda: nights.count_blobs(first["job_id"]) == 0)
    assert third["plan"]["is_inherited"]
    assert find_inodes(nights, 3, Fleet.C) == inodes

    nights.client.delete_job(third["job_id"])
    wait_until(lambda: {path.name for path in nights.directory.rglob("slices/*")} == {"retention"})


def test_purge_lists_an_unreachable_relay_until_it_has_erased_the_rows(nights):
    second = run_night(nights, 1, run_night(nights, 0))
    assert find_inodes(nights, 1, Fleet.A)
    nights.set_node_state(REMOTE_RELAY, "cut")

    purge = nights.run_json("drop-partition", "0", site=Fleet.A, purge=True)

    assert purge["pending_holders"] == [REMOTE_RELAY]
    assert not find_inodes(nights, 1, Fleet.A)
    assert find_inodes(nights, 1, Fleet.C)
    assert list_pending_purges(nights) == [{"site": Fleet.A, "holder": REMOTE_RELAY}]
    nights.set_node_state(REMOTE_RELAY, "up")
    wait_until(lambda: not list_pending_purges(nights))
    assert not find_inodes(nights, 1, Fleet.C)
    third = run_night(nights, 2, second)
    assert not third["plan"]["is_inherited"]
    assert run_night(nights, 3, third)["plan"]["is_inherited"]


def test_relay_under_a_tight_memory_limit_gives_the_same_result(fleet):
    rows = np.random.default_rng(0).standard_normal((40_000, 64), dtype=np.float32)
    fleet.ingest_rows(Fleet.C, rows)
    options = {"k": 20, "allow_empty_sites": True}
    peak_bytes = fleet.client.estimate_job(**options)["memory_bytes"]["relay"]
    expected_digest = fleet.run_job(**options)["digest"]
    limit_mib = (peak_bytes >> 20) - 1
    with fleet.stop_nodes():
        text = fleet.config_path.read_text()
        fleet.config_path.write_text(re.sub(r"relay_memory_mib = .*", f"relay_memory_mib = {limit_mib}", text))

    assert fleet.run_job(**options)["digest"] == expected_digest
