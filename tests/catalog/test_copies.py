"""Copies that the cluster makes and repairs without a command."""

import shutil
from contextlib import suppress

import numpy as np
import pyarrow.parquet as pq
import pytest
from fleet import Fleet, make_rows, write_table

import coreset
from harness.product import run_command
from polling import wait_until

DAY_1, DAY_2 = "2030-01-01", "2030-01-02"


class RackFleet(Fleet):
    """One rack has A and C, and the other B and D. W is alone in its region."""

    A, B, C, D, W = SITES = ("east/a", "east/b", "east/c", "east/d", "west/w")
    FAILURE_DOMAIN_COUNT = 2

    def ingest_day(self, day, row_count=300, **operation_options):
        """Registers files with IDs, weights, a skipped row, and a column that needs an origin."""
        for index, site in enumerate(self.SITES[:4]):
            rows = make_rows(row_count, 10 * index + int(day[-1])).astype(np.float64)
            rows[7, 0] = np.nan
            for part, indexes in enumerate(np.array_split(np.arange(row_count), 2)):
                write_table(
                    self.input_root / site / f"dt={day}" / f"part-{part}.parquet",
                    shopper=[f"{site}-{day}-{row}" for row in indexes],
                    weight=1.0 + indexes % 3,
                    x=rows[indexes, 0],
                    y=rows[indexes, 1] + 1e9,
                )
        options = {"id_column": "shopper", "weight_column": "weight", "skip_invalid_rows": True, "register": True}
        pattern = f"{self.input_root}/{{site}}/dt={day}"
        return self.finish_operation(
            self.client.ingest_files(pattern, regions=["east"], **options, **operation_options)
        )

    def get_holders(self):
        """By site, the nodes that have all of its partitions."""
        return {
            site["site"]: set.intersection(*(set(partition["holders"]) for partition in site["partitions"]))
            for site in self.client.list_partitions()
            if site["partitions"]
        }

    def wait_for_copies(self):
        wait_until(lambda: self.client.get_copies()["missing_copy_count"] == 0)

    def list_files(self, pattern, sites=SITES):
        return [path for site in sites for path in self.get_disk(site).rglob(pattern)]

    def cluster_rows(self):
        return self.run_job(3, excluded_sites=[self.W], seed=1)

    def export_labels(self, job_id, name):
        operation = self.finish_operation(
            self.client.export_labels(job_id, f"{self.output_root}/{name}/{{site}}.parquet")
        )
        tables = [pq.read_table(self.output_root / name / f"{site}.parquet").to_pydict() for site in self.SITES[:4]]
        return tables, {site["site"]: site["holder"] for site in operation["sites"] if "holder" in site}


A, B, C, D, W = RackFleet.SITES


@pytest.fixture
def fleet(tmp_path):
    with RackFleet(tmp_path) as fleet:
        fleet.ingest_day(DAY_1)
        yield fleet


def test_a_lost_rack_changes_no_result_and_its_copies_are_replaced_and_then_evicted(fleet):
    report = fleet.cluster_rows()
    labels = fleet.finish_job(fleet.client.assign_labels(report["job_id"]))
    tables, _ = fleet.export_labels(labels["job_id"], "before")
    output = fleet.run_command("dataset", "set", copy_count=2, dead_node_seconds=2, wait_seconds=100)
    assert "0 copies are missing" in output
    holders = fleet.get_holders()
    assert all(site in names and len(names & {A, C}) == len(names & {B, D}) == 1 for site, names in holders.items())
    assert sorted(name for names in holders.values() for name in names) == sorted(2 * [A, B, C, D])

    for site in (A, C):
        fleet.set_node_state(site, "cut")
    wait_until(lambda: all(names >= {B, D} for names in fleet.get_holders().values()))
    assert fleet.cluster_rows()["digest"] == report["digest"]
    second_labels = fleet.finish_job(fleet.client.assign_labels(report["job_id"]))
    assert second_labels["digest"] == labels["digest"]
    other_tables, exporters = fleet.export_labels(labels["job_id"], "after")
    assert other_tables == tables
    assert exporters.keys() == {A, C}
    # The input is on shared storage.
    operation = fleet.ingest_day(DAY_2, site_timeout_seconds=1)
    assert [site["site"] for site in operation["sites"] if "holder" in site] == [A, C]
    report = fleet.cluster_rows()
    assert report["point_count"] == 8 * 299

    for site in (A, C):
        fleet.set_node_state(site, "up")
    wait_until(lambda: len(fleet.list_files("*.header")) == 16 and fleet.list_files("dataset-*/*.rows", [A]))
    fleet.wait_for_copies()
    wait_until(lambda: all(len(names) == 2 for names in fleet.get_holders().values()))
    assert fleet.cluster_rows()["digest"] == report["digest"]
    assert all(site in names and len(names & {A, C}) == 1 for site, names in fleet.get_holders().items())


def test_another_holder_never_ingests_its_own_files_for_a_site_that_is_down(fleet):
    fleet.client.set_copies(2)
    fleet.wait_for_copies()
    fleet.set_node_state(A, "cut")
    write_table(fleet.input_root / "local" / "rows.parquet", shopper=["s"], weight=[1.0], x=[1.0], y=[1.0])
    options = {"sites": [A], "partition": DAY_2, "id_column": "shopper", "weight_column": "weight"}
    for path, message in (("local", "cannot reach site east/a"), ("{site}/missing", "at holder=.*missing")):
        operation = fleet.client.ingest_files(f"{fleet.input_root}/{path}", site_timeout_seconds=1, **options)
        with pytest.raises(coreset.DeadlineExceededError, match=message):
            fleet.finish_operation(operation)
    assert fleet.list_partition_names()[0] == [DAY_1]


def test_another_holder_only_adds_rows_for_a_site_that_is_down(fleet):
    fleet.client.set_copies(2)
    fleet.wait_for_copies()
    fleet.set_node_state(A, "cut")
    (fleet.input_root / A / "empty").mkdir()
    write_table(fleet.input_root / A / "other" / "rows.parquet", shopper=["s"], weight=[1.0], x=[1.0], y=[1.0])
    options = {"sites": [A], "id_column": "shopper", "weight_column": "weight", "site_timeout_seconds": 1}
    for path, day, should_replace in (("empty", DAY_2, False), ("other", DAY_1, False), ("other", DAY_2, True)):
        pattern = f"{fleet.input_root}/{{site}}/{path}"
        operation = fleet.client.ingest_files(pattern, partition=day, replace=should_replace, **options)
        with pytest.raises(coreset.DeadlineExceededError, match="may only add rows"):
            fleet.finish_operation(operation)
    partitions = fleet.client.list_partitions()[0]["partitions"]
    assert [(partition["name"], partition["row_count"]) for partition in partitions] == [(DAY_1, 299)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mirror equals a complete, smaller day")
def test_partial_mirror_gives_no_partial_day_to_a_site_that_is_down(fleet):
    fleet.client.set_copies(2)
    fleet.wait_for_copies()
    fleet.set_node_state(A, "cut")
    # The site's own host also has part-1.parquet, with as many rows.
    write_table(fleet.input_root / A / "day" / "part-0.parquet", shopper=["s"], weight=[1.0], x=[1.0], y=[1.0])
    options = {"sites": [A], "id_column": "shopper", "weight_column": "weight", "site_timeout_seconds": 60}
    with suppress(coreset.CoresetError):
        fleet.finish_operation(
            fleet.client.ingest_files(f"{fleet.input_root}/{{site}}/day", partition=DAY_2, **options)
        )
    assert DAY_2 not in fleet.list_partition_names()[0]


def test_copies_of_every_storage_mode_give_the_same_job(fleet, tmp_path):
    fleet.run_command("dataset", "set", dataset="modes", copy_count=2)
    run_command(
        "generate",
        output_directory=tmp_path / "generated",
        rows=500,
        dimension=3,
        k=2,
        sites=1,
        region_shares=1,
        on_read=True,
    )
    generated = next(tmp_path.rglob("*.synthetic"))
    np.save(tmp_path / "registered.npy", make_rows(200))
    np.save(tmp_path / "narrow.npy", make_rows(300).astype(np.float16))
    np.save(tmp_path / "wide.npy", make_rows(400))
    (tmp_path / "empty").mkdir()
    inputs = [[generated], [tmp_path / "registered.npy"], [tmp_path / "empty"]]
    inputs.append(
        [tmp_path / "narrow.npy", shutil.copy(generated, tmp_path / "other.synthetic"), tmp_path / "wide.npy"]
    )
    for index, paths in enumerate(inputs):
        fleet.run_command("ingest", *paths, site=A, dataset="modes", partition=index, register=True)
    options = {"dataset": "modes", "allow_empty_sites": True, "seed": 1}
    digest = fleet.run_job(**options)["digest"]
    fleet.run_command("dataset", "show", dataset="modes", wait_seconds=100)
    fleet.set_node_state(A, "cut")
    for path in tmp_path.glob("*.npy"):
        path.unlink()
    assert fleet.run_job(**options)["digest"] == digest


def remove_disk(fleet):
    fleet.get_disk(A).rename(fleet.directory / "removed-disk")
    shutil.rmtree(fleet.input_root / A)


def remove_replica(fleet):
    next(fleet.get_disk(A).glob("replica-*")).rename(fleet.directory / "removed-replica")


def overwrite_byte(pattern):
    def damage_file(fleet):
        with fleet.list_files(f"replica-*/*/{pattern}", [A])[0].open("r+b") as file:
            file.seek(-9, 2)
            byte = file.read(1)
            file.seek(-9, 2)
            file.write(bytes([byte[0] ^ 1]))

    return damage_file


def remove_registered_file(fleet):
    (fleet.input_root / A / f"dt={DAY_1}" / "part-0.parquet").unlink()


def test_each_kind_of_damage_is_repaired_from_the_other_copy(fleet):
    fleet.client.set_copies(2)
    fleet.wait_for_copies()
    patterns = ("*.rows", "*.ids", "*.positions", "*.header")
    for damage_disk in (*map(overwrite_byte, patterns), remove_replica, remove_registered_file, remove_disk):
        earlier_headers = set(fleet.list_files("*.header", [A]))
        damage_disk(fleet)
        wait_until(lambda: set(fleet.list_files("*.header", [A])) - earlier_headers)  # noqa: B023
        fleet.wait_for_copies()
        wait_until(lambda: len(fleet.list_files("replica-*/*/data-*", [A])) == 6)
    wait_until(lambda: len(fleet.list_files("*.rows", [A])) == 2)
    digest = fleet.cluster_rows()["digest"]
    for site in (B, D):
        fleet.set_node_state(site, "cut")
    assert fleet.cluster_rows()["digest"] == digest


def test_a_night_right_after_a_disk_is_emptied_has_all_rows(fleet):
    fleet.client.set_copies(2)
    fleet.wait_for_copies()
    for site in (A, C):
        fleet.get_disk(site).rename(fleet.directory / f"removed-{site[-1]}")
    fleet.ingest_day(DAY_2)
    assert fleet.cluster_rows()["point_count"] == 8 * 299


def test_a_day_that_only_a_dead_node_has_is_ingested_again_and_one_file_never_counts_twice(fleet):
    fleet.client.set_copies(2, dead_node_seconds=40)
    fleet.wait_for_copies()
    (holder,) = fleet.get_holders()[A] - {A}
    fleet.set_node_state(holder, "cut")
    fleet.ingest_day(DAY_2, sites=[A])
    fleet.set_node_state(A, "cut")
    fleet.set_node_state(holder, "up")
    assert fleet.ingest_day(DAY_2, sites=[A], site_timeout_seconds=2)["sites"][0]["holder"] == holder
    fleet.set_node_state(A, "up")
    fleet.wait_for_copies()
    shutil.rmtree(fleet.input_root / A)
    assert fleet.run_job(excluded_sites=[B, C, D, W])["point_count"] == 2 * 299


def test_a_job_waits_for_the_repair_if_each_holder_has_lost_another_day(fleet):
    fleet.ingest_day(DAY_2)
    fleet.client.set_copies(2)
    fleet.wait_for_copies()
    digest = fleet.cluster_rows()["digest"]
    (holder,) = fleet.get_holders()[A] - {A}
    shutil.rmtree(fleet.input_root / A / f"dt={DAY_1}")
    header = next(
        path for path in fleet.list_files("replica-*/*/*.header", [holder]) if DAY_2.encode() in path.read_bytes()
    )
    header.with_suffix(".rows").unlink()
    assert fleet.run_job(3, excluded_sites=[W], seed=2)["point_count"] == 8 * 299
    assert fleet.cluster_rows()["digest"] == digest


def test_repeating_the_ingest_of_a_directory_repairs_a_day_without_an_intact_copy(fleet, tmp_path):
    path = write_table(tmp_path / "dt=1" / "part.parquet", x=np.arange(100.0) / 8)
    fleet.ingest_rows(W, path.parent, dataset="other")
    fleet.run_command("dataset", "set", dataset="other", copy_count=1, wait_seconds=100)
    with fleet.list_files("*.rows", [W])[0].open("r+b") as file:
        file.truncate(4100)
    sites = wait_until(lambda: fleet.client.get_copies("other")["incomplete_sites"])
    assert "undamaged copy of partition=1" in sites[0]["last_error"]
    assert fleet.ingest_rows(W, path.parent, dataset="other")["stored_row_count"] == 100
    assert fleet.client.get_copies("other")["missing_copy_count"] == 0


def test_a_node_that_answers_but_cannot_use_its_disk_is_replaced(fleet):
    fleet.client.set_copies(2, dead_node_seconds=1)
    fleet.wait_for_copies()
    # The repair shows that the node's scans have seen its objects.
    earlier_headers = set(fleet.list_files("*.header", [A]))
    overwrite_byte("*.rows")(fleet)
    wait_until(lambda: set(fleet.list_files("*.header", [A])) - earlier_headers)
    fleet.wait_for_copies()
    disk = fleet.get_disk(A)
    (fleet.directory / "link").symlink_to("/dev/null")
    disk.rename(fleet.directory / "removed-disk")
    (fleet.directory / "link").rename(disk)
    wait_until(lambda: len(fleet.get_holders()[A] - {A}) == 2)


def test_a_purge_reaches_a_transfer_in_flight_and_a_holder_that_returns(fleet):
    fleet.client.set_copies(2)
    fleet.wait_for_copies()
    (holder,) = fleet.get_holders()[A] - {A}
    fleet.set_node_state(holder, "cut")
    outcome = fleet.run_json("drop-partition", DAY_1, site=A, purge=True)
    assert holder in outcome["pending_holders"]
    fleet.set_node_state(holder, "up")
    wait_until(lambda: not fleet.list_files("replica-*/*/data-*", [holder]))

    # Each of the 100 files is a chunk, which takes half a second.
    fleet.client.set_copies(copy_mib_per_second=0.1)
    for part in range(100):
        values = np.arange(2000.0) + 2000 * part
        columns = {"shopper": values.astype(str), "weight": np.ones(2000), "x": values, "y": values}
        write_table(fleet.input_root / "large" / f"part-{part}.parquet", **columns)
    options = {"id_column": "shopper", "weight_column": "weight", "site": A, "partition": DAY_2}
    fleet.run_command("ingest", fleet.input_root / "large", **options)
    wait_until(lambda: fleet.list_files("replica-*/*/*.rows", [holder]))
    assert fleet.client.get_copies()["incomplete_sites"] == [{"site": A, "missing_copy_count": 1, "last_error": None}]
    fleet.run_command("drop-partition", DAY_2, site=A, purge=True)
    wait_until(lambda: not fleet.run_json("partitions")["datasets"][0]["pending_purges"])
    assert not fleet.list_files("replica-*/*/data-*", [holder])


def test_rows_stay_in_their_region_and_a_lower_count_keeps_each_sites_own_copy(fleet):
    fleet.ingest_rows(W, make_rows(10), dataset="other")
    fleet.client.set_copies(2, dataset="other")
    fleet.client.set_copies(3)
    fleet.wait_for_copies()
    assert {len(names) for names in fleet.get_holders().values()} == {3}
    assert f"site {W} lacks 1 copies" in fleet.run_command("partitions", dataset="other")
    with fleet.stop_nodes():
        pass
    assert fleet.client.set_copies(1)["dead_node_seconds"] == 600
    wait_until(lambda: not fleet.list_files("replica-*/*/data-*"))
    assert fleet.get_holders() == {site: {site} for site in (A, B, C, D)}
    for setting in ({"copy_count": 9}, {"copy_mib_per_second": 0}, {"dead_node_seconds": 0}):
        with pytest.raises(coreset.InvalidArgumentError, match=next(iter(setting))):
            fleet.client.set_copies(**setting)


def test_an_output_must_name_the_site_after_normalization(fleet):
    labels = fleet.finish_job(fleet.client.assign_labels(fleet.cluster_rows()["job_id"]))
    with pytest.raises(coreset.InvalidArgumentError, match="lacks"):
        fleet.client.export_labels(labels["job_id"], f"{fleet.output_root}/{{site}}/../all.parquet")
