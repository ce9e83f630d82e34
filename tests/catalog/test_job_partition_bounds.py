"""A job's bounds select the partitions of a Hive directory by value."""

import datetime

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from fleet import make_rows

import coreset

ROWS_PER_PARTITION = 10


def ingest_partitioned_table(fleet, directory, values):
    keys = pa.array([value for value in values for _ in range(ROWS_PER_PARTITION)])
    table = pa.table({"key": keys, "embedding": list(make_rows(len(keys)))})
    pq.write_to_dataset(table, directory, partition_cols=["key"])
    fleet.ingest_rows(fleet.A, directory)


def run_range(fleet, first, last):
    return fleet.run_job(first_partition=first, last_partition=last, allow_empty_sites=True)


def test_integer_bounds_select_by_value_and_rows_keep_their_order(fleet, tmp_path):
    ingest_partitioned_table(fleet, tmp_path / "weeks", np.arange(1, 13))
    for first, last in [(1, 12), (1, 4), (9, 12), (2, 9)]:
        report = run_range(fleet, str(first), str(last))
        expected_names = [str(week) for week in range(first, last + 1)]
        assert report["point_count"] == ROWS_PER_PARTITION * len(expected_names)
        assert [partition["name"] for partition in report["versions"][0]["partitions"]] == sorted(expected_names)
        assert (report["first_partition_read"], report["last_partition_read"]) == (str(first), str(last))
    assert "2 to 9" in fleet.run_command("status", report["job_id"])
    listed_names = [partition["name"] for partition in fleet.client.list_partitions()[0]["partitions"]]
    assert listed_names == [str(week) for week in range(1, 13)]


def test_bound_matches_a_name_with_escaped_characters(fleet, tmp_path):
    times = [str(datetime.datetime(2030, 1, 4, hour)) for hour in range(8, 12)]
    ingest_partitioned_table(fleet, tmp_path / "hours", times)
    assert run_range(fleet, times[1], times[2])["point_count"] == 2 * ROWS_PER_PARTITION


def test_null_partition_is_read_only_without_bounds(fleet, tmp_path):
    ingest_partitioned_table(fleet, tmp_path / "days", ["2030-01-04", "2030-01-05", None])
    assert run_range(fleet, "2030-01-05", None)["point_count"] == ROWS_PER_PARTITION
    assert run_range(fleet, None, None)["point_count"] == 3 * ROWS_PER_PARTITION


def test_site_versions_counts_each_pin_at_the_version_in_its_report(fleet):
    def list_versions():
        return fleet.run_json("site-versions", site=fleet.A)["versions"]

    commit_times = []
    for day in "123":
        commit_times.append(fleet.ingest_rows(fleet.A, make_rows(10 * int(day)), partition=day)["commit_unix_ms"])
    job_ids = [
        fleet.run_job(excluded_sites=[fleet.B, fleet.C], **{bound: "2"})["job_id"]
        for bound in ("first_partition", "last_partition")
    ]
    commit_times.append(fleet.ingest_rows(fleet.A, make_rows(40), partition="4")["commit_unix_ms"])
    fleet.finish_job(fleet.client.rerun_job(job_ids[0]))
    assert [version["pin_count"] for version in list_versions()] == [0, 0, 3, 0]
    fleet.client.delete_job(job_ids[1])
    assert [version["pin_count"] for version in list_versions()] == [0, 0, 2, 0]
    assert [version["commit_unix_ms"] for version in list_versions()] == commit_times


@pytest.mark.parametrize(
    ("names", "first", "last", "expected_names"),
    [
        (["2030.1", "2030.10"], "2030.10", "2030.10", ["2030.10"]),
        (["2030.1", "2030.2", "2030.12", "2031.1"], "2030.1", "2030.12", ["2030.1", "2030.12", "2030.2"]),
        (["2030.01.31", "2030.02.01"], "2030.02", None, ["2030.02.01"]),
        (["20291231", "20300109", "20300201"], "203002", None, ["20300201"]),
        (["202912", "20300109", "203002", "20300301"], "20300109", "203002", ["20300109", "203002"]),
        (["T00.25", "T00.5", "T01"], "T00.5", None, ["T00.5", "T01"]),
    ],
)
def test_bounds_select_dates_and_fractions(fleet, names, first, last, expected_names):
    for seed, name in enumerate(names):
        fleet.ingest_rows(fleet.A, make_rows(ROWS_PER_PARTITION, seed), partition=name)
    partitions = run_range(fleet, first, last)["versions"][0]["partitions"]
    assert [partition["name"] for partition in partitions] == expected_names


def test_bound_on_names_with_two_readings_is_refused(fleet):
    for seed, name in enumerate(["1.1", "1.9", "1.10"]):
        fleet.ingest_rows(fleet.A, make_rows(ROWS_PER_PARTITION, seed), partition=name)
    with pytest.raises(coreset.InvalidArgumentError, match=r"partition=1\.10 is within --first-partition"):
        run_range(fleet, "1.9", None)


def test_bound_of_another_form_is_refused_for_drops_and_jobs(fleet):
    names = ["2030-01-03", "2030-01-04"]
    for seed, name in enumerate(names):
        fleet.ingest_rows(fleet.A, make_rows(ROWS_PER_PARTITION, seed), partition=name)
    for send_request in (
        lambda bound: fleet.finish_operation(fleet.client.drop_partitions(before=bound)),
        lambda bound: run_range(fleet, bound, None),
    ):
        for bound in ("20300104", "2030/01/04"):
            with pytest.raises(coreset.InvalidArgumentError, match=f'bound="{bound}" has another form .*"2030-01-04"'):
                send_request(bound)
    assert fleet.list_partition_names()[0] == names


@pytest.mark.parametrize(
    ("names", "cause"), [(["2030.25", "2030.5"], "fractions"), (["09", "0a", "1f"], "hexadecimal")]
)
def test_bound_on_fractional_years_or_hexadecimal_names_is_refused(fleet, names, cause):
    for seed, name in enumerate(names):
        fleet.ingest_rows(fleet.A, make_rows(ROWS_PER_PARTITION, seed), partition=name)
    with pytest.raises(coreset.InvalidArgumentError, match=f"could be {cause}"):
        run_range(fleet, names[1], None)
