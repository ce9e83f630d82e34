"""Labels on other rows, segment profiles, the cost curve, and the sources of a warm start."""

import signal
import subprocess
from collections import Counter
from unittest.mock import Mock

import numpy as np
import pyarrow.parquet as pq
import pytest
from fleet import Fleet, make_rows, write_table
from interface_support import compute_squared_distances

import coreset
from harness.product import CommandError, build_command
from polling import wait_until

A, B, C = Fleet.SITES


def compute_costs(fleet, report, rows):
    """Returns each row's squared distance to each of the job's centers, in the job's units."""
    rows = (rows - np.array(report["feature_mean"] or 0.0)) / np.array(report["feature_scale"] or 1.0)
    return compute_squared_distances(rows, fleet.client.fetch_centers(report["job_id"]))


def test_assign_labels_other_partitions_with_fewer_rows_than_centers(fleet):
    fleet.ingest_everywhere(100, partition="day1")
    report = fleet.run_job(10, standardize=True)
    fleet.ingest_everywhere(2, partition="day2")
    assignment = fleet.run_json("assign", report["job_id"], first_partition="day2", last_partition="day2")
    assert assignment["point_count"] == sum(assignment["cluster_sizes"]) == 6
    expected_labels = compute_costs(fleet, report, make_rows(2)).argmin(axis=1)
    assert fleet.read_labels(assignment["job_id"], A)["label"] == expected_labels.tolist()
    assert fleet.finish_job(fleet.client.rerun_job(assignment["job_id"]))["rerun"]["is_identical"]


def test_assign_refuses_a_dataset_with_other_columns(fleet, tmp_path):
    values = [0.5, 1.5, 4.5]
    fleet.ingest_rows(A, write_table(tmp_path / "a.parquet", x=values, y=values))
    fleet.ingest_rows(A, write_table(tmp_path / "b.parquet", y=values, x=values), dataset="swapped")
    job_id = fleet.run_job(allow_empty_sites=True)["job_id"]
    with pytest.raises(coreset.InvalidArgumentError, match="column=y where it had x"):
        fleet.finish_job(fleet.client.assign_labels(job_id, dataset="swapped"))


def test_dead_site_can_be_excluded_from_assign_and_labeled_later(fleet):
    fleet.ingest_everywhere(100)
    job_id = fleet.run_job()["job_id"]
    complete = fleet.run_json("assign", job_id)
    fleet.set_node_state(C, "cut")
    first = fleet.run_json("assign", "--exclude-site", C, job_id)
    fleet.set_node_state(C, "up")
    second = fleet.run_json("assign", "--site", C, job_id)
    assert (first["point_count"], second["point_count"]) == (200, 100)
    assert np.add(first["cluster_sizes"], second["cluster_sizes"]).tolist() == complete["cluster_sizes"]
    assert fleet.read_labels(second["job_id"], C) == fleet.read_labels(complete["job_id"], C)


def test_profile_has_exact_sizes_spreads_regions_moves_and_original_units(fleet, tmp_path):
    rows = make_rows(600) * np.float32([1, 50, 2]) + np.float32([40, 900, 0])
    for site, part in zip(Fleet.SITES, np.split(rows, 3), strict=True):
        path = write_table(tmp_path / site / "rows.parquet", age=part[:, 0], income=part[:, 1], spread=part[:, 2])
        fleet.ingest_rows(site, path)
    earlier = fleet.run_job(3, standardize=True, excluded_sites=[A, B])
    report = fleet.run_job(5, standardize=True)
    job_id = fleet.run_json("assign", report["job_id"], compare_with=earlier["job_id"])["job_id"]
    fleet.run_command("profile", job_id, output=tmp_path / "segments.parquet", moves_output=tmp_path / "moves.parquet")

    costs = compute_costs(fleet, report, rows)
    labels, earlier_labels = costs.argmin(axis=1), compute_costs(fleet, earlier, rows).argmin(axis=1)
    centers = fleet.client.fetch_centers(job_id) * report["feature_scale"] + report["feature_mean"]
    segments = pq.read_table(tmp_path / "segments.parquet").to_pylist()
    for label, segment in zip(range(5), segments, strict=True):
        members = labels == label
        assert segment == pytest.approx(
            {
                "label": label,
                "row_count": members.sum(),
                "row_share": members.mean(),
                "total_weight": members.sum(),
                "total_cost": costs[members, label].sum(),
                "spread": np.sqrt(costs[members, label].mean()),
                "share_in_east": members[:400].sum() / members.sum(),
                "share_in_west": members[400:].sum() / members.sum(),
                "moved_in_count": (members & (earlier_labels != label)).sum(),
                "moved_out_count": (~members & (earlier_labels == label)).sum(),
                **dict(zip(("age", "income", "feature_spread"), centers[label], strict=True)),
            },
            rel=1e-4,
        )
    moves = pq.read_table(tmp_path / "moves.parquet").to_pylist()
    expected_moves = Counter(pair for pair in zip(earlier_labels, labels, strict=True) if pair[0] != pair[1])
    assert {(move["from_label"], move["to_label"]): move["row_count"] for move in moves} == expected_moves
    assert fleet.client.delete_job(earlier["job_id"]) == [job_id]
    with pytest.raises(coreset.ConflictError, match="no segment profile"):
        fleet.client.fetch_profile(report["job_id"])


def test_cost_curve_shows_the_cluster_count_and_leaves_no_job(fleet, rows):
    fleet.ingest_rows(A, rows)
    job_id = fleet.run_job(8, allow_empty_sites=True)["job_id"]
    points = fleet.run_json("cost-curve", job_id)["points"]
    assert [point["k"] for point in points] == [1, 2, 5, 8]
    assert points[0]["estimated_cost"] == pytest.approx(len(rows) * rows.var(axis=0).sum(), rel=0.05)
    costs = fleet.client.compute_cost_curve(job_id, [4, 3])
    assert costs[3] > 10 * costs[4]
    assert fleet.run_json("cost-curve", "--k", "3,4", job_id)["points"] == [
        {"k": k, "estimated_cost": cost} for k, cost in costs.items()
    ]
    with pytest.raises(CommandError, match="k=9, expected 1 to 8"):
        fleet.run_command("cost-curve", job_id, k="2,9")
    assert len(fleet.client.list_jobs()) == 1


@pytest.mark.parametrize("standardize", [None, True])
def test_saved_centers_keep_the_segment_ids_without_their_job(fleet, rows, tmp_path, standardize):
    fleet.ingest_rows(A, rows + 100)
    options = {"allow_empty_sites": True, "standardize": standardize}
    report = fleet.run_job(4, initial_centers=rows[[2, 0, 3, 1]] + 100, **options)
    assert compute_costs(fleet, report, rows[:4] + 100).argmin(axis=0).tolist() == [2, 0, 3, 1]
    assert fleet.finish_job(fleet.client.rerun_job(report["job_id"]))["rerun"]["is_identical"]
    fleet.run_command("fetch", report["job_id"], output_directory=tmp_path / "saved")
    fleet.client.delete_job(report["job_id"])

    job = fleet.run_json("submit", k=4, seed=1, initial_centers=tmp_path / "saved/centers.npy", **options)
    assert compute_costs(fleet, fleet.finish_job(job), rows[:4] + 100).argmin(axis=0).tolist() == [2, 0, 3, 1]


def test_bad_initial_centers_are_refused(fleet):
    fleet.ingest_everywhere(10)
    fleet.expect_refusal("dimension=2, expected 3", initial_centers=np.ones((2, 2)))
    fleet.expect_refusal("center_count=40000, expected 1 to k=2", initial_centers=make_rows(40_000))
    fleet.expect_refusal("array of rows", initial_centers=[1, 2, 3])
    fleet.expect_refusal("finite float32", initial_centers=[[1e300, 0, 0]])
    fleet.expect_refusal("at most one", initial_centers=make_rows(2), warm_start_job_id=fleet.run_job()["job_id"])


def test_recluster_keeps_the_segment_ids_of_its_warm_start(fleet, rows):
    fleet.ingest_rows(A, rows)
    job_ids = [fleet.run_job(12, seed=seed, allow_empty_sites=True)["job_id"] for seed in (0, 1)]
    first = fleet.finish_job(fleet.client.recluster_job(job_ids[0], 4, initial_centers=rows[[3, 1, 0, 2]]))
    second = fleet.run_json("recluster", job_ids[1], k=4, warm_start=first["job_id"])
    assert compute_costs(fleet, second, rows[:4]).argmin(axis=0).tolist() == [3, 1, 0, 2]
    assert fleet.client.delete_job(first["job_id"]) == [second["job_id"]]


@pytest.mark.parametrize("starts_from_assign_job", [False, True])
def test_site_that_returns_after_an_exclusion_regains_its_segments(fleet, starts_from_assign_job):
    def locate_centers(job_id):
        """Returns the index of the mean at each center."""
        distances = np.linalg.norm(fleet.client.fetch_centers(job_id)[:, None] - means, axis=2)
        assert distances.min(axis=1).max() < 5
        return distances.argmin(axis=1)

    means = 100 * make_rows(9)
    for index, site in enumerate(Fleet.SITES):
        fleet.ingest_rows(site, np.tile(means[3 * index : 3 * index + 3], (100, 1)) + make_rows(300, index))
    job_id = fleet.run_job(9)["job_id"]
    for _ in range(2):
        job_id = fleet.run_job(9, excluded_sites=[C], warm_start_job_id=job_id)["job_id"]
    previous_means = locate_centers(job_id)
    if starts_from_assign_job:
        job_id = fleet.finish_job(fleet.client.assign_labels(job_id))["job_id"]
    report = fleet.run_job(9, warm_start_job_id=job_id)
    assert report["start_job_id"] == job_id
    new_means = locate_centers(report["job_id"])
    assert sorted(new_means) == list(range(9))
    assert report["drift"]["relocated_ids"] == np.flatnonzero(new_means != previous_means).tolist()


def test_retirement_of_an_excluded_site_keeps_the_segments_of_the_last_job(fleet):
    for index, site in enumerate(Fleet.SITES):
        fleet.ingest_rows(site, make_rows(300, index) + 20 * index)
    job_id = fleet.run_job(9, excluded_sites=[C], warm_start_job_id=fleet.run_job(9)["job_id"])["job_id"]
    fleet.client.retire_site(C)
    report = fleet.run_job(9, warm_start_job_id=job_id)
    assert report["start_job_id"] == job_id
    np.testing.assert_array_equal(fleet.client.fetch_centers(report["job_id"]), fleet.client.fetch_centers(job_id))


@pytest.mark.parametrize("bounds", [{}, {"first_partition": "1", "last_partition": "3"}], ids=["all", "range"])
def test_assign_at_one_site_waits_for_a_partition_that_the_clustered_sites_have(fleet, bounds):
    fleet.ingest_everywhere(100, partition="1")
    fleet.ingest_everywhere(3, partition="3")
    for index, site in enumerate((A, B)):
        fleet.ingest_rows(site, make_rows(20, index), partition="2")
    job_id = fleet.run_job(excluded_sites=[C], **bounds)["job_id"]
    with pytest.raises(coreset.DeadlineExceededError, match="lacks partition=2"):
        fleet.finish_job(fleet.client.assign_labels(job_id, sites=[C], newest=True, site_timeout_seconds=1))
    fleet.ingest_rows(C, make_rows(20, 2), partition="2")
    assert fleet.finish_job(fleet.client.assign_labels(job_id, sites=[C], newest=True))["point_count"] == 123


def test_empty_site_list_and_empty_idempotency_key_are_refused(fleet):
    fleet.ingest_everywhere(10)
    job_id = fleet.run_job()["job_id"]
    with pytest.raises(coreset.InvalidArgumentError, match="sites is empty"):
        fleet.client.assign_labels(job_id, sites=[])
    with pytest.raises(coreset.InvalidArgumentError, match="idempotency_key"):
        fleet.client.submit_job(2, idempotency_key="")
    with pytest.raises(CommandError, match="idempotency_key is empty"):
        fleet.run_command("submit", "--idempotency-key", "", k=2)
    assert len(fleet.client.list_jobs()) == 1


def test_interrupted_cost_curve_command_leaves_no_job(fleet):
    fleet.ingest_everywhere(5000)
    job_id = fleet.run_job(500)["job_id"]
    command = build_command("cost-curve", job_id, config=fleet.config_path, k=",".join(map(str, range(1, 500))))
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: fleet.client.list_jobs()[0]["kind"] == "recluster")
        finally:
            process.send_signal(signal.SIGINT)
    assert [job["job_id"] for job in fleet.client.list_jobs()] == [job_id]


def test_interrupted_compute_cost_curve_leaves_no_job(fleet, monkeypatch):
    def raise_interrupt(_job_id):
        raise KeyboardInterrupt

    fleet.ingest_everywhere(100)
    job_id = fleet.run_job(4)["job_id"]
    monkeypatch.setattr(fleet.client, "wait_for_job", raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        fleet.client.compute_cost_curve(job_id, [2])
    assert [job["job_id"] for job in fleet.client.list_jobs()] == [job_id]


def test_cost_curve_that_is_interrupted_without_a_coordinator_leaves_no_job(fleet, monkeypatch):
    def stop_nodes_and_raise_interrupt(_job_id):
        fleet.close()
        raise KeyboardInterrupt

    fleet.ingest_everywhere(100)
    job_id = fleet.run_job(4)["job_id"]
    monkeypatch.setattr(coreset.client, "COST_CURVE_RETENTION_SECONDS", 1)
    monkeypatch.setattr(fleet.client, "wait_for_job", stop_nodes_and_raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        fleet.client.compute_cost_curve(job_id, [2])
    fleet.start_nodes(Fleet.SITES)
    wait_until(lambda: [job["job_id"] for job in fleet.client.list_jobs()] == [job_id])


def test_compute_cost_curve_leaves_no_job_if_its_submission_is_interrupted(fleet, monkeypatch):
    interrupts = [KeyboardInterrupt]

    def submit_and_raise_interrupt(*arguments, **options):
        job = coreset.Client.recluster_job(fleet.client, *arguments, **options)
        if interrupts:
            raise interrupts.pop()
        return job

    fleet.ingest_everywhere(100)
    job_id = fleet.run_job(4)["job_id"]
    monkeypatch.setattr(fleet.client, "recluster_job", submit_and_raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        fleet.client.compute_cost_curve(job_id, [2])
    assert [job["job_id"] for job in fleet.client.list_jobs()] == [job_id]


def test_failed_cleanup_does_not_replace_the_error_of_compute_cost_curve(fleet, monkeypatch):
    fleet.ingest_everywhere(100)
    job_id = fleet.run_job(4)["job_id"]
    monkeypatch.setattr(fleet.client, "wait_for_job", Mock(side_effect=KeyboardInterrupt))
    monkeypatch.setattr(fleet.client, "cancel_job", Mock(side_effect=coreset.UnavailableError("no coordinator")))
    with pytest.raises(KeyboardInterrupt, match="no coordinator"):
        fleet.client.compute_cost_curve(job_id, [2])


def test_assign_counts_a_zero_vector_that_arrived_after_the_job(fleet):
    fleet.ingest_everywhere(10, partition="1")
    job_id = fleet.run_job(metric="cosine")["job_id"]
    fleet.ingest_rows(A, 0 * make_rows(1), partition="2")
    report = fleet.finish_job(fleet.client.assign_labels(job_id, newest=True))
    assert (report["point_count"], report["zero_vector_count"]) == (30, 1)
    assert [label == -1 for label in fleet.read_labels(report["job_id"], A)["label"]] == [False] * 10 + [True]
