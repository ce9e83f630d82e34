"""SQL engines compare column names without their case."""

import pyarrow.parquet as pq
from replicated_site import A, make_table


def test_column_names_of_a_profile_differ_in_more_than_their_case(site, tmp_path):
    site.ingest_rows([A], make_table(100, ["Spread", "y", "Y"]))
    job_id = site.fleet.run_json("assign", site.run_job()["job_id"])["job_id"]
    site.fleet.run_command("profile", job_id, output=tmp_path / "segments.parquet")
    assert pq.read_schema(tmp_path / "segments.parquet").names[-3:] == ["feature_Spread", "y", "feature_Y"]
