"""Jobs on a range of partitions of which some were dropped."""

from fleet import Fleet, make_rows

import coreset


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
    fleet.ingest_everywhere(20, partition="day2")
    assert fleet.run_job(first_partition="day2", last_partition="day3")["point_count"] == 150


def test_dropping_one_sites_misnamed_partition_unblocks_the_range(fleet):
    for day in (1, 2):
        fleet.ingest_everywhere(10 * day, partition=f"day{day}")
    fleet.ingest_rows(Fleet.A, make_rows(7), partition="day11")
    drop_partition(fleet, "day11", [Fleet.A])
    assert fleet.run_job(first_partition="day1", last_partition="day2")["point_count"] == 90
    fleet.expect_refusal("day11, which was dropped", first_partition="day11", last_partition="day2")
