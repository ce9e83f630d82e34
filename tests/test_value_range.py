"""Values at the limits of float32 give the right result, or a refusal that names the cause."""

import numpy as np
import pytest

from harness.datasets import Dataset
from harness.product import run_dataset

K = 10


def run_rows(rows, **options):
    sizes = [[len(rows) // 4], [len(rows) // 4, len(rows) - len(rows) // 4 * 2]]
    return run_dataset(Dataset(rows, sizes, k=K), epsilon=0.1, **options)


@pytest.mark.parametrize("dimension", [12, 40])
def test_sign_of_zero_does_not_change_the_result(dimension):
    random = np.random.default_rng(0)
    mask = np.eye(dimension, dtype=np.float32)[random.integers(dimension, size=40_000)]
    rows = np.where(mask > 0, mask, mask * random.standard_normal(mask.shape, np.float32))
    assert np.signbit(rows).any()

    output = run_rows(rows)

    assert len(output.points) <= 2 * dimension
    assert output.report["digest"] == run_rows(mask).report["digest"]
