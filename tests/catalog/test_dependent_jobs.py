"""Deleting a job that another one needs."""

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
