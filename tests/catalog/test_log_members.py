"""The relays' replicas of the catalog log: outages, lost disks and changes of members."""

import json
import os
import shutil
import signal
import subprocess
import time

import pytest
from log_cluster import LogCluster

from harness.commands import start_cluster
from harness.product import BINARY_DIRECTORY, CommandError, run_command
from polling import wait_until

ON_BOTH_STORES = pytest.mark.parametrize("store_kind", ["sqlite", "postgresql"])
MONDAY, TUESDAY = ("site-0", "monday"), ("site-0", "tuesday")


def test_paused_member_delays_neither_commits_nor_a_restart(tmp_path):
    # No call to the paused relay times out within this test.
    with LogCluster(tmp_path, 4, progress_timeout_seconds=3600) as cluster:
        cluster.start_nodes()
        assert cluster.get_member_states().keys() == {None, "relay-1", "relay-2", "relay-3"}
        cluster.processes["relay-2"].send_signal(signal.SIGSTOP)
        cluster.ingest_rows(*MONDAY)
        cluster.kill_nodes("main")
        cluster.start_nodes("main")
        cluster.ingest_rows(*TUESDAY)
        cluster.processes["relay-2"].send_signal(signal.SIGCONT)
        cluster.wait_for_members()


def test_lost_quorum_stops_commits_but_not_reads(tmp_path):
    with LogCluster(tmp_path, 4) as cluster:
        cluster.start_nodes()
        cluster.ingest_rows(*MONDAY)
        cluster.kill_nodes("relay-1", "relay-2")
        with pytest.raises(CommandError, match=r"without 3 of its 4 members; relay=relay-1: .*; relay=relay-2"):
            cluster.ingest_rows(*TUESDAY, retry_seconds=0)
        assert cluster.list_partitions() == {MONDAY}
        assert "cannot commit, so ingests and new jobs wait" in cluster.run_command("nodes")
        assert "cannot commit to the catalog log" in cluster.get_log_error("main")
        assert cluster.is_ready("main")
        metrics = cluster.send_request("main", "/metrics")[1].splitlines()
        assert "coreset_catalog_log_can_commit 0" in metrics
        assert 'coreset_catalog_replica_current{node="relay-1",role="relay"} 0' in metrics
        store_sample = 'coreset_catalog_replica_current{node="",role="job_store"} 1'
        wait_until(lambda: store_sample in cluster.send_request("main", "/metrics")[1].splitlines())

        cluster.kill_nodes("main")
        cluster.start_nodes("main")
        cluster.wait_for_log_error("main", "relay=relay-1")
        status, body = cluster.send_request("main", "/v1/ready", has_token=False)
        assert status == 503
        assert "catalog log" in body
        assert "relay-1" not in body

        cluster.start_nodes("relay-1")
        cluster.ingest_rows(*TUESDAY)
        assert cluster.list_partitions() == {MONDAY, TUESDAY}


@ON_BOTH_STORES
@pytest.mark.parametrize("region_count", [1, 4])
@pytest.mark.parametrize("fault", ["empty", "older", "damaged"])
def test_replaced_relay_disk_catches_up_and_votes_again(tmp_path, store_kind, region_count, fault):
    with LogCluster(tmp_path, region_count, store_kind) as cluster:
        relay, backup = cluster.relays[-1], tmp_path / "backup"
        cluster.start_nodes()
        cluster.ingest_rows(*MONDAY)
        shutil.copytree(cluster.get_disk(relay), backup)
        cluster.ingest_rows(*TUESDAY)
        if fault == "damaged":
            os.truncate(backup / "catalog.replica", 100)
        cluster.replace_disk(relay, None if fault == "empty" else backup)
        cluster.ingest_rows("site-0", "wednesday")
        cluster.wait_for_members()
        # Without the job store, the recovery needs every member relay.
        cluster.kill_nodes("main")
        cluster.start_nodes("spare")
        assert cluster.list_partitions() == {MONDAY, TUESDAY, ("site-0", "wednesday")}


@pytest.mark.parametrize("fault", ["restart", "removed_file", "removed_directory"])
def test_idle_leader_refills_an_empty_relay(tmp_path, fault):
    with LogCluster(tmp_path, 1, log_heartbeat_seconds=0.1) as cluster:
        path = cluster.get_disk("relay-0") / "catalog.replica"
        cluster.start_nodes()
        cluster.ingest_rows(*MONDAY)
        if fault == "restart":
            cluster.replace_disk("relay-0")
        else:
            (path if fault == "removed_file" else path.parent).rename(tmp_path / "removed")
        wait_until(lambda: path.exists() and b"monday" in path.read_bytes())
        cluster.wait_for_members()
        cluster.kill_nodes("main", "relay-0")
        cluster.start_nodes("relay-0", "spare")
        assert cluster.list_partitions() == {MONDAY}


def test_rebuilt_relay_joins_a_job_store_that_is_the_only_member(tmp_path):
    with LogCluster(tmp_path, 1) as cluster:
        cluster.start_nodes()
        cluster.ingest_rows(*MONDAY)
        cluster.kill_nodes("relay-0")
        shutil.rmtree(cluster.get_disk("relay-0"))
        assert "do not restore the job store" in cluster.run_command("catalog-recover", "--lost", "relay-0")
        cluster.stores["main"].back_up(tmp_path / "backup")
        cluster.ingest_rows(*TUESDAY)
        cluster.start_nodes("relay-0")
        wait_until(lambda: cluster.get_member_states() == {None: "current", "relay-0": "current"})
        cluster.kill_nodes("main")
        cluster.stores["main"].restore(tmp_path / "backup")
        cluster.start_nodes("main")
        assert cluster.list_partitions() == {MONDAY, TUESDAY}


def test_log_is_repaired_one_round_timeout_after_a_rollback(tmp_path):
    with LogCluster(tmp_path, 1) as cluster:
        cluster.start_nodes()
        shutil.copytree(cluster.get_disk("relay-0"), tmp_path / "backup")
        cluster.ingest_rows(*MONDAY)
        wait_until(lambda: cluster.get_log_status()["is_repaired"])
        start_time = time.monotonic()
        cluster.replace_disk("relay-0", tmp_path / "backup")
        cluster.wait_for_members()
        wait_until(lambda: cluster.get_log_status()["is_repaired"])
        assert time.monotonic() - start_time >= 10


@ON_BOTH_STORES
@pytest.mark.parametrize("is_leader_restarted", [False, True])
def test_catalog_recover_removes_lost_members(tmp_path, store_kind, is_leader_restarted):
    with LogCluster(tmp_path, 4, store_kind) as cluster:
        cluster.start_nodes()
        cluster.ingest_rows(*MONDAY)
        cluster.kill_nodes("relay-1", "relay-2")
        if is_leader_restarted:
            cluster.kill_nodes("main")
            cluster.start_nodes("main")
            cluster.wait_for_log_error("main", "catalog-recover")
        with pytest.raises(CommandError, match="relay=relay-2"):
            cluster.run_command("catalog-recover", "--lost", "relay-1", "misspelled", retry_seconds=0)

        cluster.run_command("catalog-recover", "--lost", "relay-1", "relay-2")
        cluster.ingest_rows(*TUESDAY)
        assert cluster.list_partitions() == {MONDAY, TUESDAY}
        status = cluster.get_log_status()
        assert [member["relay"] for member in status["members"]] == [None, "relay-3"]
        assert status["warnings"] == ["the configuration allows 4 members; run `coreset catalog-replicas`"]


def test_catalog_recover_without_a_write_quorum_needs_consent(tmp_path):
    with LogCluster(tmp_path, 4) as cluster:
        cluster.start_nodes()
        cluster.ingest_rows(*MONDAY)
        cluster.wait_for_members()
        lost_relays = cluster.relays[1:]
        cluster.kill_nodes(*lost_relays)
        with pytest.raises(CommandError, match=r"3 of .* 4 members are lost.* of 20\d\d-.*--accept-data-loss"):
            cluster.run_command("catalog-recover", "--lost", *lost_relays)
        assert cluster.send_request("main", "/v1/ready")[0] == 200

        cluster.run_command("catalog-recover", "--accept-data-loss", "--lost", *lost_relays)
        cluster.run_command("catalog-replicas", "relay-0")
        cluster.kill_nodes("main")
        cluster.start_nodes("spare")
        cluster.wait_for_log_error("spare", "no later log; relay=relay-1")
        cluster.run_command("catalog-recover", "--lost", *lost_relays)
        assert cluster.list_partitions() == {MONDAY}


def test_catalog_replicas_moves_the_log(tmp_path):
    with LogCluster(tmp_path, 4) as cluster:
        cluster.start_nodes()
        cluster.ingest_rows(*MONDAY)
        with pytest.raises(CommandError, match='no relay named "site-1"'):
            cluster.run_command("catalog-replicas", "site-1")
        cluster.kill_nodes("relay-0")
        with pytest.raises(CommandError, match="cannot change the catalog log's members; relay=relay-0"):
            cluster.run_command("catalog-replicas", "relay-0", retry_seconds=0)
        cluster.ingest_rows(*TUESDAY)

        cluster.start_nodes("relay-0")
        cluster.run_command("catalog-replicas", "relay-0")
        cluster.kill_nodes("main", *cluster.relays[1:])
        cluster.start_nodes("spare")
        cluster.wait_for_log_error("spare", "no later log; relay=relay-1")
        cluster.run_command("catalog-recover", "--lost", *cluster.relays[1:])
        assert cluster.list_partitions() == {MONDAY, TUESDAY}

        cluster.start_nodes(*cluster.relays[1:])
        cluster.run_command("catalog-replicas")
        assert cluster.get_member_states().keys() == {None, *cluster.relays[:-1]}


def test_replica_of_another_cluster_is_reported_and_unchanged(tmp_path):
    (tmp_path / "other").mkdir()
    with LogCluster(tmp_path / "other", 1) as other:
        other.start_nodes()
        other.ingest_rows(*TUESDAY)
    with LogCluster(tmp_path, 4) as cluster:
        cluster.start_nodes()
        cluster.wait_for_members()
        cluster.replace_disk("relay-1", other.get_disk("relay-0"))
        cluster.ingest_rows(*MONDAY)
        cluster.kill_nodes("main")
        cluster.start_nodes("main")
        wait_until(lambda: "another cluster" in cluster.run_command("nodes"))
        assert cluster.list_partitions() == {MONDAY}
        cluster.kill_nodes("main")
        cluster.start_nodes("spare")
        cluster.wait_for_log_error("spare", "different clusters")
        original_bytes = (other.get_disk("relay-0") / "catalog.replica").read_bytes()
        assert (cluster.get_disk("relay-1") / "catalog.replica").read_bytes() == original_bytes


def test_first_start_waits_for_every_relay(tmp_path):
    with LogCluster(tmp_path, 4) as cluster:
        cluster.start_nodes(*cluster.relays[1:], "site-0", "main")
        cluster.wait_for_log_error("main", "cannot create the catalog log")
        cluster.start_nodes("relay-0")
        cluster.ingest_rows(*MONDAY)


@pytest.mark.parametrize("has_state_directory", [False, True])
def test_relay_without_a_directory_uses_the_default(tmp_path, monkeypatch, has_state_directory):
    if has_state_directory:
        monkeypatch.setenv("STATE_DIRECTORY", str(tmp_path / "state"))
    with LogCluster(tmp_path, 1) as cluster:
        text = cluster.relay_config_path.read_text()
        cluster.relay_config_path.write_text(text.replace(f', directory = "{cluster.get_disk("relay-0")}"', ""))
        cluster.start_nodes()
        cluster.ingest_rows(*MONDAY)
    assert (tmp_path / ("state" if has_state_directory else "") / "relays/relay-0/catalog.replica").exists()


def test_relay_with_an_unusable_directory_names_the_key(tmp_path):
    with LogCluster(tmp_path, 1) as cluster:
        (tmp_path / "disks").touch()
        command = [BINARY_DIRECTORY / "coresetd", "relay", "--config", cluster.config_path, "--name", "relay-0"]
        process = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert process.returncode == 1
    assert "set its key `directory`" in process.stderr


def test_local_cluster_reopens_with_fewer_relays(tmp_path):
    for relay_count in (2, 1):
        with start_cluster(tmp_path, regions=2, relays_per_region=relay_count, threads=2) as status:
            log = json.loads(run_command("nodes", config=status["config"], json=True))["catalog_log"]
            assert len(log["members"]) == 1 + 2 * relay_count
