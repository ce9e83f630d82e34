"""Runs the code of bench/large-accuracy on a small workload."""

import json

from harness.datasets import Shape
from harness.large_accuracy import Workload, measure_workload, summarize_workload


def test_measurements_of_separate_runs_combine_unless_their_coresets_differ(tmp_path):
    workload = Workload("mixture", Shape(20_000, 20, 5), step_count=5, is_low_rank=True)

    measure_workload(workload, tmp_path, "epsilon0.1-m", job_directory=None)
    assert list(summarize_workload(workload, tmp_path)) == []

    measure_workload(workload, tmp_path, "epsilon0.1|baseline", job_directory=None)
    assert [violations for _, violations in summarize_workload(workload, tmp_path)] == [[]]

    path = workload.get_job_path(tmp_path, 0.1, "maximized")
    path.write_text(json.dumps({"digest": "0", "errors": {"maximized": 0.11}}))
    [(row, [error_violation, digest_violation])] = summarize_workload(workload, tmp_path)
    assert "+11.00%" in row
    assert "expected at most epsilon=0.1" in error_violation
    assert "digests=" in digest_violation
