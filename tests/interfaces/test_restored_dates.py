"""A restore of the job store keeps apart the appends whose dates round to one float32 value."""

import pytest
from test_accepted_holders import restore_and_accept
from test_holder_ingests import A, B, site  # noqa: F401 (a fixture)
from test_rounding_offsets import DATE, make_frame

# ruff: noqa: F811


@pytest.mark.parametrize("holders", [[A, B], [B, A]], ids=str)
def test_each_date_counts_once_after_a_restore(site, tmp_path, holders):
    paths = [tmp_path / f"{index}.parquet" for index in range(3)]
    for index, path in enumerate(paths):
        (make_frame(DATE + index, row_count=30) * [1000, 1000, 1]).to_parquet(path)
    site.ingest_rows([A, B], paths[0])
    site.back_up_job_store()
    site.ingest_rows([B], paths[1])
    restore_and_accept(site, holders)
    for path in paths:
        site.ingest_rows(holders, path)
    assert site.run_job()["point_count"] == 90
