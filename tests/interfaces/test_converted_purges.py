"""Purges at a site whose appends were converted to named partitions."""

import numpy as np
import pytest
from fleet import make_rows
from test_holder_ingests import A, site  # noqa: F401 (a fixture)

# ruff: noqa: F811


@pytest.mark.parametrize("purged_row_counts", [[20], [20, 30]])
def test_purge_covers_the_replaced_appends_of_the_same_files(site, tmp_path, purged_row_counts):
    job_ids = []
    for day, row_counts in ((1, [100]), (2, purged_row_counts)):
        directory = tmp_path / f"input/dt={day}"
        directory.mkdir(parents=True)
        for row_count in row_counts:
            np.save(directory / f"{row_count}.npy", make_rows(row_count))
            site.ingest_rows([A], directory / f"{row_count}.npy")
        job_ids.append(site.run_job()["job_id"])
    site.ingest_rows([A], tmp_path / "input", replace=True)
    assert site.drop_partition(A, "2", purge=True)["affected_job_ids"] == job_ids[1:]
    assert not any(site.has_stored_rows(A, row_count) for row_count in purged_row_counts)
    assert site.fleet.finish_job(site.fleet.client.rerun_job(job_ids[0]))["rerun"]["is_identical"]
