"""A site that an assign job excludes neither blocks it nor hides a dropped partition."""

import pytest
from fleet import Fleet, make_rows

import coreset

A, B, C = Fleet.SITES


@pytest.mark.parametrize("is_late_site_clustered", [False, True])
def test_assign_that_excludes_a_late_site_waits_for_a_dropped_partition(fleet, is_late_site_clustered):
    fleet.ingest_everywhere(50, partition="1")
    job_id = fleet.run_job(excluded_sites=[] if is_late_site_clustered else [C])["job_id"]
    for index, site in enumerate((A, B)):
        for day in (2, 3, 4):
            fleet.ingest_rows(site, make_rows(10 * day, index), partition=str(day))
        coreset.drop_partitions("3", site=site, config_path=fleet.config_path)
    selection = {"first_partition": "2", "last_partition": "4", "excluded_sites": [C]}
    fleet.expect_refusal("which was dropped", **selection)
    with pytest.raises(coreset.DeadlineExceededError, match="which was dropped"):
        fleet.finish_job(fleet.client.assign_labels(job_id, site_timeout_seconds=2, **selection))


@pytest.mark.parametrize("has_mistaken_name", [False, True])
def test_assign_ignores_a_mistaken_partition_of_an_excluded_site(fleet, has_mistaken_name):
    fleet.ingest_everywhere(10, partition="1")
    fleet.ingest_everywhere(30, partition="3")
    bounds = {"first_partition": "1", "last_partition": "3"}
    job_id = fleet.run_job(**bounds)["job_id"]
    if has_mistaken_name:
        fleet.ingest_rows(C, make_rows(7), partition="2-mistake")
    assert fleet.run_job(excluded_sites=[C], **bounds)["point_count"] == 80
    job = fleet.client.assign_labels(job_id, newest=True, excluded_sites=[C], site_timeout_seconds=20)
    assert fleet.finish_job(job)["point_count"] == 80


@pytest.mark.parametrize("missing_day", [1, 2])
def test_assign_at_one_site_waits_for_a_clustered_partition_that_the_others_dropped(fleet, missing_day):
    for index, site in enumerate(Fleet.SITES):
        for day in {1, 2, 3} - ({missing_day} if site == C else set()):
            fleet.ingest_rows(site, make_rows(10 * day, index), partition=str(day))
    job_id = fleet.run_job(first_partition="1", last_partition="3", excluded_sites=[C])["job_id"]
    for site in (A, B):
        coreset.drop_partitions(str(missing_day), site=site, config_path=fleet.config_path)
    with pytest.raises(coreset.DeadlineExceededError, match=f"lacks partition={missing_day}"):
        fleet.finish_job(fleet.client.assign_labels(job_id, newest=True, sites=[C], site_timeout_seconds=1))
    fleet.ingest_rows(C, make_rows(10 * missing_day), partition=str(missing_day))
    assert fleet.finish_job(fleet.client.assign_labels(job_id, newest=True, sites=[C]))["point_count"] == 60


def test_assign_at_one_site_ignores_a_mistaken_partition_that_it_dropped(fleet):
    fleet.ingest_everywhere(10, partition="1")
    fleet.ingest_everywhere(30, partition="3")
    job_id = fleet.run_job(first_partition="1", last_partition="3", excluded_sites=[C])["job_id"]
    fleet.ingest_rows(C, make_rows(7), partition="2-mistake")
    coreset.drop_partitions("2-mistake", site=C, config_path=fleet.config_path)
    job = fleet.client.assign_labels(job_id, newest=True, sites=[C], site_timeout_seconds=20)
    assert fleet.finish_job(job)["point_count"] == 40


def test_late_clustered_site_does_not_hide_a_dropped_partition_from_an_assign_at_one_site(fleet):
    fleet.ingest_everywhere(10, partition="1")
    job_id = fleet.run_job()["job_id"]
    for day in (2, 3):
        fleet.ingest_rows(C, make_rows(10 * day), partition=str(day))
    coreset.drop_partitions("2", site=C, config_path=fleet.config_path)
    job = fleet.client.assign_labels(job_id, sites=[C], first_partition="1", last_partition="3", site_timeout_seconds=1)
    with pytest.raises(coreset.DeadlineExceededError, match="lacks partition=2"):
        fleet.finish_job(job)


def test_assign_on_all_sites_waits_for_a_clustered_partition_that_was_dropped(fleet):
    fleet.ingest_everywhere(10, partition="1")
    fleet.ingest_everywhere(30, partition="3")
    fleet.ingest_rows(A, make_rows(20), partition="2")
    job_id = fleet.run_job(first_partition="1", last_partition="3", excluded_sites=[B, C])["job_id"]
    coreset.drop_partitions("2", site=A, config_path=fleet.config_path)
    with pytest.raises(coreset.DeadlineExceededError, match="lacks partition=2"):
        fleet.finish_job(fleet.client.assign_labels(job_id, newest=True, site_timeout_seconds=1))


def test_assign_of_the_newest_rows_refuses_a_retired_site(fleet):
    fleet.ingest_everywhere(10)
    job_id = fleet.run_job()["job_id"]
    fleet.run_command("site-retire", site=C)
    with pytest.raises(coreset.InvalidArgumentError, match=f"site={C}, which is retired"):
        fleet.client.assign_labels(job_id, newest=True, sites=[A, C])
    assert fleet.finish_job(fleet.client.assign_labels(job_id, newest=True))["point_count"] == 20
