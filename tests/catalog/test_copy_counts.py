"""What counts as a copy: the answers on which an operator replaces a disk or removes a node."""

import shutil
import subprocess
from contextlib import suppress

import numpy as np
import pytest
from fleet import Fleet, make_rows

from harness.product import CommandError
from polling import wait_until


class RegionFleet(Fleet):
    A, B, Z = SITES = ("east/a", "east/b", "east/z")

    def list_holders(self, site):
        """By partition."""
        (entry,) = (entry for entry in self.client.list_partitions() if entry["site"] == site)
        return {partition["name"]: partition["holders"] for partition in entry["partitions"]}

    def count_missing_copies(self):
        return self.client.get_copies()["missing_copy_count"]

    def set_copy_count(self, copy_count, **options):
        self.run_command("dataset", "set", copy_count=copy_count, wait_seconds=100, **options)

    def save_rows(self, name, row_count=100):
        path = self.directory.parent / f"{name}.npy"
        np.save(path, make_rows(row_count))
        return path

    def count_job_rows(self):
        return self.run_job(allow_empty_sites=True)["point_count"]


A, B, Z = RegionFleet.SITES


@pytest.fixture
def fleet(tmp_path):
    with RegionFleet(tmp_path) as fleet:
        yield fleet


@pytest.mark.parametrize("change", ["deleted", "overwritten", "deleted while stopped"])
def test_a_lost_registered_file_is_repaired_without_a_job(fleet, change):
    path = fleet.save_rows("day")
    fleet.ingest_rows(A, path, partition="1", register=True)
    fleet.set_copy_count(2)
    if change == "deleted":
        path.unlink()
    elif change == "overwritten":
        np.save(path, make_rows(100, seed=1))
    else:
        with fleet.stop_nodes():
            path.unlink()
    wait_until(lambda: list(fleet.get_disk(A).glob("dataset-*/*.rows")))
    fleet.set_copy_count(2)
    with fleet.stop_nodes([A]):
        pass
    assert fleet.count_job_rows() == 100


def test_a_partition_that_only_a_job_pins_needs_its_copies(fleet):
    fleet.ingest_rows(A, make_rows(100), partition="1")
    job_id = fleet.run_job(allow_empty_sites=True)["job_id"]
    fleet.run_command("drop-partition", "1", site=A)
    # The region has three nodes.
    assert fleet.client.set_copies(4)["missing_copy_count"] > 0
    wait_until(lambda: fleet.count_missing_copies() == 1)
    assert "1 copies are missing" in fleet.run_command("partitions")
    fleet.client.delete_job(job_id)
    wait_until(lambda: fleet.count_missing_copies() == 0)


@pytest.mark.parametrize("defect", ["unmounted", "file", "other site"])
def test_a_node_that_starts_with_an_unusable_disk_does_not_count_and_is_replaced(fleet, defect):
    fleet.ingest_rows(A, make_rows(100), partition="1")
    fleet.ingest_rows(B, make_rows(50), partition="1")
    fleet.set_copy_count(2)
    disk = fleet.get_disk(A)
    with fleet.stop_nodes():
        shutil.rmtree(disk)
        if defect == "unmounted":
            disk.symlink_to(fleet.directory / "volume" / "store")
        elif defect == "file":
            disk.touch()
        else:
            shutil.copytree(fleet.get_disk(B), disk)
    assert fleet.count_missing_copies() > 0
    wait_until(lambda: f"holder={A}: " in str(fleet.client.get_copies()["incomplete_sites"]))
    (line,) = (line for line in fleet.run_command("nodes").splitlines() if line.startswith(f"{A} "))
    assert "up, but " in line
    fleet.set_copy_count(2, dead_node_seconds=1)
    assert {B, Z} <= set(fleet.list_holders(A)["1"])


def test_no_copy_is_reported_as_present_from_an_earlier_probe(fleet):
    fleet.ingest_rows(A, make_rows(100), partition="1")
    fleet.set_copy_count(2)
    fleet.set_node_state(A, "cut")
    assert fleet.count_missing_copies() > 0


def test_a_removed_node_is_neither_a_holder_nor_pending_in_a_purge(fleet):
    for partition in "12":
        for node, options in ((A, {}), (B, {"replica_of": A})):
            fleet.ingest_rows(node, make_rows(100, int(partition)), partition=partition, **options)
    with fleet.stop_nodes([A, Z]):
        pass
    assert fleet.list_holders(A) == {"1": [A], "2": [A]}
    fleet.ingest_rows(A, make_rows(30), partition="3")
    assert B not in fleet.run_json("drop-partition", "3", site=A, purge=True)["pending_holders"]
    assert B in fleet.run_json("drop-partition", "1", site=A, purge=True)["pending_holders"]
    wait_until(lambda: not fleet.run_json("partitions")["datasets"][0]["pending_purges"])
    with fleet.stop_nodes([A, B, Z]):
        pass
    wait_until(lambda: len(list(fleet.get_disk(B).rglob("*.rows"))) == 1)


def test_a_replica_at_an_assigned_holder_is_never_surplus(fleet):
    fleet.ingest_rows(A, make_rows(100), partition="1")
    fleet.set_copy_count(3)
    fleet.ingest_rows(B, fleet.save_rows("replica"), partition="1", replica_of=A, register=True)
    fleet.set_copy_count(1)
    # One entry evicts all surplus holders.
    wait_until(lambda: Z not in fleet.list_holders(A)["1"])
    assert fleet.list_holders(A) == {"1": [A, B]}


def test_a_replica_stays_manual_after_its_repair(fleet):
    fleet.ingest_rows(A, make_rows(100), partition="1")
    path = fleet.save_rows("replica")
    fleet.ingest_rows(B, path, partition="1", replica_of=A, register=True)
    fleet.set_copy_count(3)
    path.unlink()
    wait_until(lambda: list(fleet.get_disk(B).rglob("*.rows")))
    fleet.set_copy_count(3)
    fleet.set_copy_count(1)
    wait_until(lambda: Z not in fleet.list_holders(A)["1"])
    assert fleet.list_holders(A) == {"1": [A, B]}


def test_the_first_copy_count_does_not_count_a_file_that_was_lost_before(fleet):
    fleet.ingest_rows(A, make_rows(100), partition="1")
    path = fleet.save_rows("replica")
    fleet.ingest_rows(B, path, partition="1", replica_of=A, register=True)
    # The nodes then confirm their disks in every probe.
    wait_until(lambda: "up, but " not in fleet.run_command("nodes"))
    path.unlink()
    fleet.set_copy_count(2)
    assert list(fleet.get_disk(B).rglob("*.rows"))


def test_an_ingest_moves_to_another_holder_if_the_disk_fails_under_a_running_daemon(fleet):
    fleet.ingest_rows(A, make_rows(100), partition="1")
    fleet.set_copy_count(3)
    disk, link = fleet.get_disk(A), fleet.directory / "link"
    link.symlink_to(fleet.directory / "volume" / "store")

    def replace_disk():
        """Fails if the daemon creates the directory again in between."""
        shutil.rmtree(disk, ignore_errors=True)
        with suppress(IsADirectoryError):
            return link.rename(disk)

    wait_until(replace_disk)
    (fleet.input_root / A).mkdir(parents=True)
    np.save(fleet.input_root / A / "rows.npy", make_rows(50, seed=1))
    operation = fleet.client.ingest_files(f"{fleet.input_root}/{{site}}/rows.npy", sites=[A], partition="2")
    (site,) = fleet.finish_operation(operation)["sites"]
    assert site["holder"] in (B, Z)
    assert site["added_row_count"] == 50


def test_adding_a_backup_to_a_directory_keeps_the_last_copy_of_another_site(fleet, tmp_path):
    fleet.ingest_rows(A, make_rows(100), partition="1")
    with fleet.stop_nodes():
        shutil.copytree(fleet.get_disk(A), tmp_path / "backup")
    fleet.ingest_rows(A, make_rows(50), partition="1", replica_of=B)
    with fleet.stop_nodes():
        next(fleet.get_disk(A).glob("dataset-*/*.rows")).unlink()
        # GNU coreutils 9.2 to 9.4 exit with 1 if they skip a file.
        subprocess.run(["cp", "-an", f"{tmp_path}/backup/.", fleet.get_disk(A)], check=False)
    assert fleet.count_job_rows() == 150


def test_wait_for_copies_covers_every_dataset_unless_one_is_named(fleet):
    # The region has three nodes.
    for dataset, copy_count in (("default", 1), ("other", 4)):
        fleet.ingest_rows(A, make_rows(100), dataset=dataset)
        fleet.run_command("dataset", "set", dataset=dataset, copy_count=copy_count)
    fleet.run_command("dataset", "show", dataset="default", wait_seconds=100)
    with pytest.raises(CommandError, match="missing_copy_count="):
        fleet.run_command("dataset", "show", wait_seconds=0)
    assert [copies["dataset"] for copies in fleet.run_json("dataset", "show")["datasets"]] == ["default", "other"]
