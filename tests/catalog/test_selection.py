"""Jobs read exactly the rows that the catalog records, or are refused with the cause."""

import numpy as np
import pytest
from fleet import Fleet, make_rows, write_table

import coreset
from harness.product import CommandError
from polling import wait_until

A, B, C = Fleet.SITES


def list_partition_names(report):
    return [[partition["name"] for partition in version["partitions"]] for version in report["versions"]]


def wait_for_blocking_node(fleet, job):
    return wait_until(lambda: fleet.client.get_job(job["job_id"])["blocking_nodes"])[0]


def test_site_without_a_version_blocks_the_job_unless_allowed(fleet):
    fleet.ingest_rows(A, make_rows(100))
    fleet.ingest_rows(B, make_rows(0))
    with pytest.raises(CommandError, match=f"node_count=1 .* {C} has no version of dataset=default"):
        fleet.run_command("submit", k=2, wait=True, site_timeout_seconds=1)
    job = fleet.run_json("submit", k=2, wait=True, allow_empty_sites=True)
    assert (job["result"]["point_count"], job["parameters"]["allow_empty_sites"]) == (100, True)


def test_retry_with_the_same_key_succeeds_after_a_refusal(fleet):
    fleet.ingest_rows(A, make_rows(7))
    fleet.expect_refusal("has no version", idempotency_key="night")
    fleet.ingest_everywhere(10)
    report = fleet.run_job(idempotency_key="night")
    assert report["point_count"] == 37
    assert fleet.run_job(idempotency_key="night")["job_id"] == report["job_id"]


def test_id_type_and_vector_column_belong_to_the_dataset(fleet, tmp_path):
    def write_file(name, ids, column="embedding"):
        return write_table(tmp_path / name, shopper=ids, **{column: make_rows(2).tolist()})

    fleet.ingest_rows(A, write_file("a.parquet", [1, 2]), id_column="shopper")
    fleet.ingest_rows(B, write_file("b.parquet", [3, 4]), id_column="shopper")
    for source, options, message in [
        (make_rows(2), {}, "id_type=none, expected integer"),
        (write_file("text.parquet", ["u", "v"]), {"id_column": "shopper"}, "id_type=string, expected integer"),
        (write_file("other.parquet", [5, 6], "other"), {"id_column": "shopper"}, "vector_column=other"),
    ]:
        with pytest.raises(coreset.ConflictError, match=f"{message}.* at site={A}"):
            fleet.ingest_rows(B, source, replace=True, **options)
    report = fleet.run_job(allow_empty_sites=True)
    assert report["vector_column"] == "embedding"
    assignment = fleet.finish_job(fleet.client.assign_labels(report["job_id"]))
    assert fleet.read_labels(assignment["job_id"], B)["id"] == [3, 4]


def test_report_lists_the_files_in_the_order_of_the_rows(fleet, tmp_path):
    expected_files = [{"name": str(tmp_path / f"shard_{count}.npy"), "row_count": count} for count in (10, 2, 7)]
    for file in expected_files:
        np.save(file["name"], make_rows(file["row_count"]))
    fleet.ingest_rows(A, [file["name"] for file in expected_files])
    job_id = fleet.run_job(allow_empty_sites=True)["job_id"]
    fleet.ingest_rows(A, make_rows(5), replace=True)
    assert fleet.client.fetch_report(job_id)["versions"][0]["partitions"][0]["files"] == expected_files


def test_rows_that_move_while_a_site_is_down_count_once(fleet):
    rows = make_rows(200)
    fleet.ingest_everywhere(200)
    fleet.set_node_state(A, "cut")
    job = fleet.client.submit_job(2)
    wait_for_blocking_node(fleet, job)
    fleet.ingest_rows(B, rows[:180])
    fleet.ingest_rows(A, rows[180:], replace=True)
    fleet.set_node_state(A, "up")
    assert [version["row_count"] for version in fleet.finish_job(job)["versions"]] == [200, 200, 200]
    assert [version["row_count"] for version in fleet.run_job()["versions"]] == [20, 380, 200]


def test_file_with_ids_is_at_one_site_and_moves_back_only_with_a_new_key(fleet, tmp_path):
    path = write_table(tmp_path / "rows.parquet", shopper=range(50), embedding=make_rows(50).tolist())
    other_path = write_table(tmp_path / "other.parquet", shopper=range(50, 55), embedding=make_rows(5).tolist())
    fleet.ingest_rows(A, path, id_column="shopper", key="file")
    with pytest.raises(coreset.ConflictError, match=f"the rows and IDs of {path} are also at site={A}"):
        fleet.ingest_rows(B, path, id_column="shopper")
    assert fleet.run_job(allow_empty_sites=True)["point_count"] == 50

    fleet.ingest_rows(A, other_path, id_column="shopper", replace=True)
    fleet.ingest_rows(B, path, id_column="shopper", key="file", partition="moved")
    coreset.drop_partitions("moved", site=B, config_path=fleet.config_path)
    with pytest.raises(coreset.ConflictError, match="pass a new --key"):
        fleet.ingest_rows(A, path, id_column="shopper", key="file")
    fleet.ingest_rows(A, path, id_column="shopper", key="back")
    assert fleet.run_job(allow_empty_sites=True)["point_count"] == 55


def test_range_waits_for_the_late_site_and_reads_only_its_partitions(fleet):
    for day in (1, 2):
        fleet.ingest_everywhere(10 * day, partition=f"day{day}")
    for site in (A, B):
        fleet.ingest_rows(site, make_rows(30), partition="day3")
    fleet.ingest_rows(A, make_rows(40), partition="day4")
    fleet.expect_refusal(f"{C} lacks partition=day3", last_partition="day3")
    fleet.expect_refusal(f"{B} lacks partition=day4", first_partition="day2")
    fleet.expect_refusal("first_partition=b follows last_partition=a", first_partition="b", last_partition="a")
    assert fleet.run_command("partitions").splitlines()[-1].split() == f"{C} 2 30 2 day1 day2 day3 day4".split()

    job = fleet.run_json("submit", k=2, first_partition="day2", last_partition="day3")
    assert wait_for_blocking_node(fleet, job)["node"] == C
    fleet.ingest_rows(C, make_rows(0), partition="day3")
    report = fleet.finish_job(job)
    assert report["point_count"] == 120
    assert list_partition_names(report) == [["day2", "day3"]] * 3


def test_node_without_selected_rows_does_not_delay_a_job(fleet):
    fleet.ingest_everywhere(10, partition="day1")
    for site, row_count in ((A, 20), (B, 20), (C, 0)):
        fleet.ingest_rows(site, make_rows(row_count), partition="day2")
    fleet.set_node_state(C, "cut")
    model = coreset.CoresetKMeans(2).fit(coreset.Dataset(fleet.client, first_partition="day2"))
    assert model.report_["point_count"] == 40


def test_job_without_bounds_waits_for_a_partition_that_most_sites_have(fleet):
    fleet.ingest_everywhere(10, partition="day1")
    fleet.ingest_rows(A, make_rows(20), partition="day2")
    assert fleet.run_job()["point_count"] == 50
    fleet.ingest_rows(B, make_rows(20), partition="day2")
    fleet.expect_refusal(f"{C} lacks partition=day2, which most sites have")
    assert fleet.run_job(allow_empty_sites=True)["point_count"] == 70
    fleet.ingest_rows(C, make_rows(0), partition="day2")
    coreset.drop_partitions("day1", site=C, config_path=fleet.config_path)
    assert fleet.run_job()["point_count"] == 60


def drop_partition(fleet, name, sites=Fleet.SITES):
    for site in sites:
        coreset.drop_partitions([name], site=site, config_path=fleet.config_path)


def test_range_with_a_dropped_partition_is_refused_until_it_is_ingested_again(fleet):
    for day in (2, 3, 4, 5):
        fleet.ingest_everywhere(10 * day, partition=f"day{day}")
    # A first night's window starts before the first partition.
    assert fleet.run_job(first_partition="day1", last_partition="day3")["point_count"] == 150
    drop_partition(fleet, "day2")
    for first_partition in ("day1", "day2"):
        fleet.expect_refusal("day2, which was dropped", first_partition=first_partition, last_partition="day3")
    assert fleet.run_job(first_partition="day3", last_partition="day5")["point_count"] == 360
    assert fleet.run_job(last_partition="day3")["point_count"] == 90

    drop_partition(fleet, "day4")
    fleet.expect_refusal("day4, which was dropped", first_partition="day3")
    fleet.ingest_everywhere(0, partition="day4")
    assert fleet.run_job(first_partition="day3")["point_count"] == 240
    fleet.ingest_everywhere(20, partition="day2", key="again")
    assert fleet.run_job(first_partition="day2", last_partition="day3")["point_count"] == 150


def test_dropping_one_sites_misnamed_partition_unblocks_the_range(fleet):
    for day in (1, 2):
        fleet.ingest_everywhere(10 * day, partition=f"day{day}")
    fleet.ingest_rows(Fleet.A, make_rows(7), partition="day1x")
    drop_partition(fleet, "day1x", [Fleet.A])
    assert fleet.run_job(first_partition="day1", last_partition="day2")["point_count"] == 90
    fleet.expect_refusal("day1x, which was dropped", first_partition="day1x", last_partition="day2")
