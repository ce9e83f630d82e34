"""Deleting a job that another one needs."""

import numpy as np
import pytest
from fleet import Fleet, make_rows

from polling import wait_until


def test_deleted_job_is_erased_after_its_only_dependent_is_cancelled(fleet):
    fleet.ingest_everywhere(20)
    source_id = fleet.run_job()["job_id"]
    dependent_id = fleet.client.submit_job(2, warm_start_job_id=source_id, last_partition="late")["job_id"]
    fleet.client.delete_job(source_id)
    assert fleet.count_blobs(source_id) > 0
    fleet.client.cancel_job(dependent_id)
    wait_until(lambda: fleet.count_blobs(source_id) == 0)


@pytest.mark.parametrize("deleted_nights", [[2], [1, 2], [2, 1, 0]])
def test_erasure_reaches_the_warm_starts_of_deleted_jobs(fleet, deleted_nights):
    site, job_ids = Fleet.SITES[0], []
    for day in "0123":
        fleet.ingest_rows(site, make_rows(20 + int(day)), partition=day)
        options = {"warm_start_job_id": job_ids[-1]} if job_ids else {}
        job = fleet.run_job(first_partition=day, last_partition=day, allow_empty_sites=True, **options)
        job_ids.append(job["job_id"])
    for night in deleted_nights:
        fleet.client.delete_job(job_ids[night])
    wait_until(lambda: all(fleet.count_blobs(job_ids[night]) == 0 for night in deleted_nights if night < 2))

    def purge_day():
        return fleet.ingest_rows(site, make_rows(5), partition="1", purge=True)["affected_job_ids"]

    assert purge_day() == [job_ids[1]]
    assert fleet.client.delete_job(job_ids[1]) == [job_ids[3]]
    with fleet.stop_nodes():
        pass
    assert purge_day() == [job_ids[1]]
    assert fleet.client.delete_job(job_ids[3]) == []
    assert purge_day() == []


def test_warm_start_from_an_assign_job_reruns_after_both_sources_are_deleted(fleet):
    # The first job must refine its centers, which needs many rows and a hard problem.
    for seed, site in enumerate(Fleet.SITES):
        fleet.ingest_rows(site, np.random.default_rng(seed).normal(size=(70_000, 8)).astype(np.float32))
    source_id = fleet.run_job(20, epsilon=0.2)["job_id"]
    assign_id = fleet.finish_job(fleet.client.assign_labels(source_id))["job_id"]
    warm = fleet.run_job(20, epsilon=0.2, warm_start_job_id=assign_id)
    for job_id in (assign_id, source_id):
        assert fleet.client.delete_job(job_id) == [warm["job_id"]]
    rerun = fleet.client.wait_for_job(fleet.client.rerun_job(warm["job_id"])["job_id"])
    assert rerun["result"]["digest"] == fleet.client.get_job(warm["job_id"])["result"]["digest"]
    for job in fleet.client.list_jobs():
        fleet.client.delete_job(job["job_id"])
    wait_until(lambda: fleet.count_blobs(source_id) == 0)


def test_recluster_job_keeps_its_rows_after_its_source_is_deleted(fleet):
    fleet.ingest_everywhere(20, partition="1")
    source_id = fleet.run_job(3)["job_id"]
    recluster_id = fleet.finish_job(fleet.client.recluster_job(source_id, 2))["job_id"]
    fleet.finish_operation(fleet.client.drop_partitions(["1"]))
    fleet.client.delete_job(source_id)
    assert fleet.finish_job(fleet.client.assign_labels(recluster_id))["total_weight"] == 60


def test_recluster_job_keeps_the_other_sites_rows_after_a_retirement_and_its_sources_deletion(fleet):
    fleet.ingest_everywhere(20, partition="1")
    source_id = fleet.run_job(3)["job_id"]
    recluster_id = fleet.finish_job(fleet.client.recluster_job(source_id, 2))["job_id"]
    fleet.client.retire_site(fleet.B)
    fleet.finish_operation(fleet.client.drop_partitions(["1"]))
    fleet.client.delete_job(source_id)
    assert fleet.finish_job(fleet.client.assign_labels(recluster_id, sites=[fleet.A]))["total_weight"] == 20
