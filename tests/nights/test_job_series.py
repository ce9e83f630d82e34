"""submit --series, --region and --exclude-region."""

import numpy as np
import pytest
from fleet import Fleet, make_rows

import coreset
from polling import wait_until

A, B, C = Fleet.SITES


def get_warm_start(report):
    return report["parameters"]["warm_start_job_id"]


def test_job_starts_from_the_last_done_job_of_its_own_series(fleet):
    fleet.ingest_everywhere(50, partition="1")
    first = fleet.run_json("submit", k=3, series="nightly", idempotency_key="first", wait=True)
    assert (first["series"], get_warm_start(first)) == ("nightly", None)
    assert get_warm_start(fleet.run_job(3, series="other")) is None
    fleet.run_job(3)
    fleet.finish_job(fleet.client.rerun_job(first["job_id"]))

    fleet.ingest_everywhere(60, partition="2")
    fleet.set_node_state(B, "cut")
    fleet.expect_refusal(B, k=3, series="nightly")
    fleet.set_node_state(B, "up")
    with fleet.stop_nodes():
        pass
    second = fleet.run_job(3, series="nightly")
    assert (second["series"], second["start_job_id"]) == ("nightly", first["job_id"])
    assert get_warm_start(fleet.run_job(3, series="nightly")) == second["job_id"]
    assert fleet.run_json("submit", k=3, series="nightly", idempotency_key="first")["job_id"] == first["job_id"]


def test_series_has_one_unfinished_job(fleet):
    fleet.ingest_everywhere(50, partition="1")
    job_id = fleet.client.submit_job(3, series="nightly", last_partition="2")["job_id"]
    assert fleet.client.submit_job(3, series="nightly", last_partition="2")["job_id"] == job_id
    with pytest.raises(coreset.ConflictError, match=f"unfinished job_id={job_id}"):
        fleet.client.submit_job(3, series="nightly")
    fleet.client.cancel_job(job_id)
    assert get_warm_start(fleet.run_job(3, series="nightly")) is None


def test_new_key_never_returns_the_unfinished_job_of_another(fleet):
    fleet.ingest_everywhere(50, partition="1")
    options = {"series": "nightly", "last_partition": "2"}
    job_id = fleet.client.submit_job(3, idempotency_key="first", **options)["job_id"]
    with pytest.raises(coreset.ConflictError, match=f"unfinished job_id={job_id}"):
        fleet.client.submit_job(3, idempotency_key="second", **options)
    assert fleet.client.submit_job(3, idempotency_key="first", **options)["job_id"] == job_id
    assert fleet.run_json("submit", k=3, **options)["job_id"] == job_id


def test_repetition_without_a_key_is_refused_once_the_unfinished_job_has_older_rows(fleet):
    fleet.ingest_everywhere(50, partition="1")
    fleet.set_node_state(B, "cut")
    job_id = fleet.client.submit_job(3, series="nightly")["job_id"]
    wait_until(lambda: fleet.client.get_job(job_id)["first_partition_read"])
    assert fleet.client.submit_job(3, series="nightly")["job_id"] == job_id
    fleet.ingest_rows(A, make_rows(60), partition="1")
    with pytest.raises(coreset.ConflictError, match=f"unfinished job_id={job_id}"):
        fleet.client.submit_job(3, series="nightly")


def test_ids_refer_to_the_previous_night_when_each_night_excludes_another_site(fleet):
    means = 100 * make_rows(6)
    previous = previous_means = None
    # Mean 0 is absent on nights 1 and 2, and then returns in place of mean 1.
    for night, absent_mean in enumerate([5, 0, 0, 1]):
        for index, site in enumerate(Fleet.SITES):
            rows = np.tile(np.delete(means, absent_mean, axis=0), (20, 1)) + make_rows(100, 3 * night + index)
            fleet.ingest_rows(site, rows, partition=str(night))
        excluded_sites = [Fleet.SITES[night % 3]] if night else []
        report = fleet.run_job(5, series="nightly", first_partition=str(night), excluded_sites=excluded_sites)
        centers = fleet.client.fetch_centers(report["job_id"])
        new_means = np.linalg.norm(centers[:, None] - means, axis=2).argmin(axis=1)
        assert absent_mean not in new_means
        if previous:
            assert report["drift"]["relocated_ids"] == np.flatnonzero(new_means != previous_means).tolist()
            assert report["start_job_id"] == previous["job_id"]
        previous, previous_means = report, new_means


def test_cancelled_job_of_a_backup_stays_cancelled_and_hides_no_lost_night(fleet, tmp_path):
    fleet.ingest_everywhere(50, partition="1")
    fleet.run_job(3, series="nightly")
    job_id = fleet.client.submit_job(3, series="nightly", last_partition="2")["job_id"]
    fleet.back_up_job_store(tmp_path / "backup")
    expected = fleet.client.cancel_job(job_id)
    fleet.ingest_everywhere(60, partition="2")
    lost_job_id = fleet.run_job(3, series="nightly")["job_id"]
    fleet.restore_job_store(tmp_path / "backup")
    job = fleet.client.get_job(job_id)
    assert all(job[name] == expected[name] for name in ("state", "error", "finish_unix_ms")), job
    with pytest.raises(coreset.NotFoundError, match=f"job_id={lost_job_id}, which the job store has lost"):
        fleet.client.submit_job(3, series="nightly")


@pytest.mark.parametrize("cause", ["the job store has lost", "was deleted"])
def test_lost_predecessor_is_refused_until_the_job_names_its_start(fleet, tmp_path, cause):
    fleet.ingest_everywhere(50)
    fleet.run_job(3, series="nightly")
    fleet.back_up_job_store(tmp_path / "backup")
    job_id = fleet.run_job(3, series="nightly")["job_id"]
    centers = fleet.client.fetch_centers(job_id)
    if cause == "was deleted":
        fleet.client.delete_job(job_id)
    else:
        fleet.restore_job_store(tmp_path / "backup")
    with pytest.raises(coreset.NotFoundError, match=f"job_id={job_id}, which {cause}.*--initial-centers"):
        fleet.client.submit_job(3, series="nightly")
    job_id = fleet.run_job(3, series="nightly", initial_centers=centers)["job_id"]
    assert get_warm_start(fleet.run_job(3, series="nightly")) == job_id


def test_regions_select_the_sites_of_a_job(fleet):
    fleet.ingest_everywhere(50)
    for options, excluded_sites in [
        ({"region": "east"}, [C]),
        ({"exclude_region": "east"}, [A, B]),
        ({"region": "east", "exclude_site": B}, [B, C]),
    ]:
        job = fleet.run_json("submit", k=3, wait=True, **options)
        assert job["parameters"]["excluded_sites"] == excluded_sites
        assert job["result"]["point_count"] == 150 - 50 * len(excluded_sites)
    with pytest.raises(coreset.InvalidArgumentError, match="region=north"):
        fleet.client.submit_job(3, excluded_regions=["north"])


def test_done_job_that_a_restore_returns_as_unfinished_is_not_skipped(fleet, tmp_path):
    fleet.ingest_everywhere(50, partition="1")
    fleet.run_job(3, series="nightly")
    job_id = fleet.client.submit_job(3, series="nightly", last_partition="2")["job_id"]
    fleet.back_up_job_store(tmp_path / "backup")
    fleet.ingest_everywhere(60, partition="2")
    fleet.client.wait_for_job(job_id)
    centers = fleet.client.fetch_centers(job_id)
    coreset.drop_partitions("2", site=A, config_path=fleet.config_path, purge=True)
    fleet.restore_job_store(tmp_path / "backup")
    with pytest.raises(coreset.CoresetError, match="was purged"):
        fleet.client.wait_for_job(job_id)

    with pytest.raises(coreset.NotFoundError, match=f"job_id={job_id}, which .*restore.*--initial-centers"):
        fleet.client.submit_job(3, series="nightly")
    job_id = fleet.run_job(3, series="nightly", initial_centers=centers)["job_id"]
    assert get_warm_start(fleet.run_job(3, series="nightly")) == job_id
