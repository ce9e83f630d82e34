"""Ingests of inputs that a site has stored before, after a correction or after damage."""

import numpy as np
import pytest
from fleet import Fleet, make_rows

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
