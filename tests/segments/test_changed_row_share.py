"""The estimated share of changed labels is right or null."""

import numpy as np
import pytest

import coreset


@pytest.mark.parametrize("first_day", ["0", "1"])
def test_changed_row_share_with_a_new_weekday(first_day):
    random = np.random.default_rng(0)
    row_count = 15_000
    with coreset.LocalCluster(site_count=2, thread_count=2) as cluster:
        client = cluster.client
        for day in range(5):
            for site in cluster.site_names:
                weekdays, channels = np.eye(7)[np.full(row_count, day)], np.eye(4)[random.integers(0, 4, row_count)]
                rows = np.hstack([weekdays, channels, random.random((row_count, 2))])
                coreset.ingest_rows(rows, site=site, partition=str(day), config_path=cluster.config_path)

        def finish_job(job):
            return client.wait_for_job(job["job_id"], timeout_seconds=120)["job_id"]

        first_id = finish_job(client.submit_job(16, standardize=True, first_partition="0", last_partition="3"))
        second_id = finish_job(
            client.submit_job(
                16, standardize=True, first_partition=first_day, last_partition="4", warm_start_job_id=first_id
            )
        )
        profile = client.fetch_profile(finish_job(client.assign_labels(second_id, comparison_job_id=first_id)))
        expected_share = sum(profile["moves"]["row_counts"]) / sum(profile["row_counts"])
        share = client.fetch_report(second_id)["drift"]["changed_row_share"]
        assert share is None or share == pytest.approx(expected_share, abs=0.02)
