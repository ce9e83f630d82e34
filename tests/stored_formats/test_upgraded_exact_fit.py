"""Release 6a70870 wrote the job store `exact-fit-jobs.sqlite.gz`. Its only job has k=3 and ran on ROWS."""

import gzip
from pathlib import Path

import numpy as np
import pytest
from fixture_values import CLUSTER_OPTIONS

import coreset

ROWS = np.tile([1000000.01, 1000000.1, 0], 100)


def test_recluster_of_an_earlier_exact_fit_is_accurate_or_refused(tmp_path):
    directory = tmp_path / "cluster"
    directory.mkdir()
    compressed_store = Path(__file__).with_name("exact-fit-jobs.sqlite.gz").read_bytes()
    (directory / "jobs.sqlite").write_bytes(gzip.decompress(compressed_store))
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        client = cluster.client
        job_id = client.recluster_job(client.list_jobs()[0]["job_id"], 2)["job_id"]
        try:
            client.wait_for_job(job_id)
        except coreset.InvalidArgumentError as error:
            if "float32 rounds" in str(error):
                return
            raise
        expected_cost = np.square(ROWS - client.fetch_centers(job_id)).min(axis=0).sum()
        assert client.fetch_report(job_id)["estimated_cost"] == pytest.approx(expected_cost, rel=0.05)
