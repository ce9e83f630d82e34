"""The pages of the partition lists in a report and in a dataset's listing."""

import pytest
from fleet import Fleet, make_rows

import coreset


def test_page_is_a_slice_of_each_sites_partitions(fleet):
    for day in range(8, 13):
        fleet.ingest_rows(Fleet.A, make_rows(day), partition=str(day))
    fleet.ingest_rows(Fleet.B, make_rows(3), partition="8")
    job_id = fleet.run_job(allow_empty_sites=True)["job_id"]
    for list_sites in (
        fleet.client.list_partitions,
        lambda **page: fleet.client.fetch_report(job_id, **page)["versions"],
    ):
        sites = list_sites()
        assert [len(site["partitions"]) for site in sites] == [5, 1, 0]
        assert list_sites(site=Fleet.B) == [sites[1]]
        for page, selection in [
            ({"partition_limit": 0}, slice(0)),
            ({"partition_offset": 1, "partition_limit": 2}, slice(1, 3)),
            ({"partition_offset": -2}, slice(-2, None)),
            ({"partition_offset": 9}, slice(0)),
        ]:
            assert list_sites(**page) == [
                site | {"partitions": site["partitions"][selection], "partition_count": len(site["partitions"])}
                for site in sites
            ]
        with pytest.raises(coreset.InvalidArgumentError, match="partition_limit=-1"):
            list_sites(partition_limit=-1)
