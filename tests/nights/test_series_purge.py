"""A series keeps its segment IDs across a purge, and across the deletions that complete the erasure."""

import sqlite3
from contextlib import closing

import numpy as np
import pytest
from fleet import Fleet

import coreset
from polling import wait_until

MEANS = np.random.default_rng(0).normal(size=(8, 6)) * 20
OUTLIER = np.full((1, 6), 1234.5, np.float32)


def ingest_day(fleet, day, has_outlier=False):
    for index, site in enumerate(Fleet.SITES):
        rows = np.repeat(MEANS, 20, axis=0) + np.random.default_rng([day, index]).normal(size=(160, 6))
        if has_outlier and site == Fleet.A:
            rows = np.vstack([rows, OUTLIER])
        fleet.ingest_rows(site, rows.astype(np.float32), partition=str(day))


def run_night(fleet, day, **options):
    ingest_day(fleet, day)
    return fleet.run_job(8, series="nightly", allow_empty_sites=True, first_partition=str(max(1, day - 1)), **options)


def fetch_original_centers(fleet, report):
    centers = fleet.client.fetch_centers(report["job_id"])
    return centers * (report["feature_scale"] or 1) + (report["feature_mean"] or 0)


def locate_segments(fleet, report):
    """Maps each segment ID, apart from the outlier's, to the index of its mean."""
    distances = np.linalg.norm(fetch_original_centers(fleet, report)[:, None] - MEANS, axis=2)
    return {segment_id: row.argmin() for segment_id, row in enumerate(distances) if row.min() < 5}


def purge_first_day(fleet):
    return coreset.drop_partitions("1", site=Fleet.A, config_path=fleet.config_path, purge=True)["affected_job_ids"]


def delete_with_dependents(fleet, job_ids):
    for job_id in job_ids:
        delete_with_dependents(fleet, fleet.client.delete_job(job_id))


def count_records_with(fleet, values):
    with closing(sqlite3.connect(fleet.directory / "jobs.sqlite")) as database:
        return sum(values.tobytes() in value for (value,) in database.execute("SELECT value FROM jobs"))


@pytest.mark.parametrize(
    ("night_count", "should_delete", "standardize"), [(2, False, False), (2, True, False), (3, True, True)]
)
def test_next_night_keeps_the_segment_ids(fleet, night_count, should_delete, standardize):
    reports = [run_night(fleet, day, standardize=standardize) for day in range(1, night_count + 1)]
    expected_segments = locate_segments(fleet, reports[-1])
    assert len(set(expected_segments.values())) == len(MEANS)
    affected_job_ids = purge_first_day(fleet)
    assert set(affected_job_ids) == {report["job_id"] for report in reports[:2]}
    if should_delete:
        delete_with_dependents(fleet, affected_job_ids)
        assert fleet.client.list_jobs() == []
        with fleet.stop_nodes():
            pass

    # With another seed, a cold job would order the segments differently.
    report = run_night(fleet, night_count + 1, standardize=standardize, seed=1)
    assert locate_segments(fleet, report) == expected_segments
    assert report["solver"]["is_warm_start_kept"]
    assert not report["plan"]["is_inherited"]
    assert fleet.finish_job(fleet.client.rerun_job(report["job_id"]))["digest"] == report["digest"]
    assert run_night(fleet, night_count + 2, standardize=standardize, seed=1)["start_job_id"] == report["job_id"]


@pytest.mark.parametrize("should_delete_dataset", [False, True])
def test_deleted_job_keeps_no_single_row_and_no_center_for_longer_than_needed(fleet, should_delete_dataset):
    ingest_day(fleet, 1, has_outlier=True)
    report = fleet.run_job(9, series="nightly")
    centers = fetch_original_centers(fleet, report)
    outlier_center = centers[np.argmax(centers[:, 0])]
    np.testing.assert_allclose(outlier_center, OUTLIER[0])
    kept_center = centers[min(locate_segments(fleet, report))]
    delete_with_dependents(fleet, purge_first_day(fleet))
    assert (count_records_with(fleet, kept_center), count_records_with(fleet, outlier_center)) == (1, 0)

    if should_delete_dataset:
        fleet.run_command("dataset", "delete", dataset="default")
    else:
        ingest_day(fleet, 2)
        assert fetch_original_centers(fleet, fleet.run_job(9, series="nightly", first_partition="2")).max() < 100
    wait_until(lambda: count_records_with(fleet, kept_center) == 0)


def test_id_of_an_erased_center_is_listed_and_takes_no_other_segment(fleet):
    for seed in range(6):
        random = np.random.default_rng(seed)
        rows = np.r_[random.normal(size=(2000, 6)), 200 * random.normal(size=(3, 6))].astype(np.float32)
        options = {"dataset": f"seed-{seed}", "series": "nightly", "allow_empty_sites": True}
        for day in (1, 2):
            fleet.ingest_rows(fleet.A, rows[:1000] if day == 1 else rows, partition=str(day), dataset=f"seed-{seed}")
        first = fleet.run_job(4, **options)
        coreset.drop_partitions("1", site=fleet.A, dataset=f"seed-{seed}", config_path=fleet.config_path, purge=True)
        delete_with_dependents(fleet, [first["job_id"]])
        second = fleet.run_job(4, **options)
        largest_id = np.argmax(first["cluster_sizes"])
        assert np.argmax(second["cluster_sizes"]) == largest_id, seed
        assert second["drift"]["relocated_ids"] == sorted(set(range(4)) - {largest_id}), seed
