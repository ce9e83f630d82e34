"""Ingests of inputs that a site has stored before, after a correction or after damage."""

import numpy as np
import pytest
from fleet import Fleet, make_rows, write_table

import coreset
from harness.product import CommandError

A, B, C = Fleet.SITES


def write_rows(directory, row_count):
    directory.mkdir(parents=True, exist_ok=True)
    np.save(directory / "rows.npy", make_rows(row_count))


def count_job_rows(fleet):
    return fleet.run_job(allow_empty_sites=True)["point_count"]


@pytest.mark.parametrize(("day", "message"), [(1, "would replace the row_count=60"), (2, "partition=1 has rows from")])
def test_subdirectory_of_a_partition_neither_replaces_nor_repeats_its_rows(fleet, tmp_path, day, message):
    month = tmp_path / "data/month=1"
    for number in (1, 2, 3):
        write_rows(month / f"day={number}", 10 * number)
    fleet.run_command("ingest", month.parent, site=A)
    write_rows(month / f"day={day}", 10 * day + 5)
    with pytest.raises(CommandError, match=message):
        fleet.run_command("ingest", month / f"day={day}", site=A)
    assert count_job_rows(fleet) == 60
    fleet.run_command("ingest", month, site=A)
    assert count_job_rows(fleet) == 65


def test_parent_of_partitions_does_not_repeat_their_rows(fleet, tmp_path):
    month = tmp_path / "month=7"
    write_rows(month / "day=1", 10)
    fleet.run_command("ingest", month / "day=1", site=A)
    write_rows(month / "day=1", 15)
    with pytest.raises(CommandError, match="partition=1 has rows from"):
        fleet.run_command("ingest", month, site=A)
    fleet.run_command("ingest", month, site=A, replace=True)
    assert count_job_rows(fleet) == 15


def test_linked_directory_replaces_its_partition_after_a_file_is_removed(fleet, tmp_path):
    write_rows(tmp_path / "export/first", 10)
    write_rows(tmp_path / "export/second", 20)
    (tmp_path / "dt=1").symlink_to(tmp_path / "export")
    fleet.run_command("ingest", tmp_path / "dt=1", site=A)
    (tmp_path / "export/first/rows.npy").unlink()
    fleet.run_command("ingest", tmp_path / "dt=1", site=A)
    assert count_job_rows(fleet) == 20


def write_columns(path, names, row_count=20):
    return write_table(path, **dict(zip(names, make_rows(row_count).T, strict=True)))


def get_feature_names(fleet):
    return "".join(fleet.run_job(allow_empty_sites=True)["feature_names"])


@pytest.mark.parametrize("options", [{"partition": "1"}, {"replace": True}])
def test_corrected_column_names_are_stored(fleet, tmp_path, options):
    path = tmp_path / "day.parquet"
    fleet.run_json("ingest", write_columns(path, "yxz"), site=A, key="first", **options)
    with pytest.raises(CommandError, match=r"status 8:\n.*pass a new --key"):
        fleet.run_json("ingest", write_columns(path, "xyz"), site=A, key="first", **options)
    assert fleet.run_json("ingest", path, site=A, **options)["duplicate_version"] is None
    assert fleet.run_json("ingest", path, site=A, **options)["duplicate_version"] == 2
    fleet.run_json("ingest", write_columns(tmp_path / "next.parquet", "xyz", 30), site=A, partition="2")
    assert get_feature_names(fleet) == "xyz"


@pytest.mark.parametrize("has_later_partition", [False, True])
def test_ingest_repairs_a_damaged_row_for_new_jobs_and_reruns(fleet, tmp_path, has_later_partition):
    write_rows(tmp_path / "data/dt=1", 100)
    fleet.run_command("ingest", tmp_path / "data", site=A)
    job = fleet.run_job(allow_empty_sites=True)
    (path,) = fleet.get_disk(A).rglob("*.rows")
    contents = bytearray(path.read_bytes())
    contents[-1] ^= 1
    path.write_bytes(contents)
    if has_later_partition:
        fleet.ingest_rows(A, make_rows(20), partition="2")
        fleet.run_command("ingest", tmp_path / "data/dt=1", site=A, partition="1")
    else:
        fleet.run_command("ingest", tmp_path / "data", site=A, replace=True)
    assert fleet.finish_job(fleet.client.rerun_job(job["job_id"]))["digest"] == job["digest"]
    assert count_job_rows(fleet) == (120 if has_later_partition else 100)


def test_repeated_append_applies_allow_precision_loss(fleet, tmp_path):
    random = np.random.default_rng(0)
    rows = random.normal(size=(400, 2))
    rows[:, 0] = 1.7e9 + 86400 * random.integers(40, size=400) + 20 * rows[:, 0]
    rows[0, 0] = 0
    np.save(tmp_path / "times.npy", rows)
    fleet.run_command("ingest", tmp_path / "times.npy", site=A)
    with pytest.raises(coreset.CoresetError, match="float32 rounds"):
        fleet.run_job(41, allow_empty_sites=True)
    fleet.run_command("ingest", tmp_path / "times.npy", site=A, allow_precision_loss=True)
    assert fleet.run_job(41, allow_empty_sites=True)["point_count"] == 400


@pytest.mark.parametrize("has_later_partition", [False, True])
def test_rerun_reads_its_copy_if_a_later_registered_file_is_missing(fleet, tmp_path, has_later_partition):
    write_rows(tmp_path / "data", 100)
    fleet.run_command("ingest", tmp_path / "data", site=A, partition="1")
    job = fleet.run_job(allow_empty_sites=True)
    if has_later_partition:
        fleet.ingest_rows(A, make_rows(20), partition="2")
    fleet.run_command("ingest", tmp_path / "data", site=A, partition="1", register=True)
    fleet.run_command("drop-partition", "1", site=A)
    (tmp_path / "data/rows.npy").unlink()
    assert fleet.finish_job(fleet.client.rerun_job(job["job_id"]))["digest"] == job["digest"]
