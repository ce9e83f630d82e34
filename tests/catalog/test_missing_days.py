"""A job waits for a day that is missing from its window."""

import pytest
from blocked_jobs import wait_for_end_or_blocking_reason
from fleet import make_rows


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a name that some site has can be late")
def test_job_waits_for_a_day_inside_its_bounds_that_no_site_has(fleet):
    for day in (1, 2, 4):
        fleet.ingest_everywhere(10 * day, partition=f"2030-01-0{day}")
    job = fleet.client.submit_job(2, first_partition="2030-01-01", last_partition="2030-01-04")
    assert wait_for_end_or_blocking_reason(fleet.client, job, "2030-01-03") == "pinning"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a name that most sites have can be late")
def test_job_without_bounds_waits_for_a_day_that_most_sites_lack(fleet):
    fleet.ingest_everywhere(10, partition="2030-01-01")
    fleet.ingest_rows(fleet.A, make_rows(20), partition="2030-01-02")
    assert wait_for_end_or_blocking_reason(fleet.client, fleet.client.submit_job(2), "2030-01-02") == "pinning"
