"""A replica that ingests a job's rows after the job has selected its versions."""

import pytest
from fleet import Fleet, make_rows

import coreset
from polling import wait_until

A, B, C = Fleet.SITES


def ingest_replica(fleet, row_count, partition):
    fleet.ingest_rows(B, make_rows(row_count), partition=partition, replica_of=A)


def test_rerun_and_assign_use_it_after_the_site_has_changed(fleet):
    fleet.ingest_everywhere(30, partition="day1")
    source = fleet.run_job()
    ingest_replica(fleet, 30, "day1")
    fleet.ingest_rows(A, make_rows(40), partition="day2")
    ingest_replica(fleet, 40, "day2")
    fleet.set_node_state(A, "cut")
    labels = fleet.finish_job(fleet.client.assign_labels(source["job_id"], site_timeout_seconds=30))
    assert labels["point_count"] == 90
    assert fleet.finish_job(fleet.client.rerun_job(source["job_id"]))["digest"] == source["digest"]


@pytest.mark.parametrize("has_site_changed", [False, True])
def test_blocked_job_continues_at_it(fleet, has_site_changed):
    fleet.ingest_everywhere(30, partition="day1")
    expected_digest = fleet.run_job()["digest"]
    fleet.set_node_state(A, "cut")
    job = fleet.client.submit_job(2, site_timeout_seconds=60)
    wait_until(lambda: fleet.client.get_job(job["job_id"])["blocking_nodes"])
    if has_site_changed:
        fleet.ingest_rows(A, make_rows(40), partition="day2")
    ingest_replica(fleet, 30, "day1")
    assert fleet.finish_job(job)["digest"] == expected_digest


def test_assign_uses_it_after_a_drop_of_a_selected_partition(fleet):
    fleet.ingest_everywhere(30, partition="day1")
    fleet.ingest_everywhere(40, partition="day2")
    ingest_replica(fleet, 30, "day1")
    source = fleet.run_job()
    ingest_replica(fleet, 40, "day2")
    coreset.drop_partitions("day1", site=A, config_path=fleet.config_path)
    fleet.run_command("site-collect", site=B)
    fleet.set_node_state(A, "cut")
    labels = fleet.finish_job(fleet.client.assign_labels(source["job_id"], site_timeout_seconds=30))
    assert labels["point_count"] == 210


def test_assign_uses_it_if_it_ingested_a_later_partition_first(fleet):
    fleet.ingest_everywhere(30, partition="day1")
    source = fleet.run_job()
    fleet.ingest_rows(A, make_rows(40), partition="day2")
    ingest_replica(fleet, 40, "day2")
    ingest_replica(fleet, 30, "day1")
    fleet.set_node_state(A, "cut")
    fleet.finish_job(fleet.client.assign_labels(source["job_id"], site_timeout_seconds=5))


@pytest.mark.parametrize(
    ("later_days", "has_drop"),
    [
        ((1, 5), True),
        ((3,), False),
        ((1, 3, 5), False),
        pytest.param(
            (3,),
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=coreset.CoresetError, reason="the source job's selection does not omit day3"
            ),
        ),
    ],
)
def test_assign_reads_only_the_selected_partitions_of_it(fleet, later_days, has_drop):
    for day in (2, 4):
        fleet.ingest_everywhere(10 * day, partition=f"day{day}")
    source = fleet.run_job()
    for day in later_days:
        fleet.ingest_rows(A, make_rows(10 * day), partition=f"day{day}")
    for day in (*later_days, 2, 4):
        ingest_replica(fleet, 10 * day, f"day{day}")
    if has_drop:
        coreset.drop_partitions("day2", site=A, config_path=fleet.config_path)
    fleet.run_command("site-collect", site=B)
    fleet.set_node_state(A, "cut")
    labels = fleet.finish_job(fleet.client.assign_labels(source["job_id"], site_timeout_seconds=15))
    assert labels["point_count"] == 180


@pytest.mark.parametrize("later_days", [(1, 5)])
def test_blocked_job_reads_only_the_selected_partitions_of_it(fleet, later_days):
    for day in (2, 4):
        fleet.ingest_everywhere(10 * day, partition=f"day{day}")
    expected_digest = fleet.run_job()["digest"]
    fleet.set_node_state(A, "cut")
    job = fleet.client.submit_job(2, site_timeout_seconds=60)
    wait_until(lambda: fleet.client.get_job(job["job_id"])["blocking_nodes"])
    for day in (*later_days, 2, 4):
        ingest_replica(fleet, 10 * day, f"day{day}")
    assert fleet.finish_job(job)["digest"] == expected_digest


def test_job_continues_at_it_if_the_first_holder_lacks_a_file(fleet):
    fleet.ingest_everywhere(30, partition="day1")
    expected_digest = fleet.run_job()["digest"]
    fleet.set_node_state(C, "cut")
    job = fleet.client.submit_job(2, site_timeout_seconds=60)
    wait_until(lambda: fleet.client.get_job(job["job_id"])["blocking_nodes"])
    ingest_replica(fleet, 30, "day1")
    (row_path,) = fleet.get_disk(A).rglob("*.rows")
    row_path.unlink()
    fleet.set_node_state(C, "up")
    assert fleet.finish_job(job)["digest"] == expected_digest
