"""Which files `fetch` and `predict` keep, replace and remove."""

import pyarrow.parquet as pq
import pytest
from interface_support import run_job

import coreset
from harness.product import CommandError, run_command


def test_fetch_keeps_the_labels_of_its_own_job_only(cluster, tmp_path):
    client, labels_path = cluster.client, tmp_path / "labels.parquet"
    job_id = run_job(client)["job_id"]
    assign_job_id = client.wait_for_job(client.assign_labels(job_id)["job_id"])["job_id"]
    coreset.export_labels(assign_job_id, labels_path, site=cluster.site_names[0], config_path=cluster.config_path)
    for fetched_job_id in (assign_job_id, job_id, run_job(client, seed=1)["job_id"]):
        run_command("fetch", fetched_job_id, config=cluster.config_path, output_directory=tmp_path)
        assert labels_path.exists() == (fetched_job_id in (assign_job_id, job_id))


def test_arrays_without_a_report_never_stay_beside_another_jobs_report(cluster, tmp_path):
    options = {"config": cluster.config_path, "output_directory": tmp_path}
    run_command("fetch", run_job(cluster.client)["job_id"], **options)
    (tmp_path / "report.json").unlink()
    job_id = run_job(cluster.client, k=3)["job_id"]
    with pytest.raises(CommandError, match=r"holds coreset_points\.npy without a report\.json"):
        run_command("fetch", job_id, format="parquet", **options)
    assert not (tmp_path / "report.json").exists()
    assert (tmp_path / "centers.npy").exists()
    run_command("fetch", job_id, **options)


def test_predict_without_rows_fails_or_replaces_the_earlier_output(rows, tmp_path):
    coreset.CoresetKMeans(4).fit(rows).save(tmp_path / "model.cbor")
    options = {"model": tmp_path / "model.cbor", "output": tmp_path / "labels.parquet"}
    options["output"].write_text("earlier labels")
    (tmp_path / "input").mkdir()
    with pytest.raises(CommandError):
        run_command("predict", tmp_path / "input", **options)
    (tmp_path / "input/part-0.csv").touch()
    with pytest.raises(CommandError, match="unfinished write"):
        run_command("predict", tmp_path / "input", **options)
    assert options["output"].read_text() == "earlier labels"
    (tmp_path / "input/_SUCCESS").touch()
    run_command("predict", tmp_path / "input", **options)
    assert pq.read_table(options["output"]).num_rows == 0
