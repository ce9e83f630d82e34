"""The steps that error messages and runbooks name repair what they claim to, and remove no intact rows."""

import numpy as np
import pytest
from fleet import Fleet, make_rows

import coreset
from harness.product import CommandError

A = Fleet.A
DAY = "2030-01-01"


def damage_rows(fleet, rows):
    (path,) = (path for path in fleet.get_disk(A).rglob("*.rows") if rows[0].tobytes() in path.read_bytes())
    path.write_bytes(path.read_bytes().replace(rows[0].tobytes(), (rows[0] + 1).tobytes()))


@pytest.mark.parametrize("key", [None, "first"])
@pytest.mark.parametrize("is_late", [False, True])
def test_remedy_for_damaged_rows_keeps_the_others_of_their_day(fleet, is_late, key):
    ingests = [(make_rows(30), {"partition": DAY}), (make_rows(20, 1), {"partition": DAY, "append": True})]
    rows, options = ingests[is_late]
    options["key"] = key
    for other_rows, other_options in ingests:
        fleet.ingest_rows(A, other_rows, **other_options)
    damage_rows(fleet, rows)
    with pytest.raises(coreset.DataLossError, match="with the --partition, --append and --key that it had") as failure:
        fleet.run_job(allow_empty_sites=True)
    assert "--replace" not in str(failure.value)
    assert fleet.ingest_rows(A, rows, **options)["removed_row_count"] == 0
    assert fleet.run_job(allow_empty_sites=True)["point_count"] == 50


def test_repeated_ingest_of_unchanged_directories_repairs_their_rows(fleet, tmp_path):
    for day in (1, 2):
        (directory := tmp_path / f"days/dt={day}").mkdir(parents=True)
        np.save(directory / "rows.npy", make_rows(30, day))
    fleet.ingest_rows(A, tmp_path / "days")
    damage_rows(fleet, make_rows(30, 1))
    assert fleet.ingest_rows(A, tmp_path / "days")["stored_row_count"] == 30
    assert fleet.run_job(allow_empty_sites=True)["point_count"] == 60


def test_check_of_a_misspelled_sites_holders_fails(fleet):
    fleet.ingest_rows(A, make_rows(30))
    fleet.run_command("partitions", site=Fleet.B)
    with pytest.raises(CommandError, match='no site named "east/x"'):
        fleet.run_command("partitions", site="east/x")
