"""Retries, appends and purges at a site that has had equal float32 rows with two dates."""

import pytest
from replicated_site import A
from rounded_rows import DATE, make_frame

import coreset


def write_two_files(frame, directory):
    paths = [directory / "a.parquet", directory / "b.parquet"]
    frame[:1000].to_parquet(paths[0])
    frame[1000:].to_parquet(paths[1])
    return paths


def test_late_replacement_spares_a_partition_of_equal_float32_rows(site):
    site.ingest_rows([A], make_frame(DATE), replace=True)
    site.ingest_rows([A], make_frame(DATE + 1), partition="day", replace=True)
    site.ingest_rows([A], make_frame(DATE + 1, row_count=50), partition="other")
    with pytest.raises(coreset.ConflictError):
        site.ingest_rows([A], make_frame(DATE), replace=True)
    assert set(site.list_partitions()) == {"day", "other"}


def test_late_retry_of_rows_first_ingested_as_float32_replaces_nothing(site):
    for frame in (make_frame(DATE).astype("float32"), make_frame(DATE), make_frame(DATE + 1), make_frame(DATE, 50)):
        site.ingest_rows([A], frame, partition="current")
    with pytest.raises(coreset.ConflictError):
        site.ingest_rows([A], make_frame(DATE), partition="current")
    assert site.list_partitions()["current"][0] == 50


def test_purge_covers_an_append_of_the_second_date_in_other_files(site, tmp_path):
    site.ingest_rows([A], make_frame(DATE), replace=True)
    site.ingest_rows([A], write_two_files(make_frame(DATE + 1), tmp_path), replace=True)
    job_id = site.run_job()["job_id"]
    site.ingest_rows([A], make_frame(DATE + 1), partition="day", replace=True)
    assert site.drop_partition(A, "day", purge=True)["affected_job_ids"] == [job_id]


def replace_both_dates(site):
    site.ingest_rows([A], make_frame(DATE))
    site.ingest_rows([A], make_frame(DATE + 1), partition="day", key="day")
    site.ingest_rows([A], make_frame(DATE + 1), replace=True)


def test_append_of_the_current_date_in_other_files_counts_once(site, tmp_path):
    replace_both_dates(site)
    assert site.ingest_rows([A], write_two_files(make_frame(DATE + 1), tmp_path))["row_count"] == 3000


def test_append_of_a_replaced_date_adds_its_rows_only_with_a_new_key(site):
    replace_both_dates(site)
    with site.expect_conflict("new --key"):
        site.ingest_rows([A], make_frame(DATE))
    assert site.ingest_rows([A], make_frame(DATE), key="again")["row_count"] == 6000


def test_purge_spares_a_replaced_append_of_another_date(site):
    site.ingest_rows([A], make_frame(DATE))
    site.run_job()
    site.ingest_rows([A], make_frame(DATE + 1), partition="day", replace=True)
    assert site.drop_partition(A, "day", purge=True)["affected_job_ids"] == []
