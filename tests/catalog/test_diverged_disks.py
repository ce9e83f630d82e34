"""After a rollback of every replica of the log, a disk that has seen a lost commit needs `site-accept`."""

import json

import pytest
from fleet import make_rows
from replicated_site import CONFLICT_EXIT_CODE, has_stored_rows, make_table
from restorable_deployment import with_sqlite

import coreset
from harness.product import CommandError
from polling import wait_until

pytestmark = with_sqlite


@pytest.mark.parametrize("decision", ["adopt", "discard"])
@pytest.mark.parametrize("partition", [None, "day"])
def test_diverged_disk_keeps_its_rows_and_blocks_jobs_until_it_is_accepted(deployment, partition, decision):
    deployment.back_up_disks("relay", "main")
    deployment.ingest_rows("a", make_rows(30), partition=partition)
    deployment.restore_disks("relay", "main")
    deployment.expect_blocked_job("a", "has diverged from the catalog.*site-accept")
    with pytest.raises(coreset.DataLossError, match="site-accept"):
        deployment.ingest_rows("a", make_rows(5), partition="later")
    with pytest.raises(CommandError, match="site-accept"):
        deployment.run_site_command("site-collect", "a")
    with pytest.raises(CommandError, match="--adopt or --discard") as refusal:
        deployment.run_site_command("site-accept", "a")
    assert refusal.value.exit_status == CONFLICT_EXIT_CODE
    assert has_stored_rows(deployment.get_disk("a"), 30)

    report = json.loads(deployment.run_site_command("site-accept", "a", json=True, **{decision: "all"}))
    assert [entry["row_count"] for entry in report["objects"]] == [30]
    assert has_stored_rows(deployment.get_disk("a"), 30) == (decision == "adopt")
    deployment.ingest_rows("a", make_rows(5), partition="later")
    assert deployment.count_clustered_rows() == (335 if decision == "adopt" else 305)


def test_lost_ingest_is_not_deleted_by_an_earlier_purge_of_its_name(deployment):
    deployment.ingest_rows("a", make_rows(20), partition="day")
    version = coreset.drop_partitions("day", site="a", config_path=deployment.config_path, purge=True)["version"]
    deployment.back_up_disks("relay", "main")
    deployment.ingest_rows("a", make_rows(30), partition="day", if_version=version)
    deployment.restore_disks("relay", "main")
    deployment.restart_nodes("a")
    deployment.expect_blocked_job("a", "has diverged from the catalog.*site-accept")
    with pytest.raises(CommandError, match=f"--if-version {version}"):
        deployment.run_site_command("site-accept", "a", adopt="all")
    deployment.run_site_command("site-accept", "a", adopt="all", if_version=version)
    assert deployment.count_clustered_rows() == 330


def test_refused_adoption_of_other_columns_keeps_the_rows(deployment):
    deployment.back_up_disks("relay", "main")
    deployment.ingest_rows("a", make_table(30, "xyz"), partition="day")
    deployment.restore_disks("relay", "main")
    deployment.ingest_rows("b", make_table(20, "yxz"), partition="day")
    with pytest.raises(CommandError, match="feature columns differ"):
        deployment.run_site_command("site-accept", "a", adopt="all")
    deployment.restart_nodes("a")
    deployment.expect_blocked_job("a", "has diverged from the catalog.*site-accept")
    assert has_stored_rows(deployment.get_disk("a"), 30)


def test_adopted_late_rows_keep_the_confirmed_ones_that_took_their_name(deployment):
    for holder, options in (("a", {}), ("b", {"replica_of": "a"})):
        deployment.ingest_with_token(holder, 20, partition="day", **options)
    deployment.back_up_disks("relay", "main")
    deployment.stop_node("b")
    deployment.ingest_with_token("a", 30, partition="day", append=True)
    deployment.restore_disks("relay", "main")
    deployment.ingest_with_token("b", 7, partition="day", append=True, replica_of="a")
    deployment.run_site_command("site-accept", "a", adopt="all")
    partitions = deployment.create_client().list_partitions()[0]["partitions"]
    assert {entry["name"]: entry["row_count"] for entry in partitions if "day" in entry["name"]} == {
        "day": 20,
        "+day+00000001": 7,
        "+day+00000002": 30,
    }


def test_adopted_copies_undo_no_drop_or_replacement(deployment):
    client = deployment.create_client()
    for partition, row_count in (("dropped", 20), ("replaced", 30)):
        deployment.ingest_rows("a", make_rows(row_count), partition=partition)
    deployment.run_job()
    coreset.drop_partitions("dropped", site="a", config_path=deployment.config_path)
    deployment.ingest_rows("a", make_rows(7), partition="replaced")
    deployment.back_up_disks("relay", "main")
    client.set_copies(2)
    wait_until(lambda: client.get_copies()["missing_copy_count"] == 0)
    deployment.restore_disks("relay", "main")
    for holder, site in (("a", None), ("b", None), ("b", "a"), ("a", "b")):
        deployment.run_site_command("site-accept", holder, replica_of=site, adopt="all")
    assert deployment.count_clustered_rows() == 307


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no copy of the commit and no witness of it remains")
def test_rollback_of_every_log_replica_and_of_the_only_witness_loses_no_ingest(deployment):
    deployment.back_up_disks("a", "relay", "main")
    deployment.ingest_rows("a", make_rows(30))
    deployment.restore_disks("a", "relay", "main")
    assert sum(version["row_count"] for version in deployment.create_client().list_versions()) == 330
