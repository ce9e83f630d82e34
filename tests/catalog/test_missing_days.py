"""A job waits for a day that is missing from its window."""

import pytest
from blocked_jobs import wait_for_end_or_blocking_reason
from fleet import make_rows

import coreset


def test_job_waits_for_a_day_inside_its_bounds_that_no_site_has(fleet):
    for day in (1, 2, 4):
        fleet.ingest_everywhere(10 * day, partition=f"2030-01-0{day}")
    job = fleet.client.submit_job(2, first_partition="2030-01-01", last_partition="2030-01-04")
    assert wait_for_end_or_blocking_reason(fleet.client, job, "2030-01-03") == "pinning"
    fleet.ingest_everywhere(30, partition="2030-01-03")
    assert fleet.finish_job(job)["point_count"] == 300


def test_job_without_bounds_waits_for_a_day_that_most_sites_lack(fleet):
    fleet.ingest_everywhere(10, partition="2030-01-01")
    fleet.ingest_rows(fleet.A, make_rows(20), partition="2030-01-02")
    job = fleet.client.submit_job(2)
    assert wait_for_end_or_blocking_reason(fleet.client, job, "2030-01-02") == "pinning"
    coreset.drop_partitions("2030-01-02", site=fleet.A, config_path=fleet.config_path)
    assert fleet.finish_job(job)["point_count"] == 30


def test_night_whose_first_day_was_dropped_is_refused_without_waiting(fleet):
    for day in (1, 2, 3):
        fleet.ingest_everywhere(10 * day, partition=f"2030-01-0{day}")
    fleet.finish_operation(fleet.client.drop_partitions(before="2030-01-02"))
    job = fleet.client.submit_job(2, series="nightly", first_partition="2030-01-01", last_partition="2030-01-02")
    assert wait_for_end_or_blocking_reason(fleet.client, job, "which was dropped") == "refused"
    assert fleet.run_job(series="nightly", first_partition="2030-01-02")["point_count"] == 150


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only steps of days and small counters are recognized")
@pytest.mark.parametrize("name_format", ["2030-01-01T{:02}", "3001{:02}"], ids=["hours", "two-digit-year"])
def test_job_waits_for_a_skipped_name_inside_its_bounds(fleet, name_format):
    first, second, skipped, last = map(name_format.format, (1, 2, 3, 4))
    for seed, name in enumerate((first, second, last)):
        fleet.ingest_everywhere(10 + seed, partition=name)
    job = fleet.client.submit_job(2, first_partition=first, last_partition=last)
    assert wait_for_end_or_blocking_reason(fleet.client, job, skipped) != "done"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a name without a year may be a site's own batch number")
def test_job_without_bounds_waits_for_a_numbered_day_that_most_sites_lack(fleet):
    fleet.ingest_everywhere(10, partition="day1")
    fleet.ingest_rows(fleet.A, make_rows(20), partition="day2")
    assert wait_for_end_or_blocking_reason(fleet.client, fleet.client.submit_job(2), "day2") != "done"


@pytest.mark.xfail(strict=True, raises=coreset.InvalidArgumentError, reason="the names may have started again")
@pytest.mark.parametrize(
    "names",
    [("1101", "1102", "1103", "1099"), ("day5", "day6", "day7", "day2")],
    ids=["number", "counter"],
)
def test_bound_is_accepted_after_a_backfill_of_a_name_without_a_year(fleet, names):
    for name in names:
        fleet.ingest_everywhere(10 + names.index(name), partition=name)
    fleet.finish_operation(fleet.client.drop_partitions(before=names[0]))
    assert fleet.run_job()["point_count"] == 99


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a single longer step equals an outage")
def test_job_does_not_wait_for_the_days_of_a_single_weekly_name(fleet):
    for day in (7, 14, 15, 16):
        fleet.ingest_everywhere(day, partition=f"2030-01-{day:02}")
    job = fleet.client.submit_job(2, first_partition="2030-01-07")
    assert wait_for_end_or_blocking_reason(fleet.client, job, "which no site has") == "done"
