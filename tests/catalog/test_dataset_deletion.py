"""coreset dataset delete."""

import numpy as np
import pytest
from fleet import Fleet, make_rows
from paused_command import pause_ingest

import coreset
from polling import wait_until

A, B, C = Fleet.SITES


def list_files(fleet, pattern):
    return list((fleet.directory).rglob(pattern))


def test_deletion_waits_for_running_jobs_and_erases_every_holder_and_relay(fleet):
    fleet.ingest_everywhere(60_000, partition="1")
    fleet.client.set_copies(2)
    wait_until(lambda: fleet.client.get_copies()["missing_copy_count"] == 1)
    job_id = fleet.run_job(series="nightly", epsilon=0.2)["job_id"]
    labels_id = fleet.finish_job(fleet.client.assign_labels(job_id))["job_id"]
    assert list_files(fleet, "slices/*-*")
    assert list_files(fleet, "labels/*")

    waiting = fleet.client.submit_job(2, last_partition="2")
    with pytest.raises(coreset.ConflictError, match=waiting["job_id"]):
        fleet.client.delete_dataset("default")
    fleet.client.cancel_job(waiting["job_id"])
    fleet.set_node_state(B, "cut")
    ingest = fleet.client.ingest_files(f"{fleet.input_root}/missing", sites=[B])
    with pytest.raises(coreset.ConflictError, match=ingest["operation_id"]):
        fleet.client.delete_dataset("default")
    fleet.client.cancel_operation(ingest["operation_id"])

    deletion = fleet.run_json("dataset", "delete", dataset="default")
    assert deletion["remaining_job_ids"] == [waiting["job_id"], labels_id, job_id]
    assert B in deletion["pending_holders"]
    assert fleet.client.list_datasets() == []
    (listing,) = fleet.run_json("partitions")["datasets"]
    assert {"site": B, "holder": B} in listing["pending_purges"]
    assert fleet.client.fetch_centers(job_id).shape == (2, 3)
    with pytest.raises(coreset.NotFoundError):
        fleet.finish_job(fleet.client.rerun_job(job_id))
    fleet.set_node_state(B, "up")
    wait_until(lambda: not fleet.client.delete_dataset("default")["pending_holders"])
    assert [list_files(fleet, pattern) for pattern in ("data-*", "slices/*-*", "labels/*")] == [[], [], []]
    assert fleet.run_json("partitions")["datasets"] == []

    assert job_id in fleet.client.delete_dataset("default", delete_jobs=True)["deleted_job_ids"]
    assert fleet.client.list_jobs() == []
    wait_until(lambda: fleet.count_blobs(job_id) == 0)
    with pytest.raises(coreset.NotFoundError):
        fleet.client.delete_dataset("unknown")


def test_second_deletion_erases_the_files_of_an_ingest_that_was_interrupted_since(fleet, tmp_path):
    fleet.ingest_rows(A, make_rows(10), partition="1")
    wait_until(lambda: not fleet.client.delete_dataset("default")["pending_holders"])
    np.save(tmp_path / "rows.npy", make_rows(20))
    with pause_ingest(fleet.config_path, fleet.get_disk(A), tmp_path / "rows.npy", site=A, partition="2"):
        assert list_files(fleet, "data-*")
    fleet.client.delete_dataset("default")
    wait_until(lambda: not list_files(fleet, "data-*"))


def test_a_deleted_name_starts_anew_but_no_retry_and_no_purged_row_returns(fleet):
    for partition, row_count in (("1", 10), ("2", 20), ("3", 30)):
        fleet.ingest_everywhere(row_count, partition=partition)
    fleet.ingest_rows(A, make_rows(5), dataset="other")
    fleet.run_command("drop-partition", "3", site=A, purge=True)
    fleet.run_job(series="nightly", last_partition="2")
    fleet.client.retire_site(C)
    fleet.client.delete_dataset("default", delete_jobs=True)
    with fleet.stop_nodes():
        pass
    assert fleet.client.list_datasets() == ["other"]

    with pytest.raises(coreset.ConflictError, match="new --key"):
        fleet.ingest_rows(A, make_rows(10), partition="1")
    with pytest.raises(coreset.ConflictError, match="purged"):
        fleet.ingest_rows(A, make_rows(30), partition="4", key="again")
    assert fleet.ingest_rows(A, make_rows(10), partition="1", key="again")["added_row_count"] == 10
    fleet.client.delete_dataset("default", key="again")
    with pytest.raises(coreset.ConflictError, match="retired"):
        fleet.ingest_rows(C, make_rows(7), partition="4")
    fleet.client.return_site(C)

    # Other columns, a range with the deleted partitions' names, the returned site, and a series without its jobs.
    for index, site in enumerate(fleet.SITES):
        fleet.ingest_rows(site, np.random.default_rng(index).normal(size=(7, 5)), partition="4")
    assert fleet.run_job(series="nightly", first_partition="1", site_timeout_seconds=5)["point_count"] == 21


def test_deletion_names_the_jobs_of_other_datasets_that_keep_its_samples(fleet):
    for dataset in ("default", "other"):
        fleet.ingest_everywhere(50, dataset=dataset)
    job_id = fleet.run_job()["job_id"]
    fleet.run_job(dataset="other")
    assign_id = fleet.finish_job(fleet.client.assign_labels(job_id, dataset="other"))["job_id"]
    warm_id = fleet.run_job(dataset="other", warm_start_job_id=job_id)["job_id"]
    deletion = fleet.client.delete_dataset("default", delete_jobs=True)
    assert (deletion["deleted_job_ids"], deletion["remaining_job_ids"]) == ([job_id], [warm_id, assign_id])
    assert f"{warm_id} {assign_id}" in fleet.run_command("dataset", "delete", dataset="default")
