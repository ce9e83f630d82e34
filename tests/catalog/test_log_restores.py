"""A restored, empty, damaged or lost job store loses no commit."""

import json
import shutil
import sqlite3
import subprocess
from contextlib import closing

import numpy as np
import pytest
from log_cluster import LogCluster, PostgresqlStore, SqliteStore

import coreset
from harness.product import CommandError, run_command
from history.postgresql import PostgresqlServer
from polling import wait_until

ON_BOTH_STORES = pytest.mark.parametrize("store_kind", ["sqlite", "postgresql"])


def count_job_rows(cluster, **options):
    return sum(version["row_count"] for version in cluster.run_job(**options)["versions"])


def test_copy_of_all_store_files_omits_no_later_ingest(tmp_path):
    with LogCluster(tmp_path, 2) as cluster:
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        cluster.kill_nodes("main")
        backup = tmp_path / "backup"
        backup.mkdir()
        subprocess.run(["cp", "-a", *tmp_path.glob("main.sqlite*"), backup], check=True)
        cluster.start_nodes("main")
        cluster.ingest_rows("site-1", "monday")
        cluster.kill_nodes("main")
        cluster.stores["main"].erase()
        subprocess.run(["cp", "-a", *backup.iterdir(), tmp_path], check=True)
        cluster.start_nodes("main")
        assert count_job_rows(cluster) == 600


@ON_BOTH_STORES
@pytest.mark.parametrize("region_count", [1, 4])
@pytest.mark.parametrize("fault", ["restored", "empty", "empty_then_restored", "damaged"])
def test_job_store_fault_loses_no_command(tmp_path, store_kind, region_count, fault):
    with LogCluster(tmp_path, region_count, store_kind) as cluster:
        store, site = cluster.stores["main"], cluster.sites[-1]
        cluster.start_nodes()
        cluster.ingest_rows(site, "monday")
        job_id = cluster.run_job()["job_id"]
        store.back_up(tmp_path / "backup")
        cluster.ingest_rows(site, "tuesday", 200)
        cluster.run_command("drop-partition", "monday", site=site)
        cluster.run_command("delete", job_id)
        cluster.kill_nodes("main")

        if fault.startswith("empty"):
            store.erase()
        if fault == "empty_then_restored":
            cluster.start_nodes("main")
            cluster.wait_for_members()
            cluster.kill_nodes("main")
        if fault.endswith("restored"):
            store.restore(tmp_path / "backup")
        if fault == "damaged":
            store.run_statement("UPDATE log_entries SET value = 'damage' WHERE entry_index = 4")
        cluster.start_nodes("main")

        assert cluster.list_partitions() == {(site, "tuesday")}
        assert count_job_rows(cluster) == 200
        with pytest.raises(coreset.NotFoundError):
            cluster.create_client().fetch_report(job_id)
        # The job store is a whole replica again.
        cluster.wait_for_members()
        cluster.kill_nodes("main")
        cluster.replace_disk(cluster.relays[-1])
        cluster.start_nodes("main")
        assert cluster.list_partitions() == {(site, "tuesday")}


def check_job_store_alone_recovers(cluster):
    cluster.ingest_rows("site-0", "tuesday")
    cluster.wait_for_members()
    cluster.kill_nodes("main")
    cluster.replace_disk("relay-0")
    cluster.start_nodes("main")
    assert cluster.list_partitions() == {("site-0", "monday"), ("site-0", "tuesday")}


def zero_root_pages(path, tables, object_type):
    with closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        query = "SELECT (rootpage - 1) * page_size FROM sqlite_schema, pragma_page_size WHERE (tbl_name, type) = (?, ?)"
        offsets = [database.execute(query, (table, object_type)).fetchone()[0] for table in tables]
    with path.open("r+b") as file:
        for offset in offsets:
            file.seek(offset)
            file.write(bytes(4096))


def test_job_stores_replica_is_repaired_although_another_table_is_damaged(tmp_path):
    with LogCluster(tmp_path, 1) as cluster:
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        cluster.run_job()
        cluster.kill_nodes("main")
        zero_root_pages(cluster.stores["main"].path, ["log_entries", "chunks"], "table")
        cluster.start_nodes("main")
        check_job_store_alone_recovers(cluster)


@pytest.mark.parametrize("table", ["log_entries", "log_state"])
@pytest.mark.parametrize("object_type", ["table", "index"])
def test_zeroed_page_of_the_job_stores_replica_is_repaired(tmp_path, table, object_type):
    with LogCluster(tmp_path, 1) as cluster:
        path = cluster.stores["main"].path
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        report = cluster.run_job()
        cluster.kill_nodes("main")
        zero_root_pages(path, [table], object_type)

        cluster.start_nodes("main")
        assert cluster.create_client().fetch_report(report["job_id"])["digest"] == report["digest"]
        check_job_store_alone_recovers(cluster)


def test_coordinator_leads_while_a_backup_reads_the_job_store_after_a_purge(tmp_path):
    with LogCluster(tmp_path, 1) as cluster:
        cluster.start_nodes()
        for partition in ("monday", "tuesday"):
            cluster.ingest_rows("site-0", partition)
        cluster.run_command("drop-partition", "--purge", "monday", site="site-0")
        with closing(sqlite3.connect(cluster.stores["main"].path)) as reader:
            reader.execute("BEGIN")
            reader.execute("SELECT count(*) FROM jobs").fetchall()
            cluster.kill_nodes("main")
            cluster.start_nodes("main")
            assert count_job_rows(cluster) == 300


@pytest.mark.xfail(strict=True, reason="the missing relay may have a job deletion that a restored job store lacks")
def test_restarted_coordinator_serves_results_while_one_of_two_relays_is_down(tmp_path):
    with LogCluster(tmp_path, 2) as cluster:
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        job_id = cluster.run_job()["job_id"]
        cluster.kill_nodes("main", "relay-1")
        cluster.start_nodes("main")
        wait_until(lambda: cluster.is_ready("main") or cluster.get_log_error("main"))
        assert cluster.send_request("main", f"/v1/jobs/{job_id}/report.json")[0] == 200


@ON_BOTH_STORES
def test_loss_of_the_leaders_region_loses_no_command(tmp_path, store_kind):
    with LogCluster(tmp_path, 4, store_kind) as cluster:
        cluster.start_nodes()
        # The last commits are on no more than a write quorum.
        cluster.ingest_rows("site-0", "monday")
        cluster.kill_nodes("relay-3")
        for site in cluster.sites[1:]:
            cluster.ingest_rows(site, "monday")
        cluster.kill_nodes("main", "relay-0", "site-0")
        cluster.start_nodes("relay-3", "spare")

        assert cluster.list_partitions() == {(site, "monday") for site in cluster.sites}
        cluster.ingest_rows("site-1", "tuesday")
        assert count_job_rows(cluster, excluded_sites=["site-0"]) == 1200

        cluster.start_nodes("relay-0", "main")
        cluster.wait_for_log_error("main", "has replaced its job store")
        assert cluster.send_request("main", "/v1/ready")[0] == 503
        assert cluster.send_request("spare", "/v1/ready")[0] == 200

        cluster.kill_nodes("spare")
        cluster.run_command("catalog-recover", "--discard-successor")
        assert ("site-1", "tuesday") in cluster.list_partitions()


@ON_BOTH_STORES
def test_running_leader_stands_by_for_another_job_store(tmp_path, store_kind):
    with LogCluster(tmp_path, 2, store_kind) as cluster:
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        old_config_path = shutil.copy(cluster.config_path, tmp_path / "old.toml")
        cluster.start_nodes("spare")
        cluster.ingest_rows("site-0", "tuesday")

        with pytest.raises(CommandError):
            run_command("drop-partition", "monday", site="site-0", config=old_config_path, retry_seconds=1)
        cluster.wait_for_log_error("main", "has replaced its job store")
        assert cluster.list_partitions() == {("site-0", "monday"), ("site-0", "tuesday")}


def test_idle_leader_stands_by_for_another_job_store(tmp_path):
    with LogCluster(tmp_path, 2, log_heartbeat_seconds=0.1) as cluster:
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        cluster.start_nodes("spare")
        cluster.wait_for_log_error("main", "has replaced its job store")
        assert not cluster.is_ready("main")


def test_backup_from_before_a_change_of_members_waits_for_the_later_ones(tmp_path):
    with LogCluster(tmp_path, 4) as cluster:
        cluster.start_nodes()
        cluster.run_command("catalog-replicas", "relay-0")
        cluster.stores["main"].back_up(tmp_path / "backup")
        cluster.run_command("catalog-replicas")
        cluster.ingest_rows("site-1", "monday")
        cluster.kill_nodes("main", *cluster.relays[1:])
        cluster.stores["main"].restore(tmp_path / "backup")
        cluster.replace_disk("relay-0")
        cluster.start_nodes("main")
        cluster.wait_for_log_error("main", "no later log; relay=relay-1")
        cluster.start_nodes(*cluster.relays[1:])
        assert cluster.list_partitions() == {("site-1", "monday")}


@pytest.mark.parametrize("is_promoted", [False, True])
def test_former_server_stands_by_after_its_clone_has_led(tmp_path, is_promoted):
    with LogCluster(tmp_path, 1, "postgresql") as cluster:
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        cluster.kill_nodes("main")
        with PostgresqlServer(cluster.stores["main"].server, is_replica=is_promoted) as clone:
            if is_promoted:
                clone.promote_replica()
            cluster.stores["spare"] = PostgresqlStore(clone, "main")
            cluster.start_nodes("spare")
            job_id = cluster.run_job()["job_id"]
            cluster.kill_nodes("spare")

            cluster.start_nodes("main")
            assert not cluster.wait_for_recovery("main")
            cluster.start_nodes("spare")
            assert cluster.create_client().get_job(job_id)["state"] == "done"


@pytest.mark.parametrize("is_promoted", [False, True])
def test_former_server_stands_by_under_an_address_that_has_never_led(tmp_path, is_promoted):
    with LogCluster(tmp_path, 1, "postgresql") as cluster:
        former = cluster.stores["main"]
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        cluster.kill_nodes("main")
        with PostgresqlServer(former.server, is_replica=is_promoted) as clone:
            if is_promoted:
                clone.promote_replica()
            cluster.stores["spare"] = PostgresqlStore(clone, "main")
            cluster.start_nodes("spare")
            job_id = cluster.run_job()["job_id"]
            client = cluster.create_client()

            (former.server.directory / "alias").symlink_to(".")
            former.config = former.config.replace(" user=", "/alias user=")
            cluster.start_nodes("main")
            assert not cluster.wait_for_recovery("main")
            assert client.get_job(job_id)["state"] == "done"


def test_recovery_without_a_relay_needs_consent_to_discard_the_successor(tmp_path):
    with LogCluster(tmp_path, 4) as cluster:
        cluster.start_nodes()
        cluster.wait_for_members()
        cluster.kill_nodes("main")
        cluster.start_nodes("spare")
        cluster.wait_for_members()
        cluster.kill_nodes("spare", "relay-0")
        cluster.start_nodes("main")
        assert not cluster.wait_for_recovery("main")
        with pytest.raises(CommandError, match="--discard-successor"):
            cluster.run_command("catalog-recover", "--lost", "relay-0", retry_seconds=0)
        cluster.run_command("catalog-recover", "--discard-successor", "--lost", "relay-0")
        cluster.ingest_rows("site-1", "monday")


def test_repeated_recovery_of_empty_relays_keeps_the_successor(tmp_path):
    with LogCluster(tmp_path, 4, "postgresql") as cluster:
        cluster.shares_job_store = True
        cluster.start_nodes()
        cluster.ingest_rows("site-1", "monday")
        cluster.wait_for_members()
        with PostgresqlServer(cluster.stores["main"].server, is_replica=False) as successor:
            successor.crash()
            (successor.directory / "data/standby.signal").touch()
            successor.start()
            successor.promote_replica()
            cluster.kill_nodes("main")
            cluster.stores["spare"] = PostgresqlStore(successor, "main")
            cluster.start_nodes("spare")
            job_id = cluster.run_job()["job_id"]
            cluster.wait_for_members()
            cluster.start_nodes("main")
            assert not cluster.wait_for_recovery("main")

            cluster.kill_nodes("relay-1", "relay-2")
            for relay in ("relay-1", "relay-2"):
                shutil.rmtree(cluster.get_disk(relay))
            cluster.start_nodes("relay-1", "relay-2")
            for _ in range(2):
                cluster.run_command("catalog-recover")
                assert not cluster.wait_for_recovery("main")
                assert cluster.create_client().get_job(job_id)["state"] == "done"
                cluster.wait_for_members()


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the backup looks like a former server, and the other address like its successor",
)
def test_coordinator_leads_on_a_restored_server_that_last_led_under_another_address(tmp_path):
    with LogCluster(tmp_path, 1, "postgresql") as cluster:
        server = cluster.stores["main"].server
        (server.directory / "alias").symlink_to(".")
        cluster.shares_job_store = True
        cluster.stores["spare"].config = cluster.stores["main"].config.replace(" user=", "/alias user=")
        cluster.start_nodes()
        cluster.wait_for_members()
        cluster.kill_nodes("main")
        server.write_backup(tmp_path / "backup", is_dump=False)
        cluster.start_nodes("spare")
        cluster.ingest_rows("site-0", "monday")
        cluster.kill_nodes("spare")
        server.restore_backup(tmp_path / "backup")
        cluster.start_nodes("main")
        assert cluster.wait_for_recovery("main"), cluster.get_log_error("main")


def test_former_primary_stands_by_once_the_promoted_server_has_shown_a_job(tmp_path):
    with LogCluster(tmp_path, 1, "postgresql") as cluster:
        server = cluster.stores["main"].server
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        cluster.run_job()
        server.write_backup(tmp_path / "former_primary", is_dump=False)
        server.crash()
        (server.directory / "data/standby.signal").touch()
        server.start()
        server.promote_replica()
        wait_until(lambda: cluster.send_request("main", "/v1/jobs")[0] == 200)
        cluster.kill_nodes("main")
        server.restore_backup(tmp_path / "former_primary")
        cluster.start_nodes("main")
        assert not cluster.wait_for_recovery("main")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every response about jobs waits for the new timeline")
def test_earlier_result_is_served_after_a_promotion_without_a_quorum(tmp_path):
    with LogCluster(tmp_path, 1, "postgresql") as cluster:
        server = cluster.stores["main"].server
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        path = f"/v1/jobs/{cluster.run_job()['job_id']}/report.json"
        cluster.kill_nodes("relay-0")
        server.crash()
        (server.directory / "data/standby.signal").touch()
        server.start()
        server.promote_replica()
        # Unlike a recent report, a listing reads the job store, and so sees the new timeline.
        wait_until(lambda: "cannot use PostgreSQL" not in cluster.send_request("main", "/v1/jobs")[1])
        status, body = cluster.send_request("main", path)
        assert status == 200, body


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a recovery shows that the missing relay has no later log"
)
def test_leader_serves_while_its_only_member_relay_is_empty_and_another_relay_is_down(tmp_path):
    with LogCluster(tmp_path, 2) as cluster:
        cluster.start_nodes()
        cluster.run_command("catalog-replicas", "relay-0")
        cluster.kill_nodes("relay-1")
        cluster.replace_disk("relay-0")

        def has_called_relay():
            status, body = cluster.send_request("main", "/v1/nodes")
            return status != 200 or all(m["state"] == "current" for m in json.loads(body)["catalog_log"]["members"])

        wait_until(has_called_relay)
        assert cluster.is_ready("main")


def test_former_sqlite_file_stands_by_after_its_copy_has_led_at_the_same_path(tmp_path):
    if int(subprocess.check_output(["stat", "--format=%W", tmp_path])) == 0:
        pytest.skip("the file system records no birth times")
    with LogCluster(tmp_path, 1) as cluster:
        volume, original = tmp_path / "volume", tmp_path / "original"
        volume.mkdir()
        cluster.stores["main"] = SqliteStore(volume / "jobs.sqlite")
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        cluster.kill_nodes("main")
        shutil.copytree(volume.rename(original), volume)
        cluster.start_nodes("main")
        cluster.ingest_rows("site-0", "tuesday")
        cluster.kill_nodes("main")
        volume.rename(tmp_path / "copy")
        original.rename(volume)
        cluster.start_nodes("main")
        assert not cluster.wait_for_recovery("main")
        cluster.run_command("catalog-recover", "--discard-successor")
        assert cluster.list_partitions() == {("site-0", "monday"), ("site-0", "tuesday")}


def test_epoch_exceeds_a_promise_from_a_faster_clock(tmp_path):
    with LogCluster(tmp_path, 1) as cluster:
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        cluster.kill_nodes("main")
        cluster.stores["main"].run_statement("UPDATE lease SET epoch = epoch + 86400000")
        cluster.start_nodes("main")
        assert count_job_rows(cluster) == 300
        cluster.kill_nodes("main")
        cluster.start_nodes("spare")
        assert count_job_rows(cluster) == 300


@pytest.mark.parametrize("region_count", [1, 2, 4])
def test_copied_cluster_directory_starts(tmp_path, region_count):
    rows = np.random.default_rng(0).normal(size=(100, 3)).astype(np.float32)
    with coreset.LocalCluster(tmp_path / "original", region_count=region_count, thread_count=2) as cluster:
        site = cluster.site_names[0]
        coreset.ingest_rows(rows, site=site, config_path=cluster.config_path)
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    for name in ("copy", "original"):
        with coreset.LocalCluster(tmp_path / name, thread_count=2) as cluster:
            job = cluster.client.submit_job(2, allow_empty_sites=True)
            assert cluster.client.wait_for_job(job["job_id"])["result"]["point_count"] == len(rows)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the empty file equals the replacement of a lost job store"
)
def test_empty_job_store_at_a_mistyped_path_fails_no_done_job(tmp_path):
    with LogCluster(tmp_path, 1) as cluster:
        cluster.start_nodes()
        cluster.ingest_rows("site-0", "monday")
        job_id = cluster.run_job()["job_id"]
        cluster.kill_nodes("main")
        cluster.stores["main"] = SqliteStore(tmp_path / "mistyped.sqlite")
        cluster.start_nodes("main")
        assert not cluster.wait_for_recovery("main") or cluster.create_client().get_job(job_id)["state"] == "done"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the discarded pages stay allocated")
def test_replica_of_several_pages_is_repaired_although_another_table_is_damaged(tmp_path):
    with LogCluster(tmp_path, 1) as cluster:
        cluster.start_nodes()
        for day in range(30):
            cluster.ingest_rows("site-0", str(day))
        cluster.run_job()
        cluster.kill_nodes("main")
        zero_root_pages(cluster.stores["main"].path, ["log_entries", "chunks"], "table")
        cluster.start_nodes("main")
        wait_until(lambda: cluster.is_ready("main") or "malformed" in cluster.get_log_error("main"))
        assert cluster.is_ready("main"), cluster.get_log_error("main")
