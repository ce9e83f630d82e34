"""A restored, damaged or empty job store loses no acknowledged command, and needs no step on a site."""

import os
import re
from contextlib import ExitStack

import pytest
from fleet import make_rows
from replicated_site import CONFLICT_EXIT_CODE, A, B, C, D, each_holder, each_kill, each_removal, make_table
from restorable_deployment import with_postgresql, with_sqlite

import coreset
from history.postgresql import PostgresqlServer
from polling import wait_until


def lose_job_store(site, fault):
    if fault != "empty":
        site.restore_job_store()
    if fault == "restored twice":
        site.restore_job_store()
    if fault == "damaged":
        site.damage_job_store()
    if fault == "empty":
        with site.fleet.stop_nodes():
            for path in site.fleet.directory.glob("jobs.sqlite*"):
                path.unlink()


@pytest.mark.parametrize("fault", ["restored", "restored twice", "damaged", "empty"])
def test_catalog_keeps_every_command_key_and_holder(site, fault):
    site.ingest_rows([A, B], {"kept": 10, "replaced": 11, "dropped": 12, "returned": 13})
    site.back_up_job_store()
    site.ingest_rows([A, B], 15, key="append")
    site.ingest_rows([B], 15, key="again")
    site.ingest_rows([A], 14, partition="dropped-elsewhere")
    for name, row_count in (("added", 20), ("replaced", 21), ("purged", 22)):
        site.ingest_rows([A, B], row_count, partition=name, key=name)
    for node in (A, B):
        site.fleet.set_node_state(node, "cut")  # Neither daemon follows a drop.
    site.drop_partition(A, "returned")
    site.ingest_rows([B], 13, partition="returned", key="return")
    site.drop_partition(B, "dropped-elsewhere")
    site.ingest_rows([B], 31, partition="replaced")
    site.drop_partition(B, "dropped")
    site.drop_partition(B, "purged", purge=True)
    expected = site.get_catalog_entry()

    lose_job_store(site, fault)
    assert site.get_catalog_entry() == expected
    site.wait_for_erasure(22)
    assert site.ingest_rows([A, B], 15, key="again")["added_row_count"] == 0
    for name, row_count in (("replaced", 21), ("purged", 22)):
        with site.expect_conflict("superseded"):
            site.ingest_rows([A], row_count, partition=name, key=name)
    site.assert_contents({"+00000001": 15, "+00000002": 15, "kept": 10, "replaced": 31, "returned": 13, "added": 20})


def test_both_back_ends_keep_every_acknowledged_partition_at_both_holders(deployment):
    deployment.node_keys["b"] = ', replica_of = ["a"]'
    deployment.configure_sites("ab")

    def ingest_at_holders(name, row_count, **options):
        deployment.ingest_rows("a", make_rows(row_count), partition=name, **options)
        deployment.ingest_rows("b", make_rows(row_count), partition=name, replica_of="a")

    ingest_at_holders("replaced", 10)
    ingest_at_holders("returned", 20)
    version = coreset.drop_partitions("returned", site="a", config_path=deployment.config_path, purge=True)["version"]
    deployment.back_up_job_store()
    ingest_at_holders("returned", 20, key="again", if_version=version)
    ingest_at_holders("replaced", 11)
    ingest_at_holders("added", 40)
    deployment.restore_job_store()
    assert deployment.count_clustered_rows() == 371
    wait_until(lambda: [deployment.count_row_files(node) for node in "ab"] == [4, 4])


@with_sqlite
@pytest.mark.parametrize("has_job", [False, True])
def test_job_waits_for_an_ingest_that_snapshots_of_the_job_store_and_its_site_lack(deployment, has_job):
    deployment.back_up_disks("main", "a")
    deployment.ingest_rows("a", make_rows(30))
    if has_job:
        assert deployment.count_clustered_rows() == 330
    deployment.restore_disks("main", "a")
    assert sum(version["row_count"] for version in deployment.create_client().list_versions()) == 330
    # A job that pins before the site has reported its loss is blocked by the site itself.
    list_sites = deployment.create_client().list_partitions
    wait_until(lambda: any(not partition["holders"] for site in list_sites() for partition in site["partitions"]))
    deployment.expect_blocked_job("a", "has no holder in its region with all of the selected partitions")
    deployment.ingest_rows("a", make_rows(30))
    assert deployment.count_clustered_rows() == 330


@with_postgresql
def test_promoted_replica_that_lags_behind_a_synchronous_one_loses_no_ingest(deployment):
    primary = deployment.server
    with PostgresqlServer(primary), PostgresqlServer(primary) as lagging:
        primary.set_parameter("synchronous_standby_names", "*")
        hosts = f"{primary.directory},{lagging.directory}"
        deployment.job_store = f'postgresql_url = "host={hosts} user=coreset dbname=postgres"'
        deployment.configure_sites("ab")
        assert deployment.count_clustered_rows() == 300
        position = primary.run_statement("SELECT pg_current_wal_lsn()")
        wait_until(lambda: lagging.run_statement(f"SELECT pg_last_wal_replay_lsn() >= '{position}'") == "t")
        lagging.set_parameter("primary_conninfo", "")
        wait_until(lambda: not lagging.run_statement("SELECT pid FROM pg_stat_wal_receiver"))
        deployment.ingest_rows("a", make_rows(30))
        assert deployment.count_clustered_rows() == 330

        primary.crash()
        lagging.promote_replica()
        assert deployment.count_clustered_rows() == 330
        primary.start()


@with_postgresql
@pytest.mark.parametrize("fault", ["new timeline", "new server", "empty schema"])
def test_replaced_database_loses_no_ingest(deployment, fault):
    with ExitStack() as stack:
        for row_count in (30, 40):  # Two new servers assign the same object IDs.
            deployment.back_up_job_store()
            deployment.ingest_rows("a", make_rows(row_count))
            deployment.stop_node("main")
            if fault == "empty schema":
                deployment.server.run_statement("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
            elif fault == "new timeline":
                deployment.server = stack.enter_context(PostgresqlServer(deployment.server))
                deployment.server.promote_replica()  # As point-in-time recovery ends.
            else:
                deployment.server = stack.enter_context(PostgresqlServer())
                deployment.load_backup()
            deployment.job_store = f'postgresql_url = "{deployment.server.url}"'
            deployment.write_config("ab")
            deployment.restart_nodes("main")
            assert deployment.count_clustered_rows() == (330 if row_count == 30 else 370)


@with_sqlite
def test_newer_backup_can_be_restored_after_an_older_one(deployment):
    deployment.back_up_job_store()
    older_path = deployment.backup_path.rename(deployment.directory / "older")
    deployment.ingest_rows("a", make_rows(30), partition="1")
    job_id = deployment.run_job()["job_id"]
    deployment.ingest_rows("a", make_rows(20), partition="1")
    deployment.back_up_job_store()
    for path in (older_path, deployment.backup_path):
        deployment.backup_path = path
        deployment.restore_job_store()
        deployment.ingest_rows("a", make_rows(3), partition="2")
        assert deployment.count_clustered_rows() == 323
    client = deployment.create_client()
    assert client.wait_for_job(client.rerun_job(job_id)["job_id"])["rerun"]["is_identical"]


@pytest.mark.parametrize("name", [B, C])
@pytest.mark.parametrize("has_version", [False, True])
def test_job_waits_for_a_site_that_had_no_rows_in_the_backup(site, name, has_version):
    fleet = site.fleet
    site.ingest_rows([A], 100)
    if has_version:
        fleet.ingest_rows(name, make_rows(0))
    site.back_up_job_store()
    fleet.ingest_rows(name, make_rows(30))
    site.restore_job_store()
    fleet.set_node_state(name, "cut")
    fleet.expect_refusal(name, allow_empty_sites=True)
    fleet.set_node_state(name, "up")
    assert site.count_job_rows() == 130


@with_sqlite
@pytest.mark.parametrize("is_retired", [False, True], ids=["excluded", "retired"])
def test_job_omits_no_replica_at_the_stopped_node_of_an_excluded_or_retired_site(deployment, is_retired):
    deployment.configure_sites("abc")
    deployment.ingest_with_token("c", 7)
    deployment.back_up_job_store()
    coreset.ingest_rows(make_rows(300)[:100], site="c", replica_of="a", config_path=deployment.config_path)
    deployment.ingest_with_token("c", 30, partition="day", replica_of="a")
    deployment.stop_node("c")
    deployment.restore_job_store()
    if is_retired:
        deployment.create_client().retire_site("c")
    options = {"excluded_sites": [] if is_retired else ["c"]}
    deployment.expect_blocked_job("a", "cannot reach site c at ", **options)
    deployment.restart_nodes("c")
    assert deployment.run_job(**options)["result"]["point_count"] == 330


@with_sqlite
def test_job_includes_the_replica_of_a_site_that_the_backup_and_the_configuration_lack(deployment):
    deployment.configure_sites("abc")
    deployment.back_up_job_store()
    deployment.ingest_with_token("b", 500, replica_of="c")
    deployment.stop_node("c")
    deployment.configure_sites("ab")
    deployment.restore_job_store()
    assert deployment.count_clustered_rows() == 800


@pytest.mark.parametrize("is_retired", [False, True], ids=["excluded", "retired"])
def test_job_does_not_wait_for_the_silent_node_of_an_excluded_or_retired_site(site, is_retired):
    fleet = site.fleet
    # No call to the silent node times out, so a job that waited for one would never end.
    with fleet.stop_nodes():
        config, count = re.subn(r"(progress_timeout_seconds) = .*", r"\1 = 3600", fleet.config_path.read_text())
        assert count == 1
        fleet.config_path.write_text(config)
    fleet.ingest_everywhere(100)
    if is_retired:
        fleet.client.retire_site(A)
    site.back_up_job_store()
    site.restore_job_store()
    fleet.client.list_jobs()
    fleet.set_node_state(A, "stalled")
    assert fleet.run_job(excluded_sites=[] if is_retired else [A])["point_count"] == 200


def test_job_waits_for_a_site_without_an_ingest_also_after_site_accept(site):
    site.fleet.ingest_rows(B, make_rows(10))
    site.back_up_job_store()
    site.fleet.ingest_rows(C, make_rows(9))
    site.restore_job_store()
    for holder in (A, B):
        site.accept_disk(holder)
    site.fleet.expect_refusal(f"{A} has no version")


@pytest.mark.parametrize("restore_count", [1, 2])
@pytest.mark.parametrize(
    ("stale_source", "options"),
    [
        (100, {"partition": "1"}),
        (100, {"partition": "1", "key": "first"}),
        (100, {"partition": "1", "replace": True}),
        ({"1": 100, "2": 3}, {}),
    ],
    ids=["partition", "key", "replacement", "directory with a new day"],
)
def test_stale_ingest_undoes_no_ingest_of_a_holder_that_the_backup_lacks(site, stale_source, options, restore_count):
    site.fleet.sites = (A, B, C, D)
    with site.fleet.stop_nodes():
        pass
    site.ingest_rows([A, B], 100, **({"partition": "1"} | options))
    site.back_up_job_store()
    site.ingest_rows([D], 20, partition="1")
    for _ in range(restore_count):
        site.restore_job_store()
        with site.expect_conflict("new --key"):
            site.ingest_rows([B], stale_source, **options)
    site.assert_contents({"1": 20})


@pytest.mark.parametrize("disk", ["older", "empty"])
@pytest.mark.parametrize("command", ["partition", "replacement", "purge"])
def test_late_retry_beside_a_restored_disk_undoes_no_command_of_the_newest_disk(site, command, disk):
    options = {"partition": "1", "replace": command == "replacement"}
    expected = {"partition": {"1": 20}, "replacement": {"1": 100, "2": 20}, "purge": {}}[command]
    site.ingest_rows([A, B], 100, **options)
    site.back_up_job_store()
    older_disk = site.copy_disk(A)
    if command == "purge":
        site.drop_partition(A, "1", purge=True)
    else:
        site.ingest_rows([A], 20, partition=max(expected))
    newest_disk = site.copy_disk(A)
    site.restore_job_store()
    site.fleet.replace_disk(A, older_disk if disk == "older" else None)
    for holder in (A, B):
        site.accept_disk(holder)
        with site.expect_conflict("superseded"):
            site.ingest_rows([holder], 100, **options)
    site.fleet.replace_disk(A, newest_disk)
    site.collect_garbage(A)
    site.assert_contents(expected)


@each_kill
def test_killed_copy_undoes_no_overlapping_ingest(site, is_committed):
    site.ingest_rows([B], 100, partition="1")
    site.back_up_job_store()
    with site.pause_ingest(B, 20, partition="1") as ingest:
        site.kill_ingest(A, 100, is_committed, partition="1")
        disk_copy = site.copy_disk(A)
        assert ingest.finish_command() == (CONFLICT_EXIT_CODE if is_committed else 0)
    if is_committed:
        site.ingest_rows([B], 20, partition="1")
    site.restore_job_store()
    site.fleet.replace_disk(A, disk_copy)  # As if the node had been down since the kill.
    site.ingest_rows([A, B], 3, partition="2")
    site.assert_contents({"1": 20, "2": 3})


@each_kill
@pytest.mark.parametrize("is_drop", [False, True], ids=["replacement", "drop"])
def test_ingest_after_a_killed_removal_outlives_a_second_restore(site, is_drop, is_committed):
    site.ingest_rows([A, B], {"1": 100})
    site.back_up_job_store()
    if is_drop:
        site.kill_drop(A, "1", is_committed)
    else:
        site.kill_ingest(A, 20, is_committed, partition="2", replace=True)
    site.restore_job_store()
    replacement_row_counts = {"2": 20} if is_committed and not is_drop else {}
    site.assert_contents(replacement_row_counts if is_committed else {"1": 100})
    if is_committed:
        with site.expect_conflict("new --key"):
            site.ingest_rows([B], {"1": 100})
    site.ingest_rows([B], {"1": 100}, key="again" if is_committed else None)
    site.ingest_rows([B], replacement_row_counts | {"3": 30})
    site.restore_job_store()
    site.collect_garbage(A)
    site.assert_contents({"1": 100, "3": 30} | replacement_row_counts)


@each_holder
def test_append_keeps_the_name_that_a_killed_one_had_predicted(site, holder):
    site.ingest_rows([A, B], 100)
    site.back_up_job_store()
    site.kill_ingest(A, 7, key="killed")
    site.ingest_rows([B], 20, key="acknowledged")
    site.accept_disk(A)
    site.restore_job_store()
    site.accept_disk(holder)
    site.assert_contents({"+00000001": 100, "+00000002": 20})
    site.ingest_rows([A], 20, key="acknowledged")
    site.ingest_rows([A], 7, key="killed")
    site.assert_contents({"+00000001": 100, "+00000002": 20, "+00000003": 7})


def test_appends_on_both_sides_of_a_restore_do_not_replace_each_other(site):
    site.ingest_rows([A, B], 100)
    site.back_up_job_store()
    site.ingest_rows([A], 20)
    site.restore_job_store()
    with site.expect_conflict(r"lacks the current partition=\+00000002"):
        site.ingest_rows([B], 3)
    site.ingest_rows([A], 3)
    site.assert_contents({"+00000001": 100, "+00000002": 20, "+00000003": 3})


@each_holder
def test_catalog_keeps_a_change_of_the_columns(site, holder):
    site.ingest_rows([A], 100, partition="1")
    site.back_up_job_store()
    site.drop_partition(A, "1")
    site.ingest_rows([B], make_table(20, "xyz", 0), partition="2", id_column="id")
    site.restore_job_store()
    site.accept_disk(holder)
    site.assert_contents({"2": 20})
    assert site.run_job()["feature_names"] == ["x", "y", "z"]


@pytest.mark.parametrize(("row_count", "names", "message"), [(20, "yxz", "columns differ"), (10, "xyz", "count twice")])
def test_ingest_that_conflicts_with_one_that_the_backup_lacks_is_refused(site, row_count, names, message):
    site.back_up_job_store()
    site.ingest_rows([A], make_table(10, "xyz", 0), partition="1", id_column="id")
    site.restore_job_store()
    with pytest.raises(coreset.ConflictError, match=message):
        site.fleet.ingest_rows(B, make_table(row_count, names, 0), partition="1", id_column="id")
    site.assert_contents({"1": 10})


@each_removal
@pytest.mark.parametrize("damaged_replica", ["job store", "relay"])
def test_damaged_log_returns_no_rows_of_an_emptied_site(site, damaged_replica, purge):
    site.ingest_rows([A, B], 20, partition="2")
    stale_disk = site.copy_disk(B)
    site.drop_partition(A, "2", purge=purge)
    if damaged_replica == "job store":
        site.damage_job_store()
    else:
        with site.fleet.stop_nodes(), min(site.fleet.directory.rglob("catalog.replica")).open("r+b") as log:
            log.seek(log.seek(0, os.SEEK_END) // 4)
            log.write(b"damaged")
    site.fleet.replace_disk(B, stale_disk)
    site.accept_disk(B)
    site.assert_contents({})
    assert not site.has_stored_rows(B, 20)


@pytest.mark.parametrize("fault", ["restored", "damaged"])
def test_catalog_keeps_a_purging_replacement_that_a_replica_has_missed(site, fault):
    site.ingest_rows([A, B], 100, partition="1")
    site.back_up_job_store()
    site.fleet.set_node_state(B, "cut")
    site.ingest_rows([A], 20, partition="2", replace=True, purge=True)
    site.restore_job_store()
    site.ingest_rows([B, A], 30, partition="3")
    lose_job_store(site, fault)
    site.assert_contents({"2": 20, "3": 30})
    site.wait_for_erasure(100)


@pytest.mark.parametrize("command", ["drop", "ingest"])
def test_catalog_keeps_a_purge_that_changes_no_current_partition(site, command):
    site.ingest_rows([A], 20, partition="2")
    site.ingest_rows([A, B], 100, partition="1")
    report = site.run_job()
    site.ingest_rows([A, B], 3, partition="2")
    if command == "drop":
        site.drop_partition(A, "2")
    site.back_up_job_store()
    site.fleet.set_node_state(A, "cut")
    if command == "drop":
        site.drop_partition(B, "2", purge=True)
    else:
        site.ingest_rows([B], 3, partition="2", purge=True)
    assert site.has_stored_rows(A, 20)
    site.restore_job_store()
    site.wait_for_erasure(20)
    with pytest.raises(coreset.NotFoundError, match="purged"):
        site.rerun_job(report)
    site.assert_contents({"1": 100} if command == "drop" else {"1": 100, "2": 3})


def test_deleted_job_with_purged_rows_stays_deleted(site):
    client = site.fleet.client
    site.ingest_rows([A], 20, partition="day")
    job_id = site.run_job()["job_id"]
    site.back_up_job_store()
    assert site.drop_partition(A, "day", purge=True)["affected_job_ids"] == [job_id]
    client.delete_job(job_id)
    site.restore_job_store()
    client = site.fleet.client
    assert client.list_jobs() == []
    with pytest.raises(coreset.NotFoundError):
        client.fetch_output(job_id)
    assert site.drop_partition(A, "day", purge=True)["affected_job_ids"] == []
    wait_until(lambda: site.fleet.count_blobs(job_id) == 0)


def test_catalog_keeps_a_partition_whose_registered_file_is_away(site, tmp_path):
    table = site.write_days({"1": 100})
    site.back_up_job_store()
    site.ingest_rows([A], table, register=True)
    unmounted = table.rename(tmp_path / "unmounted")
    site.restore_job_store()
    site.collect_garbage(A)
    unmounted.rename(table)
    site.assert_contents({"1": 100})
