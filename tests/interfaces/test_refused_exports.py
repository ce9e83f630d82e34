"""When a holder refuses to export labels."""

from contextlib import nullcontext

import pyarrow.parquet as pq
import pytest
from fleet import make_rows
from test_restore import deployment, with_sqlite  # noqa: F401 (a fixture)

import coreset

# ruff: noqa: F811


@with_sqlite
def test_export_of_purged_labels_is_refused_while_the_node_is_down(deployment, tmp_path):
    replica = {"site": "b", "replica_of": "a", "config_path": deployment.config_path}
    deployment.ingest_rows("a", make_rows(10), partition="erased")
    client = deployment.create_client()
    job_id = client.wait_for_job(client.submit_job(2)["job_id"])["job_id"]
    job_id = client.wait_for_job(client.assign_labels(job_id)["job_id"])["job_id"]
    coreset.ingest_rows(make_rows(10), partition="erased", **replica)
    deployment.stop_node("a")
    coreset.drop_partitions("erased", purge=True, **replica)
    with pytest.raises(coreset.CoresetError, match="purged"):
        coreset.export_labels(job_id, tmp_path / "labels.parquet", site="a", config_path=deployment.config_path)


@with_sqlite
def test_export_at_a_replica_without_replica_of_names_the_missing_permission(deployment, tmp_path):
    replica = {"site": "b", "replica_of": "a", "config_path": deployment.config_path}
    coreset.ingest_rows(make_rows(300)[:100], **replica)
    deployment.stop_node("a")
    client = deployment.create_client()
    job_id = client.wait_for_job(client.submit_job(2)["job_id"])["job_id"]
    job_id = client.wait_for_job(client.assign_labels(job_id)["job_id"])["job_id"]
    replica["config_path"] = deployment.get_host_directory("b") / "cluster.toml"
    with pytest.raises(coreset.CoresetError, match="replica_of"):
        coreset.export_labels(job_id, tmp_path / "labels.parquet", **replica)


@with_sqlite
def test_purge_of_an_empty_partition_leaves_the_labels_of_the_others(deployment, tmp_path):
    site = {"site": "a", "config_path": deployment.config_path}
    (tmp_path / "empty").mkdir()
    row_count = coreset.ingest_rows(tmp_path / "empty", partition="closed", **site)["row_count"]
    client = deployment.create_client()
    job_id = client.wait_for_job(client.submit_job(2)["job_id"])["job_id"]
    job_id = client.wait_for_job(client.assign_labels(job_id)["job_id"])["job_id"]
    coreset.drop_partitions("closed", purge=True, **site)
    coreset.export_labels(job_id, tmp_path / "labels.parquet", **site)
    assert pq.read_metadata(tmp_path / "labels.parquet").num_rows == row_count > 0


reports_disk_loss = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a missing selection counts as a loss")


@pytest.mark.parametrize("is_lagging", [False, pytest.param(True, marks=reports_disk_loss)])
def test_export_at_an_intact_replica_reports_no_disk_loss(fleet, tmp_path, is_lagging):
    for day in (1, 2):
        fleet.ingest_rows(fleet.A, make_rows(10 * day), partition=str(day))
        if day == 1 or not is_lagging:
            fleet.ingest_rows(fleet.B, make_rows(10 * day), partition=str(day), replica_of=fleet.A)
    job_id = fleet.run_job(allow_empty_sites=True)["job_id"]
    job_id = fleet.finish_job(fleet.client.assign_labels(job_id))["job_id"]
    replica = {"site": fleet.B, "replica_of": fleet.A, "config_path": fleet.config_path}
    with pytest.raises(coreset.CoresetError) if is_lagging else nullcontext() as refusal:
        coreset.export_labels(job_id, tmp_path / "labels.parquet", **replica)
    if is_lagging:
        assert "site-accept" not in str(refusal.value)
    else:
        assert pq.read_metadata(tmp_path / "labels.parquet").num_rows == 30
