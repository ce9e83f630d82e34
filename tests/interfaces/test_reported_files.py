"""A report and the exported labels name the same input files."""

import numpy as np
import pandas as pd
import pytest

import coreset


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the catalog keeps the first file list of equal contents")
def test_report_names_the_compacted_file_of_equal_rows(tmp_path):
    rows = np.random.default_rng(0).normal(size=(1000, 2)).astype(np.float32)
    paths = [tmp_path / f"{name}.npy" for name in ("first", "second", "compacted")]
    for path, file_rows in zip(paths, [rows[:400], rows[400:], rows], strict=True):
        np.save(path, file_rows)
    with coreset.LocalCluster(site_count=1, region_count=1, thread_count=2) as cluster:
        client, site = cluster.client, {"site": cluster.site_names[0], "config_path": cluster.config_path}
        coreset.ingest_rows(paths[:2], partition="day", **site)
        coreset.ingest_rows(paths[2], partition="day", **site)
        job_id = client.wait_for_job(client.submit_job(3)["job_id"])["job_id"]
        job_id = client.wait_for_job(client.assign_labels(job_id)["job_id"])["job_id"]
        coreset.export_labels(job_id, tmp_path / "labels.parquet", **site)
        files = client.fetch_report(job_id)["versions"][0]["partitions"][0]["files"]
    assert {file["name"] for file in files} == set(pd.read_parquet(tmp_path / "labels.parquet")["file"])
