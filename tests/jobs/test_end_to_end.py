"""`coreset run` from input files to output files: accuracy, determinism and bytes."""

import subprocess
from pathlib import Path

import numpy as np
import pytest

from harness.data_kinds import generate_dataset
from harness.datasets import FASHION_MNIST_DIRECTORY, Dataset, Shape, split_unevenly
from harness.evaluation import check_output, evaluate_output
from harness.product import ARRAY_FILE_NAMES, DEFAULT_EPSILON, read_input, run_command, run_job


def assert_accurate(points, output, k):
    evaluation = evaluate_output(points, output, k, attack_step_count=0)
    assert check_output(output, len(points), k) == []
    assert evaluation.list_violations(DEFAULT_EPSILON) == [], str(evaluation)


def assert_bytes_match_emulator(report):
    for key in ("total", "cross_region"):
        assert report["bytes"][key] == pytest.approx(report["emulator"][key], rel=0.001)
        assert 0 < report["bytes"][key] <= report["budget"][key]


@pytest.mark.skipif(not FASHION_MNIST_DIRECTORY.exists(), reason="needs the package dataset-fashion-mnist")
def test_fashion_mnist_on_40_sites_is_accurate(run_dataset):
    dataset = generate_dataset("fashion_mnist", Shape(k=10), seed=0)

    output = run_dataset(dataset)

    assert len(output.report["versions"]) == 40
    assert output.report["reservoir_row_count"] <= 1400 * 32 < len(dataset.points)
    assert_accurate(dataset.points, output, dataset.k)
    assert_bytes_match_emulator(output.report)


def test_skewed_data_on_200_sites_is_accurate(tmp_path):
    run_command("generate", rows=1_000_000, dimension=32, k=20, sites=200, seed=3, output_directory=tmp_path / "input")

    output = run_job(tmp_path / "input", tmp_path / "output", k=20)

    assert len(output.report["versions"]) == 200
    assert output.report["reservoir_row_count"] < 100_000
    assert_accurate(read_input(tmp_path / "input"), output, k=20)
    assert_bytes_match_emulator(output.report)


def test_job_on_1000_sites_is_accurate(run_dataset):
    dataset = split_unevenly(generate_dataset("outlier_site", Shape(), seed=0).points, k=12, site_count=1000)

    output = run_dataset(dataset, threads=1)

    assert len(output.report["versions"]) == 1000
    assert output.report["seeding"]["site_request_count"] < 3000
    assert_accurate(dataset.points, output, dataset.k)
    assert_bytes_match_emulator(output.report)


@pytest.mark.parametrize(
    ("kind", "shape"),
    [
        ("outlier_site", Shape(400_000, 100, 70)),
        ("unclustered", Shape(100_000, 257, 9)),
        ("duplicates", Shape(200_000, 3, 33)),
    ],
    ids=str,
)
def test_output_is_identical_across_threads_instruction_sets_and_links(tmp_path, kind, shape):
    generate_dataset(kind, shape, seed=0).write_sites(tmp_path / "input")
    variants = {
        "one thread": {"threads": 1},
        "many threads": {"threads": 13},
        "avx2": {"threads": 4, "environment": {"CORESET_INSTRUCTION_SET": "avx2"}},
        "slow links": {"threads": 4, "link_mbit": 50, "link_rtt_ms": 20},
    }

    for name, options in variants.items():
        run_job(tmp_path / "input", tmp_path / name, k=shape.k, seed=7, **options)

    different_files = [
        (name, file_name)
        for name in variants
        for file_name in ARRAY_FILE_NAMES
        if (tmp_path / name / file_name).read_bytes() != (tmp_path / "one thread" / file_name).read_bytes()
    ]
    assert different_files == []


def test_different_seeds_give_different_coresets(run_dataset):
    dataset = generate_dataset("mixture", Shape(), seed=0)

    assert not np.array_equal(run_dataset(dataset, seed=1).points, run_dataset(dataset, seed=2).points)


def test_bytes_match_emulator_on_slow_links(run_dataset):
    output = run_dataset(generate_dataset("mixture", Shape(), seed=0), link_mbit=20, link_rtt_ms=50)

    assert_bytes_match_emulator(output.report)
    link_bytes = [link["downstream_bytes"] + link["upstream_bytes"] for link in output.report["links"]]
    assert sum(link_bytes) == output.report["bytes"]["total"]


def test_bytes_sent_to_sites_grow_with_dimension_only_by_the_mean(run_dataset):
    def measure_bytes_to_sites(dimension):
        report = run_dataset(generate_dataset("mixture", Shape(60_000, dimension, 20), seed=0)).report
        mean_size_bytes = 8 * dimension * len(report["versions"])
        return sum(link["downstream_bytes"] for link in report["links"] if link["is_site_link"]) - mean_size_bytes

    # Both request their coreset rows, which a job of at most 32 dimensions need not.
    # The number of seeding requests is random. One float32 broadcast of 1,024-dimensional centers is 655 kB.
    assert measure_bytes_to_sites(1024) < 1.2 * measure_bytes_to_sites(64)


def test_files_beside_regions_are_ignored_and_a_site_may_have_several_files(tmp_path):
    points = generate_dataset("mixture", Shape(3000, 8, 4), seed=0).points
    Dataset(points[:2000], [[1000, 0], [1000]], k=4).write_sites(tmp_path / "input")
    np.save(tmp_path / "input/region1/site1-000/more_rows.npy", points[2000:])
    np.save(tmp_path / "input/unrelated.npy", points)
    (tmp_path / "input/notes.txt").write_text("not data")

    output = run_job(tmp_path / "input", tmp_path / "output", k=4)

    assert sorted(version["row_count"] for version in output.report["versions"]) == [0, 1000, 2000]
    assert_accurate(points, output, k=4)


def test_nightly_benchmark_passes_its_checks_and_prints_job_time_last():
    command = [Path(__file__).parents[2] / "bench/nightly", "--scale=0.01", "--link-rtt-ms=10", "--link-mbit=200"]

    process = subprocess.run(command, capture_output=True, text=True)

    assert process.returncode == 0, process.stdout + process.stderr
    assert process.stdout.splitlines()[-1].startswith("job time: ")
