"""Estimates and admission on data whose cost is almost all in one region."""

import re

import numpy as np
import pytest
from fleet import Fleet

A, B, C = Fleet.SITES


def ingest_day(fleet, day):
    """Region west has a fifth of the rows, and rows that are 100 times as far apart."""
    for index, (site, row_count, scale) in enumerate([(A, 30_000, 1), (B, 30_000, 1), (C, 15_000, 100)]):
        rows = scale * np.random.default_rng([day, index]).standard_normal((row_count, 64), dtype=np.float32)
        fleet.ingest_rows(site, rows, partition=f"day{day}")


def test_estimate_and_admission_follow_a_regions_cost_and_not_its_rows(fleet):
    for day in range(4):
        ingest_day(fleet, day)
    report = fleet.run_job(20)
    estimate = fleet.client.estimate_job(20, seed=1)
    assert estimate["bytes"] == pytest.approx(report["bytes"], rel=0.25)
    assert estimate["reuse"]["row_count"] == 0

    ingest_day(fleet, 4)
    expected_reuse = fleet.client.estimate_job(20, first_partition="day1")["reuse"]
    assert fleet.run_job(20, first_partition="day1")["reuse"] == pytest.approx(expected_reuse, rel=0.25)


def test_estimate_command_assumes_a_warm_start_with_its_seed(fleet):
    ingest_day(fleet, 0)
    job_id = fleet.run_job(20, seed=7)["job_id"]
    assert fleet.run_json("estimate", k=20, warm_start=job_id, seed=7)["reuse"]["row_count"] > 0
    assert fleet.run_json("estimate", k=20, warm_start=job_id)["reuse"]["row_count"] == 0


def test_job_is_refused_before_its_sample_overfills_a_relay(fleet):
    for site, scale in ((A, 1), (C, 100)):
        fleet.ingest_rows(site, scale * np.random.default_rng(scale).standard_normal((100_000, 16), dtype=np.float32))
    limit_bytes = fleet.client.estimate_job(20)["memory_bytes"]["relay"] * 5 // 4
    with fleet.stop_nodes():
        text = fleet.config_path.read_text()
        fleet.config_path.write_text(re.sub(r"relay_memory_mib = .*", f"relay_memory_mib = {limit_bytes >> 20}", text))
    fleet.expect_refusal("needs relay_memory_bytes=", k=20, allow_empty_sites=True)
    assert "sample" not in [step["step"] for step in fleet.client.list_jobs()[0]["steps"]]
