"""A command means the partitions and files that its arguments named when it ran."""

import numpy as np
import pytest
from fleet import make_rows
from replicated_site import A

import coreset


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CLI11 removes the brackets around a list option's value")
def test_purge_of_a_name_in_brackets_erases_no_other_partition(site):
    site.ingest_rows([A], 10, partition="2030")
    site.ingest_rows([A], 20, partition="[2030]")
    site.drop_partition(A, "[2030]", purge=True)
    assert site.list_row_counts() == {"2030": 10}


@pytest.mark.xfail(strict=True, raises=coreset.DataLossError, reason="the file is stored under the path of the link")
def test_registered_file_is_read_after_the_link_to_its_directory_has_moved(site, tmp_path):
    link = tmp_path / "latest"
    for day in (1, 2):
        (directory := tmp_path / f"dt={day}").mkdir()
        np.save(directory / "rows.npy", make_rows(100, day))
        link.unlink(missing_ok=True)
        link.symlink_to(directory)
        site.fleet.run_command("ingest", link, site=A, register=True, partition=day)
    assert site.count_job_rows() == 200
