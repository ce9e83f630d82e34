"""The sites' requests to the coordinator cross a local cluster's emulated links."""

import json

import numpy as np
import pytest
from fleet import Fleet, make_rows

from harness.product import CommandError, run_command


@pytest.fixture
def fleet(tmp_path):
    with Fleet(tmp_path) as fleet:
        yield fleet


def count_api_bytes(fleet, key="cross_region"):
    return json.loads(run_command("cluster", "status", directory=fleet.directory, json=True))["site_api_bytes"][key]


def write_days(fleet, site, days, file_count):
    for day in days:
        directory = fleet.input_root / site / f"dt=2030-01-{day:02}"
        directory.mkdir(parents=True)
        for index in range(file_count):
            np.save(directory / f"part-{index:05}.npy", make_rows(2, day * file_count + index))
    return fleet.input_root / site


def test_remote_sites_ingest_is_counted_and_needs_its_link(fleet):
    file_count = 1000
    path = write_days(fleet, fleet.C, [1], file_count)

    run_command("cluster", "link", directory=fleet.directory, region="west", state="cut")
    with pytest.raises(CommandError, match="no coordinator served"):
        fleet.run_command("ingest", path, site=fleet.C, retry_seconds=0)
    run_command("cluster", "link", directory=fleet.directory, region="west", state="up")
    fleet.run_command("ingest", path, site=fleet.C)

    # A file has at least 64 bytes of checksums.
    assert 64 * file_count < count_api_bytes(fleet) < count_api_bytes(fleet, "total")


def test_later_night_of_a_parent_directory_sends_only_the_new_days_files(fleet):
    day_count, file_count = 10, 100
    night_bytes = []
    for days in (range(1, day_count + 1), [day_count + 1]):
        path = write_days(fleet, fleet.C, days, file_count)
        start_bytes = count_api_bytes(fleet)
        fleet.run_command("ingest", path, "--all-sites", *(f"--exclude-site={site}" for site in (fleet.A, fleet.B)))
        night_bytes.append(count_api_bytes(fleet) - start_bytes)

    assert night_bytes[1] < night_bytes[0] / 3
    (site,) = (site for site in fleet.client.list_partitions() if site["site"] == fleet.C)
    assert [partition["row_count"] for partition in site["partitions"]] == [2 * file_count] * (day_count + 1)
