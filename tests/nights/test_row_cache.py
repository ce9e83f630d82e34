# ruff: noqa: F811 (tests take the imported fixture as a parameter)
"""Rows cross a link once, and no result depends on that."""

import json
import os
import signal

import numpy as np
import pytest
from command_cluster import (
    SITES,
    cluster,  # noqa: F401 (a fixture)
)

from harness.product import ARRAY_FILE_NAMES, run_command

K = 32
DIMENSION = 128
SITE_ROW_COUNT = 56_000


def draw_rows(row_count, seed):
    means = np.random.default_rng(0).normal(scale=3, size=(K, DIMENSION))
    random = np.random.default_rng(seed)
    return (means[random.integers(K, size=row_count)] + random.normal(size=(row_count, DIMENSION))).astype(np.float32)


@pytest.fixture
def input_directory(tmp_path):
    for index, site in enumerate(SITES):
        (tmp_path / "input" / site).mkdir(parents=True)
        np.save(tmp_path / "input" / site / "rows.npy", draw_rows(SITE_ROW_COUNT, 1 + index))
    return tmp_path / "input"


def fetch_result(cluster, job):
    """Returns the report and the bytes of the arrays."""
    directory = cluster.directory.parent / job["job_id"]
    cluster.run_command("fetch", job["job_id"], output_directory=directory)
    return json.loads((directory / "report.json").read_text()), [
        (directory / name).read_bytes() for name in ARRAY_FILE_NAMES
    ]


def submit_job(cluster, **options):
    return fetch_result(cluster, cluster.run_json("submit", k=K, wait=True, **options))


def test_repeated_job_reuses_every_row_also_after_restarts(cluster):
    first_report, expected_arrays = submit_job(cluster)
    assert first_report["reuse"]["row_count"] == 0

    report, arrays = submit_job(cluster)
    assert arrays == expected_arrays
    assert report["reuse"]["row_count"] == report["coreset_row_count"]
    assert report["bytes"]["cross_region"] < first_report["bytes"]["cross_region"] / 4

    for node in json.loads(run_command("cluster", "status", directory=cluster.directory, json=True))["nodes"]:
        if node["role"] != "site":
            os.kill(node["process_id"], signal.SIGKILL)
    report, arrays = submit_job(cluster)
    assert arrays == expected_arrays
    assert report["reuse"]["row_count"] == report["coreset_row_count"]


def test_night_with_new_rows_reuses_most_and_equals_its_rerun(cluster, tmp_path):
    report, _ = submit_job(cluster)
    for night in range(2):
        for index, site in enumerate(SITES):
            np.save(tmp_path / "day.npy", draw_rows(SITE_ROW_COUNT // 28, [night, index]))
            cluster.run_command("ingest", tmp_path / "day.npy", site=site)
        report, arrays = submit_job(cluster, warm_start=report["job_id"])

    rerun_report, rerun_arrays = fetch_result(cluster, cluster.run_json("rerun", report["job_id"], wait=True))

    assert report["reuse"]["row_count"] > 0.85 * report["coreset_row_count"]
    assert rerun_report["reuse"]["row_count"] == 0
    assert rerun_arrays == arrays


def test_result_outlives_the_job_whose_rows_it_reused_and_deleted_jobs_leave_the_cache(cluster):
    first_report, expected_arrays = submit_job(cluster)
    second_job = cluster.run_json("submit", k=K, wait=True)

    cluster.run_command("delete", first_report["job_id"])
    assert fetch_result(cluster, second_job)[1] == expected_arrays

    cluster.run_command("delete", second_job["job_id"])
    report, arrays = submit_job(cluster)
    assert report["reuse"]["row_count"] == 0
    assert arrays == expected_arrays
