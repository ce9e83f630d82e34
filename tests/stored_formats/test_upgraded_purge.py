"""Release 6a70870 wrote `upgrade-2`: two ingests of the partition "day", the second with --purge."""

import shutil
from pathlib import Path

import numpy as np
import pytest
from fixture_values import CLUSTER_OPTIONS

import coreset


def test_stored_purge_guards_its_name_and_covers_no_later_rows(tmp_path):
    directory = shutil.copytree(Path(__file__).parent / "upgrade-2/cluster", tmp_path / "cluster")
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        options = {"site": cluster.site_names[0], "partition": "day", "config_path": cluster.config_path}
        job_id = cluster.client.submit_job(1, allow_empty_sites=True)["job_id"]
        cluster.client.wait_for_job(job_id)
        with pytest.raises(coreset.ConflictError, match="--if-version 2"):
            coreset.ingest_rows(2 * np.eye(2), **options)
        coreset.ingest_rows(2 * np.eye(2), if_version=2, **options)
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        assert cluster.client.wait_for_job(cluster.client.rerun_job(job_id)["job_id"])["state"] == "done"
