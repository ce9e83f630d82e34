"""What the commands on a site's host commit, refuse and print."""

import json
import shutil
import subprocess

import numpy as np
import pytest
from fleet import make_rows, write_table

import coreset
from harness.product import BINARY_DIRECTORY
from polling import wait_until


def write_shoppers(path, order):
    rows = make_rows(len(order))[order]
    return write_table(path, shopper=order, x=rows[:, 0], y=rows[:, 1])


def list_holders(fleet, site):
    """Returns each current partition's holders, by name."""
    entry = next(entry for entry in fleet.client.list_partitions() if entry["site"] == site)
    return {partition["name"]: partition["holders"] for partition in entry["partitions"]}


def test_append_of_equal_rows_in_another_order_adds_nothing(fleet, tmp_path):
    for seed in range(3):
        path = write_shoppers(tmp_path / f"{seed}.parquet", np.random.default_rng(seed).permutation(400))
        report = fleet.ingest_rows(fleet.A, path, id_column="shopper")
        assert (report["row_count"], report["added_row_count"]) == (400, 0 if seed else 400)


def test_append_of_the_whole_dataset_in_another_order_adds_nothing(fleet):
    days = [make_rows(200, seed) for seed in range(2)]
    for rows in days:
        fleet.ingest_rows(fleet.A, rows)
    assert fleet.ingest_rows(fleet.A, np.concatenate(days)[::-1].copy())["row_count"] == 400


def test_replica_with_rows_in_another_order_replaces_nothing(fleet, tmp_path):
    options = {"partition": "day", "id_column": "shopper"}
    original = write_shoppers(tmp_path / "original.parquet", np.arange(100))
    fleet.ingest_rows(fleet.A, original, **options)
    reordered = write_shoppers(tmp_path / "reordered.parquet", np.arange(100)[::-1])
    with pytest.raises(coreset.ConflictError, match="another order"):
        fleet.ingest_rows(fleet.B, reordered, replica_of=fleet.A, **options)
    copy = fleet.ingest_rows(fleet.B, original, replica_of=fleet.A, **options)
    assert (copy["version"], copy["added_row_count"], copy["stored_row_count"]) == (1, 0, 100)
    assert list_holders(fleet, fleet.A) == {"day": [fleet.A, fleet.B]}


@pytest.mark.parametrize("is_running", [False, True])
def test_empty_disk_is_no_longer_listed_and_takes_a_copy(fleet, is_running):
    for holder in (fleet.A, fleet.B):
        fleet.ingest_rows(holder, make_rows(100), partition="day", replica_of=fleet.A)
    if is_running:
        fleet.get_disk(fleet.B).rename(fleet.directory / "removed")
    else:
        fleet.replace_disk(fleet.B)
    wait_until(lambda: list_holders(fleet, fleet.A) == {"day": [fleet.A]})
    assert fleet.ingest_rows(fleet.B, make_rows(100), partition="day", replica_of=fleet.A)["version"] == 1
    assert list_holders(fleet, fleet.A) == {"day": [fleet.A, fleet.B]}


def test_host_without_the_daemon_can_drop_but_not_ingest(fleet, tmp_path):
    fleet.ingest_rows(fleet.A, make_rows(100), partition="day")
    host = tmp_path / "administrator"
    shutil.copytree(fleet.directory / "credentials", host / "credentials")
    config_path = shutil.copy(fleet.config_path, host)
    with pytest.raises(coreset.InvalidArgumentError, match="has never opened"):
        coreset.ingest_rows(make_rows(50), site=fleet.C, config_path=config_path)

    report = coreset.drop_partitions("day", site=fleet.A, config_path=config_path, purge=True)
    assert (report["removed_row_count"], report["pending_holders"]) == (100, [fleet.A])
    assert sorted(path.name for path in host.iterdir()) == ["cluster.toml", "credentials"]
    wait_until(lambda: not list(fleet.get_disk(fleet.A).rglob("data-*")))


def test_commands_and_reports_show_one_version_after_a_disk_is_lost(fleet):
    fleet.ingest_everywhere(100, partition="1")
    fleet.ingest_rows(fleet.A, make_rows(50), partition="2")
    fleet.replace_disk(fleet.A)
    assert not fleet.run_json("site-accept", site=fleet.A)["was_diverged"]
    coreset.drop_partitions(["1", "2"], site=fleet.A, config_path=fleet.config_path)
    assert fleet.ingest_rows(fleet.A, make_rows(70), partition="3")["version"] == 4
    assert {version["site"]: version["version"] for version in fleet.run_job()["versions"]}[fleet.A] == 4
    versions = fleet.run_json("site-versions", site=fleet.A)["versions"]
    assert [(version["version"], version["row_count"]) for version in versions] == [(1, 100), (2, 150), (3, 0), (4, 70)]


def test_commands_print_the_rows_that_they_remove(fleet, tmp_path):
    fleet.ingest_rows(fleet.A, make_rows(1500), partition="day")
    np.save(tmp_path / "late.npy", make_rows(100))
    output = fleet.run_command("ingest", tmp_path / "late.npy", site=fleet.A, partition="day")
    assert "added 100 rows, removed 1500 rows" in output
    report = fleet.ingest_rows(fleet.A, make_rows(10), partition="day")
    assert (report["added_row_count"], report["removed_row_count"], report["dropped_partitions"]) == (10, 100, [])
    assert "added 0 rows, removed 10 rows" in fleet.run_command("drop-partition", "day", site=fleet.A)


def test_only_an_absent_partition_is_not_found(fleet):
    fleet.ingest_rows(fleet.A, make_rows(100), partition="day")
    options = {"site": fleet.A, "config_path": fleet.config_path}
    with pytest.raises(coreset.NotFoundError):
        coreset.drop_partitions("typo", **options)
    for name in ("site", "dataset", "replica_of"):
        with pytest.raises(coreset.InvalidArgumentError, match="typo"):
            coreset.drop_partitions("day", **(options | {name: "typo"}))


def test_late_drop_needs_a_new_key_and_a_current_version(fleet):
    options = {"site": fleet.A, "config_path": fleet.config_path}
    fleet.ingest_rows(fleet.A, make_rows(100), partition="day")
    coreset.drop_partitions("day", **options)
    fleet.ingest_rows(fleet.A, make_rows(50), partition="day")
    with pytest.raises(coreset.ConflictError, match="superseded"):
        coreset.drop_partitions("day", **options)
    with pytest.raises(coreset.ConflictError, match="--if-version 0"):
        coreset.drop_partitions("day", key="again", if_version=0, **options)
    assert coreset.drop_partitions("day", key="again", if_version=3, **options)["removed_row_count"] == 50


def test_operator_decides_on_the_rows_that_every_log_has_lost(fleet, tmp_path):
    fleet.ingest_everywhere(100, partition="1")
    with fleet.stop_nodes():
        shutil.copytree(fleet.directory, tmp_path / "backup", ignore=shutil.ignore_patterns("*.sock"))
    fleet.ingest_rows(fleet.A, make_rows(20), partition="2")
    fleet.ingest_rows(fleet.A, make_rows(30), partition="3")
    disk = fleet.get_disk(fleet.A)
    with fleet.stop_nodes():
        disk.rename(tmp_path / "disk")
        shutil.rmtree(fleet.directory)
        (tmp_path / "backup").rename(fleet.directory)
        shutil.rmtree(disk)
        (tmp_path / "disk").rename(disk)

    fleet.expect_refusal("site-accept")
    with pytest.raises(coreset.DataLossError, match="site-accept"):
        fleet.ingest_rows(fleet.A, make_rows(40), partition="4")
    command = [BINARY_DIRECTORY / "coreset", "site-accept", "--config", fleet.config_path, "--site", fleet.A, "--json"]
    listing = subprocess.run(command, capture_output=True, check=False)
    assert listing.returncode == 8
    object_ids = {entry["partition"]: entry["id"] for entry in json.loads(listing.stdout)["objects"]}
    report = fleet.run_json("site-accept", site=fleet.A, discard=object_ids["3"], adopt="all")
    assert [(entry["partition"], entry["state"]) for entry in report["objects"]] == [
        ("2", "adopted"),
        ("3", "discarded"),
    ]
    assert sum(version["row_count"] for version in fleet.run_job()["versions"]) == 320


def test_new_column_names_of_equal_rows_are_no_repetition(fleet, tmp_path):
    duplicate_versions = []
    for names in ("yxz", "xyz", "xyz"):
        path = write_table(tmp_path / "day.parquet", **dict(zip(names, make_rows(20).T, strict=True)))
        duplicate_versions.append(fleet.ingest_rows(fleet.A, path, partition="day")["duplicate_version"])
    assert duplicate_versions == [None, None, 2]
