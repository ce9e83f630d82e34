"""A warm job keeps its predecessor's plan while that fits, and no result depends on what the relays have stored."""

import json
import os
import signal

import numpy as np
import pytest

import coreset
from harness import native
from harness.product import run_command
from polling import wait_until

K = 8
DIMENSION = 48
DAY_COUNT = 8
DAY_ROW_COUNT = 6000  # Per site. The first site has a quarter of it.
EPSILON = 0.05


class Nights:
    """Six sites in three regions, and a sliding window of daily partitions."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.directory = directory
        self.client = cluster.client
        self.means = np.random.default_rng(0).normal(size=(K, DIMENSION))
        self.partitions = {}
        self.last_day = -1

    def add_day(self, sites=None, change_rows=lambda rows: rows):
        self.last_day += 1
        for index, site in enumerate(self.cluster.site_names):
            random = np.random.default_rng([self.last_day, index])
            row_count = DAY_ROW_COUNT // 4 if index == 0 else DAY_ROW_COUNT
            row_count = row_count if sites is None or site in sites else 0
            rows = self.means[random.integers(K, size=row_count)] + random.normal(size=(row_count, DIMENSION))
            rows = self.partitions[site, self.last_day] = change_rows(rows).astype(np.float32)
            coreset.ingest_rows(
                rows, site=site, partition=str(self.last_day), allow_empty=True, config_path=self.cluster.config_path
            )

    def add_window(self, **options):
        for _ in range(DAY_COUNT):
            self.add_day(**options)

    def get_options(self, previous):
        return {
            "first_partition": str(self.last_day + 1 - DAY_COUNT),
            "warm_start_job_id": previous and previous["job_id"],
            "site_timeout_seconds": 60,
        }

    def run_job(self, previous=None, **options):
        """Returns the report of a job on the window, after checking its weight and the coreset's cost."""
        first_day = self.last_day + 1 - DAY_COUNT
        job = self.client.submit_job(K, **self.get_options(previous), **options)
        self.client.wait_for_job(job["job_id"])
        output = self.client.fetch_output(job["job_id"])
        excluded_sites = options.get("excluded_sites", ())
        rows = np.concatenate(
            [rows for (site, day), rows in self.partitions.items() if day >= first_day and site not in excluded_sites]
        )
        assert output.coreset_weights.sum() == pytest.approx(len(rows), rel=1e-9)
        if options.get("standardize"):
            assert output.report["feature_mean"] == pytest.approx(rows.mean(axis=0, dtype=np.float64), abs=1e-9)
            assert output.report["feature_scale"] == pytest.approx(rows.std(axis=0, dtype=np.float64), rel=1e-9)
            rows = ((rows - output.report["feature_mean"]) / output.report["feature_scale"]).astype(np.float32)
        if options.get("metric") == "cosine":
            rows = rows / np.linalg.norm(rows, axis=1, keepdims=True)
        for centers in (output.centers.astype(np.float64), output.centers[: K // 2].astype(np.float64)):
            cost = native.find_nearest(output.coreset_points.astype(np.float32), centers)[1] @ output.coreset_weights
            assert cost == pytest.approx(native.find_nearest(rows, centers)[1].sum(dtype=np.float64), rel=EPSILON)
        return output.report

    def rerun_job(self, report):
        job = self.client.rerun_job(report["job_id"])
        self.client.wait_for_job(job["job_id"])
        return self.client.fetch_report(job["job_id"])

    def list_nodes(self, role):
        nodes = json.loads(run_command("cluster", "status", directory=self.directory, json=True))["nodes"]
        return [node for node in nodes if node["role"] == role]


@pytest.fixture
def nights(request, tmp_path):
    options = getattr(request, "param", {})
    with coreset.LocalCluster(tmp_path / "cluster", site_count=6, region_count=3, thread_count=2, **options) as cluster:
        yield Nights(cluster, tmp_path / "cluster")


def count_site_bytes(report):
    return report["bytes"]["total"] - report["bytes"]["cross_region"]


def assert_inherited(report, origin):
    assert report["plan"] == {"is_inherited": True, "job_id": origin["job_id"], "renewal_reason": None}
    assert "seed" not in [step["step"] for step in report["steps"]]


@pytest.mark.parametrize("options", [{}, {"metric": "cosine"}], ids=["euclidean", "cosine"])
def test_sliding_window_keeps_the_plan_and_fetches_only_the_new_day(nights, options):
    nights.add_window()
    first = report = nights.run_job(**options)
    assert first["plan"] == {"is_inherited": False, "job_id": first["job_id"], "renewal_reason": None}

    for _ in range(3):
        nights.add_day()
        estimate = nights.client.estimate_job(K, **nights.get_options(report), **options)
        report = nights.run_job(report, **options)
        assert report["budget"] == estimate["budget"]
        assert report["budget"]["total"] > first["budget"]["total"] + 1.5 * count_site_bytes(first)
        assert 0.5 < count_site_bytes(report) / count_site_bytes(estimate) < 2
        assert_inherited(report, first)
        assert count_site_bytes(report) < count_site_bytes(first) / 3

    rerun = nights.rerun_job(report)
    assert_inherited(rerun, first)
    assert rerun["digest"] == report["digest"]
    assert count_site_bytes(rerun) > count_site_bytes(first) / 2


def test_restarted_nodes_with_or_without_their_slices_give_the_same_digest(nights):
    nights.add_window()
    first = nights.run_job()
    nights.add_day()
    expected = nights.run_job(first)

    for has_slices in (True, False):
        process_ids = [node["process_id"] for node in nights.list_nodes("relay") + nights.list_nodes("site")]
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        for path in [] if has_slices else list(nights.directory.glob("nodes/*/store/slices/*-*")):
            path.unlink(missing_ok=True)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        report = nights.run_job(first)
        assert_inherited(report, first)
        assert report["digest"] == expected["digest"]
        assert (count_site_bytes(report) < count_site_bytes(first) / 3) == has_slices


def test_excluded_site_leaves_and_returns_under_one_plan(nights):
    nights.add_window()
    first = nights.run_job()
    nights.add_day()
    without_site = nights.run_job(first, excluded_sites=nights.cluster.site_names[:1])
    assert_inherited(without_site, first)

    with_site = nights.run_job(without_site)

    assert_inherited(with_site, first)
    assert nights.rerun_job(with_site)["digest"] == with_site["digest"]


def test_region_without_rows_keeps_the_plan_until_it_gets_some(nights):
    sites = [
        node["name"] for node in nights.list_nodes("site") if node["region"] != nights.list_nodes("site")[-1]["region"]
    ]
    nights.add_window(sites=sites)
    first = nights.run_job(allow_empty_sites=True)
    nights.add_day(sites=sites)
    second = nights.run_job(first, allow_empty_sites=True)
    assert_inherited(second, first)

    nights.add_day()

    assert nights.run_job(second, allow_empty_sites=True)["plan"]["renewal_reason"] == "other regions have rows"


@pytest.mark.parametrize(
    ("reason", "day_count", "change_rows"),
    [
        ("of the weight is new", 3, lambda rows: rows),
        ("the index sample would have", 1, lambda rows: rows + 100),
        ("coreset_row_count", 1, lambda rows: rows * 2.2),
    ],
    ids=["before measuring", "before sampling", "after sampling"],
)
def test_stale_plan_gives_the_coreset_of_a_job_without_one(nights, reason, day_count, change_rows):
    nights.add_window()
    first = nights.run_job()
    for _ in range(day_count):
        nights.add_day(change_rows=change_rows)

    report = nights.run_job(first)

    assert report["plan"]["job_id"] == report["job_id"]
    assert reason in report["plan"]["renewal_reason"]
    expected = nights.run_job(initial_centers=nights.client.fetch_centers(first["job_id"]))
    assert (report["seeding"], report["accuracy"]["rows_per_center"]) == (
        expected["seeding"],
        expected["accuracy"]["rows_per_center"],
    )
    assert nights.rerun_job(report)["digest"] == report["digest"]
    nights.add_day()
    assert_inherited(nights.run_job(report), report)


@pytest.mark.parametrize("nights", [{"link_rtt_ms": 200}], indirect=True)
@pytest.mark.parametrize("role", ["coordinator", "relay"])
def test_restart_between_an_abandoned_plan_and_the_new_reservoir_gives_the_same_digest(nights, role):
    nights.add_window()
    first = nights.run_job()
    nights.add_day(change_rows=lambda rows: rows * 2.2)
    process_ids = [node["process_id"] for node in nights.list_nodes(role)]
    job_id = nights.client.submit_job(K, **nights.get_options(first))["job_id"]

    def list_steps():
        return [step["step"] for step in nights.client.get_job(job_id)["steps"]]

    wait_until(lambda: "seed" in list_steps())
    assert {"sample", "coreset"} & set(list_steps()) == {"sample"}
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    nights.client.wait_for_job(job_id)

    report = nights.client.fetch_report(job_id)
    assert "coreset_row_count" in report["plan"]["renewal_reason"]
    assert report["digest"] == nights.run_job(first)["digest"]
