"""A report and the exported labels name the same input files."""

import numpy as np
import pandas as pd
import pytest

import coreset


@pytest.mark.parametrize("has_replica", [False, True])
def test_report_names_the_compacted_file_of_equal_rows(tmp_path, has_replica):
    rows = np.random.default_rng(0).normal(size=(1000, 2)).astype(np.float32)
    paths = [tmp_path / f"{name}.npy" for name in ("first", "second", "compacted")]
    for path, file_rows in zip(paths, [rows[:400], rows[400:], rows], strict=True):
        np.save(path, file_rows)
    with coreset.LocalCluster(site_count=2, region_count=1, thread_count=2) as cluster:
        client, site = cluster.client, {"site": cluster.site_names[0], "config_path": cluster.config_path}
        if has_replica:
            replica = site | {"site": cluster.site_names[1], "replica_of": site["site"]}
            coreset.ingest_rows(paths[:2], partition="day", **replica)
        job_ids = []
        for input_paths in (paths[:2], paths[2:], paths[:2]):
            coreset.ingest_rows(input_paths, partition="day", **site)
            job_id = client.wait_for_job(client.submit_job(3, allow_empty_sites=True)["job_id"])["job_id"]
            job_ids.append(client.wait_for_job(client.assign_labels(job_id)["job_id"])["job_id"])
        for job_id in job_ids:
            coreset.export_labels(job_id, tmp_path / "labels.parquet", **site)
            files = client.fetch_report(job_id)["versions"][0]["partitions"][0]["files"]
            assert {file["name"] for file in files} == set(pd.read_parquet(tmp_path / "labels.parquet")["file"])
