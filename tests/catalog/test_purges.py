"""A purge erases its rows and labels at every holder, whatever state that holder's disk is in."""

import shutil
import signal

import pytest
from fleet import make_rows
from replicated_site import A, B, C, each_holder, each_kill, make_table
from restorable_deployment import with_sqlite

import coreset
from history.local_cluster import LocalCluster
from polling import wait_until


def list_label_files(site, holder):
    return set(site.fleet.get_disk(holder).rglob("*.labels"))


def assign_labels(site):
    return site.fleet.finish_job(site.fleet.client.assign_labels(site.run_job()["job_id"]))["job_id"]


def test_purge_refuses_jobs_and_reruns_of_its_partition_and_lists_the_done_ones(fleet):
    for day in (1, 2):
        fleet.ingest_everywhere(10 * day, partition=f"day{day}")
    affected_id = fleet.run_job()["job_id"]
    unaffected_id = fleet.run_job(first_partition="day2")["job_id"]
    fleet.set_node_state(C, "cut")
    unfinished = fleet.client.submit_job(2)
    wait_until(lambda: fleet.client.get_job(unfinished["job_id"])["blocking_nodes"])

    purge = fleet.ingest_rows(A, make_rows(9), partition="day1", purge=True)
    assert purge["affected_job_ids"] == [affected_id]
    fleet.set_node_state(C, "up")
    for job in (unfinished, fleet.client.rerun_job(affected_id)):
        with pytest.raises(coreset.NotFoundError, match=f"partition=day1 .*site={A}.* purged"):
            fleet.finish_job(job)
    assert fleet.finish_job(fleet.client.rerun_job(unaffected_id))["rerun"]["is_identical"]


@pytest.mark.parametrize("removal", [None, "drop", "replacement"])
@pytest.mark.parametrize("partition", [None, "2"])
def test_purge_at_a_holder_that_never_had_the_partition_erases_it_and_can_be_repeated(site, partition, removal):
    name = partition or "+00000001"
    site.ingest_rows([A], 20, partition=partition)
    site.ingest_rows([A, B], 100, partition="1")
    job_id = site.run_job()["job_id"]
    if removal == "drop":
        site.drop_partition(A, name)
    elif removal:
        site.ingest_rows([A], 100, partition="1", replace=True)
    assert site.has_stored_rows(A, 20)
    for _ in range(2):
        assert site.drop_partition(B, name, purge=True)["affected_job_ids"] == [job_id]
    site.wait_for_erasure(20)
    site.assert_contents({"1": 100})


def test_purge_lists_an_unreachable_holder_until_it_has_erased_the_rows(site):
    site.ingest_rows([A, B], {"1": 100, "2": 20})
    site.fleet.set_node_state(B, "cut")
    assert site.drop_partition(A, "2", purge=True)["pending_holders"] == [B]
    assert (site.has_stored_rows(A, 20), site.has_stored_rows(B, 20)) == (False, True)
    site.fleet.set_node_state(B, "up")
    site.wait_for_erasure(20)
    assert site.has_stored_rows(B, 100)


@pytest.mark.parametrize("partition", ["1", "2"])
@pytest.mark.parametrize("change", ["names", "ids"])
def test_replica_follows_a_purge_that_changes_the_schema(site, change, partition):
    site.ingest_rows([A, B], make_table(100, "xyz", 0), partition="1", id_column="id")
    assert site.has_stored_rows(B, 100)
    table, options = (make_table(20, "uvw", 0), {"id_column": "id"}) if change == "names" else (make_table(20), {})
    site.ingest_rows([A], table, partition=partition, replace=True, purge=True, **options)
    site.wait_for_erasure(100)
    site.ingest_rows([B], table, partition=partition, **options)
    assert site.list_partitions() == {partition: (20, [A, B])}
    site.assert_contents({partition: 20})


@pytest.mark.parametrize("is_first_ingest", [False, True])
@pytest.mark.parametrize("command", ["drop", "second drop", "ingest", "retirement"])
def test_purge_erases_a_killed_ingest_of_rows_that_no_other_holder_had(site, command, is_first_ingest):
    site.ingest_rows([A] if is_first_ingest else [A, B], 100, partition="1")
    if command == "second drop":
        site.drop_partition(A, "1", purge=True)
        site.wait_for_erasure(100)
    with site.pause_ingest(B, 20, partition="1"):
        assert site.has_stored_rows(B, 20)
    if command == "ingest":
        site.ingest_rows([A], 100, partition="1", purge=True)
    elif command == "retirement":
        site.fleet.client.retire_site(A, purge=True)
    else:
        site.drop_partition(A, "1", purge=True)
    site.wait_for_erasure(20)
    site.assert_contents({"1": 100} if command == "ingest" else {})


def test_purge_erases_the_files_of_a_first_ingest_that_has_no_header(site):
    site.ingest_rows([A], 20, partition="1")
    with pytest.raises(coreset.CoresetError, match="finite"):
        site.ingest_rows([B], make_rows(20) * float("nan"), partition="1")
    # Unlike that refused ingest, one that is killed while it reads its input leaves its row file.
    (row_file,) = site.fleet.get_disk(A).rglob("*.rows")
    (dataset_directory,) = site.fleet.get_disk(B).glob("replica-*/dataset-*")
    shutil.copy(row_file, dataset_directory / "data-0123456789abcdef.rows")
    site.drop_partition(A, "1", purge=True)
    site.wait_for_erasure(20)


@pytest.mark.parametrize("options", [{"partition": "1"}, {"replace": True}], ids=str)
def test_purge_of_another_partition_completes_no_killed_ingest(site, options):
    site.ingest_rows([A], {"0": 30, "1": 100})
    site.kill_ingest(B, 20, **options)
    site.drop_partition(A, "0", purge=True)
    site.wait_for_erasure(20)
    assert site.list_partitions() == {"1": (100, [A])}


@each_kill
def test_purge_erases_a_killed_append_of_the_same_file_that_was_replaced(site, is_committed):
    site.kill_ingest(B, 20, is_committed)
    site.ingest_rows([A], 20, partition="1", replace=True)
    site.drop_partition(A, "1", purge=True)
    site.wait_for_erasure(20)


@each_kill
@pytest.mark.parametrize("has_earlier_partition", [False, True])
def test_purge_erases_a_killed_unnamed_replacement_of_the_same_file(site, has_earlier_partition, is_committed):
    site.ingest_rows([A, B], 100)
    earlier_row_counts = {"earlier": 5} if has_earlier_partition else {}
    if has_earlier_partition:
        site.ingest_rows([A], 5, partition="earlier")
    site.kill_ingest(B, 20, is_committed, replace=True)
    site.drop_partition(A, "+00000001")
    site.ingest_rows([A], 3, partition="later")
    site.ingest_rows([A], 20, partition="1")
    site.drop_partition(A, "1", purge=True)
    site.collect_garbage(B)
    assert not site.has_stored_rows(B, 20)
    site.assert_contents({"later": 3} | ({} if is_committed else earlier_row_counts))


@each_holder
@pytest.mark.parametrize("command", ["drop", "retirement"])
def test_purge_reaches_the_rows_and_labels_on_an_older_disk(site, command, holder):
    site.ingest_rows([holder], {"1": 100, "2": 20})
    assign_labels(site)
    site.ingest_rows([A, B], {"1": 100, "2": 20})
    older_disk = site.copy_disk(holder)
    site.ingest_rows([A, B], 3, partition="3")
    site.fleet.replace_disk(holder, older_disk)
    assert list_label_files(site, holder)
    if command == "drop":
        site.drop_partition(A, "2", purge=True)
    else:
        site.fleet.client.retire_site(A, purge=True)
        site.wait_for_erasure(100)
    site.wait_for_erasure(20)
    wait_until(lambda: not list_label_files(site, holder))
    site.assert_contents({"1": 100, "3": 3} if command == "drop" else {})


@pytest.mark.parametrize("holders", [[A], [A, B]], ids=["only holder", "with replica"])
def test_disk_that_is_restored_after_a_purge_erases_the_rows_and_labels_when_its_daemon_starts(site, holders):
    site.ingest_rows(holders, {"1": 100, "2": 20})
    assign_labels(site)
    older_disk = site.copy_disk(A)
    site.drop_partition(A, "2", purge=True)
    site.fleet.replace_disk(A, older_disk)
    site.wait_for_erasure(20)
    wait_until(lambda: not list_label_files(site, A))
    site.assert_contents({"1": 100})


@pytest.mark.parametrize("is_purge_first", [False, True])
@pytest.mark.parametrize("command", ["drop", "retirement"])
def test_older_disk_keeps_no_killed_ingest_of_a_purged_name(site, command, is_purge_first):
    site.ingest_rows([A, B], 100, partition="1")
    site.ingest_rows([A], 30, partition="2")
    initial_disk = site.copy_disk(B)
    with site.pause_ingest(B, 20, partition="2"):
        older_disk = site.copy_disk(B)
    site.fleet.replace_disk(B, initial_disk)
    site.ingest_rows([A, B], 3, partition="3")
    if not is_purge_first:
        site.fleet.replace_disk(B, older_disk)
    if command == "drop":
        site.drop_partition(A, "2", purge=True)
    else:
        site.fleet.client.retire_site(A, purge=True)
    if is_purge_first:
        site.fleet.replace_disk(B, older_disk)
    site.wait_for_erasure(20)
    site.collect_garbage(B)
    assert site.has_stored_rows(B, 100) == (command == "drop")


def test_purge_of_a_lost_partition_lists_its_jobs_and_removes_only_their_labels(site):
    site.ingest_rows([A], 100, partition="1")
    assign_labels(site)
    kept_paths = set(site.fleet.get_disk(A).rglob("*"))
    expected_label_files = list_label_files(site, A)
    site.ingest_rows([A], 20, partition="2")
    job_id = assign_labels(site)
    for path in set(site.fleet.get_disk(A).rglob("data-*")) - kept_paths:
        path.unlink()
    site.drop_partition(A, "2")
    assert len(list_label_files(site, A)) == 2
    affected_job_ids = site.drop_partition(A, "2", purge=True)["affected_job_ids"]
    assert (len(affected_job_ids), job_id in affected_job_ids) == (2, True)
    assert list_label_files(site, A) == expected_label_files


def test_purge_of_an_empty_partition_leaves_the_labels_of_the_others(site):
    site.ingest_rows([A], 100, partition="1")
    site.ingest_rows([A], 0, partition="closed")
    job_id = assign_labels(site)
    site.drop_partition(A, "closed", purge=True)
    assert len(site.fleet.read_labels(job_id, A)["label"]) == 100


def test_export_of_purged_labels_is_refused_while_the_node_is_cut_off(site):
    site.ingest_rows([A], 10, partition="erased")
    job_id = assign_labels(site)
    site.fleet.set_node_state(A, "cut")
    site.drop_partition(B, "erased", purge=True)
    assert list_label_files(site, A)
    with pytest.raises(coreset.CoresetError, match="purged"):
        site.fleet.read_labels(job_id, A)


@with_sqlite
def test_purge_reaches_a_replica_after_its_site_has_moved_to_another_region(deployment):
    deployment.ingest_with_token("a", 10, partition="erased")
    deployment.ingest_with_token("b", 10, partition="erased", replica_of="a")
    deployment.write_config("b")
    relay_address, site_address = map(deployment.get_address, ("standby", "a"))
    with deployment.config_path.open("a") as config:
        config.write(f"""
            [[regions]]
            name = "west"
            relays = [{{ name = "west-relay", address = "{relay_address}", directory = "west-relay" }}]
            sites = [{{ name = "a", address = "{site_address}", directory = "{deployment.get_disk("a")}" }}]""")
    deployment.restart_nodes("main", "relay", "b")
    deployment.run_site_command("drop-partition", "a", "erased", purge=True)
    wait_until(lambda: deployment.count_row_files("b") == 1)


def test_paused_holder_delays_no_purge_at_another_node(tmp_path):
    replicas = {"east/a": "east/b", "west/c": "west/d"}
    # A call to the paused node outlasts the timeout of wait_until.
    options = ["--threads", 1, "--progress-timeout-seconds", 600]
    with LocalCluster(tmp_path / "cluster", [*replicas, *replicas.values()], options) as cluster:
        for dataset, (site, replica) in zip("12", replicas.items(), strict=True):
            for holder in ({"site": site}, {"site": replica, "replica_of": site}):
                coreset.ingest_rows(
                    make_rows(20), partition="day", dataset=dataset, config_path=cluster.config_path, **holder
                )
        replica_directory = cluster.get_store_directory("west/d")
        assert any(replica_directory.rglob("*.rows"))
        cluster.send_signal("east/b", signal.SIGSTOP)
        try:
            for dataset, site in zip("12", replicas, strict=True):
                coreset.drop_partitions("day", purge=True, site=site, dataset=dataset, config_path=cluster.config_path)
            wait_until(lambda: not any(replica_directory.rglob("*.rows")))
        finally:
            cluster.send_signal("east/b", signal.SIGCONT)
        wait_until(lambda: not any(cluster.get_store_directory("east/b").rglob("*.rows")))
