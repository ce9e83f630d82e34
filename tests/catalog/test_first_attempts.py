"""A retry undoes nothing that followed its first attempt, also where that attempt changed nothing."""

import numpy as np
import pytest
from fleet import Fleet, make_rows

import coreset

A, B, C = Fleet.SITES
DAY_1, DAY_2 = "2030-01-01", "2030-01-02"
each_key = pytest.mark.parametrize("key", [None, "first"])


@each_key
def test_repeated_retirement_keeps_a_dataset_that_was_deleted_before_the_first_attempt(fleet, key):
    for dataset in ("default", "other"):
        fleet.ingest_rows(A, make_rows(10), dataset=dataset)
    fleet.client.delete_dataset("other")
    fleet.client.retire_site(A, key=key)
    fleet.ingest_rows(A, make_rows(20), dataset="other")
    with pytest.raises(coreset.ConflictError, match="new --key"):
        fleet.client.retire_site(A, key=key)
    assert fleet.client.list_partitions("other", site=A)[0]["row_count"] == 20


@each_key
def test_repeated_deletion_keeps_later_jobs(fleet, key):
    fleet.ingest_everywhere(10)
    fleet.client.delete_dataset("default", delete_jobs=True, key=key)
    fleet.ingest_everywhere(20)
    job_id = fleet.run_job()["job_id"]
    fleet.client.delete_dataset("default", key="second")
    with pytest.raises(coreset.ConflictError, match="new --key"):
        fleet.client.delete_dataset("default", delete_jobs=True, key=key)
    assert fleet.client.get_job(job_id)["state"] == "done"


def test_deletion_with_jobs_is_no_retry_of_one_without_them(fleet):
    fleet.ingest_everywhere(10)
    job_id = fleet.run_job()["job_id"]
    fleet.client.delete_dataset("default")
    assert fleet.client.delete_dataset("default", delete_jobs=True)["deleted_job_ids"] == [job_id]


@each_key
def test_repeated_drop_keeps_later_rows_of_a_site_that_the_first_attempt_did_not_list(fleet, key):
    fleet.ingest_everywhere(10, partition=DAY_1)
    fleet.client.retire_site(B)
    fleet.finish_operation(fleet.client.drop_partitions([DAY_1], key=key))
    fleet.client.return_site(B)
    fleet.ingest_rows(B, make_rows(20), partition=DAY_1)
    with pytest.raises(coreset.ConflictError, match=f"site={B}.*new --key"):
        fleet.finish_operation(fleet.client.drop_partitions([DAY_1], key=key, site_timeout_seconds=200))
    assert fleet.list_partition_names() == [[], [DAY_1], []]
    fleet.finish_operation(fleet.client.drop_partitions([DAY_1], key="second"))
    assert fleet.list_partition_names() == [[], [], []]


@pytest.mark.parametrize("later_command", ["other day", "correction", "drop"])
def test_repeated_ingest_completes_a_failed_site_unless_it_would_undo_a_later_command(fleet, rows, later_command):
    def ingest_day():
        options = {"partition": DAY_1, "ignore_columns": ["shopper"], "key": "night"}
        return fleet.finish_operation(fleet.client.ingest_files(pattern, **options))

    pattern = fleet.write_day(1, rows, sites=[A, C])
    with pytest.raises(coreset.CoresetError, match="1 of 3 sites failed"):
        ingest_day()
    fleet.write_day(1, rows, sites=[B])
    if later_command == "drop":
        fleet.finish_operation(fleet.client.drop_partitions(before=DAY_2, sites=[B]))
    else:
        fleet.ingest_rows(B, rows[:7], partition=DAY_2 if later_command == "other day" else DAY_1)
    if later_command == "other day":
        ingest_day()
    else:
        with pytest.raises(coreset.ConflictError, match=f"site={B}.*new --key"):
            ingest_day()
    expected_row_count = {"other day": 107, "correction": 7, "drop": 0}[later_command]
    assert fleet.client.list_partitions(site=B)[0]["row_count"] == expected_row_count


@pytest.mark.parametrize("file_count", [1, 2])
def test_repeated_append_that_added_nothing_does_not_restore_a_dropped_day(fleet, tmp_path, file_count):
    paths = [tmp_path / f"{index}.npy" for index in range(file_count)]
    for index, path in enumerate(paths):
        np.save(path, make_rows(10, index))
    fleet.ingest_rows(A, paths, partition=DAY_1)
    assert fleet.ingest_rows(A, paths[0])["added_row_count"] == 0
    fleet.run_command("drop-partition", DAY_1, site=A)
    with pytest.raises(coreset.ConflictError, match="new --key"):
        fleet.ingest_rows(A, paths[0])
    assert fleet.list_partition_names()[0] == []


def test_keyed_submission_with_regions_finds_its_job_after_a_retirement(fleet):
    def submit_job(**options):
        return fleet.client.submit_job(2, idempotency_key="night", **options)["job_id"]

    fleet.ingest_everywhere(10)
    job_id = submit_job(excluded_regions=["west"])
    fleet.client.wait_for_job(job_id)
    fleet.client.retire_site(C)
    assert submit_job(excluded_regions=["west"]) == job_id
    with pytest.raises(coreset.ConflictError, match="other parameters"):
        submit_job()


def test_keyed_series_submission_with_regions_finds_a_job_that_is_identified_by_their_sites(fleet):
    def submit_job(**options):
        return fleet.client.submit_job(2, series="nightly", idempotency_key="night", **options)["job_id"]

    fleet.ingest_everywhere(10)
    # This request has the checksum that commit bbe29959 stores for the one with the region.
    job_id = submit_job(excluded_sites=[C])
    fleet.client.wait_for_job(job_id)
    assert submit_job(excluded_regions=["west"]) == job_id


@pytest.mark.xfail(
    strict=True, raises=coreset.ConflictError, reason="the retry of an ingest without a key counts as new"
)
def test_keyed_correction_completes_a_failed_site_after_the_retry_of_an_ingest_without_a_key(fleet, rows):
    def ingest_day(day, **options):
        pattern = fleet.write_day(day, rows, sites=sites)
        operation = fleet.client.ingest_files(pattern, partition=DAY_1, ignore_columns=["shopper"], **options)
        fleet.finish_operation(operation)

    sites = [A, C]
    for day, key in ((1, None), (2, "correction")):
        with pytest.raises(coreset.CoresetError, match="1 of 3 sites failed"):
            ingest_day(day, key=key)
    sites = [A, B, C]
    with pytest.raises(coreset.CoresetError, match="2 of 3 sites failed"):
        ingest_day(1)
    ingest_day(2, key="correction")


LIKE_A_RETRY = pytest.mark.xfail(
    strict=True, raises=(AssertionError, pytest.fail.Exception), reason="the correction equals a retry"
)


@pytest.mark.parametrize(
    "correction",
    ["new paths", pytest.param("same paths", marks=LIKE_A_RETRY), pytest.param("local", marks=LIKE_A_RETRY)],
)
def test_keyed_retry_keeps_a_later_correction_that_changed_nothing_at_the_failed_site(fleet, correction):
    def ingest_files(name, row_counts, **options):
        for site, row_count in row_counts.items():
            (fleet.input_root / site).mkdir(parents=True, exist_ok=True)
            np.save(fleet.input_root / site / f"{name}.npy", make_rows(row_count, seed=row_count))
        pattern = f"{fleet.input_root}/{{site}}/{name}.npy"
        fleet.finish_operation(fleet.client.ingest_files(pattern, partition=DAY_1, **options))

    ingest_files("original", {A: 100, B: 200, C: 300})
    with pytest.raises(coreset.CoresetError, match="1 of 3 sites failed"):
        ingest_files("wrong", {A: 11, C: 13}, key="wrong")
    if correction == "local":
        fleet.ingest_rows(B, fleet.input_root / B / "original.npy", partition=DAY_1)
    else:
        ingest_files("corrected" if correction == "new paths" else "original", {A: 101, B: 200, C: 301})
    with pytest.raises(coreset.ConflictError):
        ingest_files("wrong", {B: 12}, key="wrong")
    assert fleet.client.list_partitions(site=B)[0]["row_count"] == 200
