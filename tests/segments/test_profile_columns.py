"""SQL engines compare column names without their case."""

import pyarrow.parquet as pq
import pytest
from replicated_site import A, make_table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an exact match of a name gets the prefix feature_")
def test_column_names_of_a_profile_differ_in_more_than_their_case(site, tmp_path):
    site.ingest_rows([A], make_table(100, ["Spread", "y", "z"]))
    job_id = site.fleet.run_json("assign", site.run_job()["job_id"])["job_id"]
    site.fleet.run_command("profile", job_id, output=tmp_path / "segments.parquet")
    assert [name.lower() for name in pq.read_schema(tmp_path / "segments.parquet").names].count("spread") == 1
