"""Sequences of nights, and the benchmarks that run them."""

import json
import subprocess
from pathlib import Path

import pytest

from harness.commands import start_cluster
from harness.datasets import Shape
from harness.deployment_plan import Node, assign_sites, assign_stores
from harness.evaluation import check_output, evaluate_output
from harness.job_fetch import fetch_output
from harness.night_kinds import NIGHT_CHANGES, write_days
from harness.night_runner import NightRunner
from harness.nights import read_partitions, select_window
from harness.oracle import compute_cost

BENCH_DIRECTORY = Path(__file__).parents[2] / "bench"
DAY_SHAPE = Shape(12_000, 24, 16)
WINDOW_DAY_COUNT = 8


def run_nights(*options):
    command = [BENCH_DIRECTORY / "nights", "--link-rtt-ms=1", "--link-mbit=1000", *options]
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


@pytest.mark.parametrize("change", NIGHT_CHANGES)
def test_floor_holds_on_warm_nights_after_the_distribution_changes(tmp_path, change):
    write_days(tmp_path / "input", change, DAY_SHAPE, WINDOW_DAY_COUNT, WINDOW_DAY_COUNT + 2, seed=0)
    runner, output = NightRunner(tmp_path / "cluster", {"k": DAY_SHAPE.k}), None

    with start_cluster(runner.cluster_directory, layout=tmp_path / "input", threads=2):
        for first_day in range(3):
            partitions = select_window(tmp_path / "input", first_day, WINDOW_DAY_COUNT)
            output, points = runner.run_night(partitions, output), read_partitions(partitions)

            assert check_output(output, len(points), DAY_SHAPE.k) == []
            if first_day > 0:
                assert evaluate_output(points, output, DAY_SHAPE.k, attack_step_count=0).list_violations(0.05) == []


def test_large_coreset_is_fetched_as_a_sample_with_its_weight_and_cost(tmp_path):
    write_days(tmp_path / "input", next(iter(NIGHT_CHANGES)), DAY_SHAPE, 1, 3, seed=0)
    runner = NightRunner(tmp_path / "cluster", {"k": DAY_SHAPE.k})

    with start_cluster(runner.cluster_directory, layout=tmp_path / "input", threads=2):
        output = runner.run_night(select_window(tmp_path / "input", 0, 3), None)
        max_value_count = output.points.size // 4
        sample = fetch_output(runner.cluster_directory / "cluster.toml", output.report["job_id"], max_value_count)

    assert sample.points.size == pytest.approx(max_value_count, rel=0.1)
    assert sample.weights.sum() == pytest.approx(output.weights.sum())
    expected_cost = compute_cost(output.points, output.centers, output.weights)
    assert compute_cost(sample.points, output.centers, sample.weights) == pytest.approx(expected_cost, rel=0.03)


def test_generated_nights_reuse_about_the_share_of_unchanged_rows(tmp_path):
    kinds = {"ordinary": (0.8, 0.97), "upsert": (0.7, 0.91), "unchanged": (0.95, 1), "rewritten": (0, 0.01)}

    run_nights(
        "--workload=embeddings",
        "--rows=300000",
        "--k=8",
        "--sites=4",
        f"--report-directory={tmp_path}",
        "--nights",
        *kinds,
    )

    for number, (kind, (min_share, max_share)) in enumerate(kinds.items(), 2):
        report = json.loads((tmp_path / f"{number}-{kind}.json").read_text())
        assert min_share <= report["reuse"]["row_count"] / report["coreset_row_count"] <= max_share, kind


def test_nights_benchmark_reads_partitioned_files(tmp_path):
    write_days(tmp_path, "none", Shape(2000, 8, 4), 3, 3, seed=0)

    assert "2-ordinary" in run_nights(f"--input-directory={tmp_path}", "--k=4", "--window-days=2", "--nights=ordinary")


def test_deployment_balances_rows_over_hosts_and_directories():
    row_counts = {f"site-{index}": round(1e6 * (4 * index + 1) ** -0.25) for index in range(200)}

    hosts = assign_sites(row_counts, host_count=26, max_site_count=8)
    stores = assign_stores([Node(name, "site", "", "", 0, 5) for name in "abcdefgh"], {Path("x"): 1, Path("y"): 3})

    assert sorted(name for host in hosts for name in host) == sorted(row_counts)
    assert max(map(len, hosts)) == 8
    assert max(sum(map(row_counts.get, host)) for host in hosts) < 1.01 * sum(row_counts.values()) / 26
    assert sorted(path.parent.name for path in stores.values()) == list("xxyyyyyy")
