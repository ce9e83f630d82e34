import json
import os
import subprocess
import sys

import numpy as np
import pytest
from interface_support import REPOSITORY

from coreset import _native


class Predictor:
    def __init__(self, centers):
        model = _native.Model()
        model.centers = centers
        self.native = _native.Predictor(model)

    def compute_labels(self, rows):
        return self.native.find_labels(rows, None, False, 2)[0]

    def compute_costs(self, rows):
        return self.native.find_labels(rows, None, True, 2)[1]

    def compute_distances(self, rows):
        return self.native.compute_distances(rows, None, 2)


def find_nearest_centers(rows, centers):
    return np.square(rows[:, None].astype(np.float64) - centers).sum(axis=2).argmin(axis=1)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("scale", [1e-36, 1e-21, 1, 1e18, 1e30])
@pytest.mark.parametrize("spread", [1, 1e2, 1e4])
@pytest.mark.parametrize("center_count", [1, 40])
def test_labels_are_exact_where_float32_scores_are_not(dtype, scale, spread, center_count):
    random = np.random.default_rng(0)
    groups = spread * random.standard_normal((4, 24))
    centers = (scale * (groups[np.arange(center_count) % 4] + random.standard_normal((center_count, 24)))).astype("f4")
    rows = (scale * (groups[np.arange(2000) % 4] + random.standard_normal((2000, 24)))).astype(dtype)
    labels = Predictor(centers).compute_labels(rows)
    np.testing.assert_array_equal(labels, find_nearest_centers(rows, centers))


def test_centers_between_float32_values_keep_their_precision():
    random = np.random.default_rng(0)
    centers = random.choice([1e7, -1e7], (40, 1)) + random.standard_normal((40, 8))
    rows = (centers[np.arange(2000) % 40] + random.standard_normal((2000, 8))).astype(np.float32)
    expected_labels = find_nearest_centers(rows, centers)
    predictor = Predictor(centers)
    np.testing.assert_array_equal(predictor.compute_labels(rows), expected_labels)
    np.testing.assert_allclose(predictor.compute_costs(rows), np.square(rows - centers[expected_labels]).sum(axis=1))
    np.testing.assert_allclose(predictor.compute_distances(rows), np.linalg.norm(rows[:, None] - centers, axis=2))


def test_distances_to_one_nearly_equal_center_keep_their_precision():
    random = np.random.default_rng(0)
    centers = random.standard_normal((40, 8))
    rows = centers[np.arange(300) % 40] + random.choice([0, 1e-9, 1], (300, 1)) * random.standard_normal((300, 8))
    distances = Predictor(centers).compute_distances(rows)
    np.testing.assert_allclose(distances, np.linalg.norm(rows[:, None] - centers, axis=2))


@pytest.mark.parametrize("center_count", [30, 100])
def test_ties_go_to_the_lowest_index(center_count):
    random = np.random.default_rng(0)
    centers, rows = (random.integers(-2, 3, (count, 3)).astype(np.float32) for count in (center_count, 2000))
    labels = Predictor(centers).compute_labels(rows)
    np.testing.assert_array_equal(labels, find_nearest_centers(rows, centers))


@pytest.mark.parametrize("method", ["compute_labels", "compute_costs", "compute_distances"])
@pytest.mark.parametrize(("value", "message"), [(np.nan, "NaN"), (np.inf, "infinity")])
def test_non_finite_value_in_the_last_batch_is_refused(method, value, message):
    rows = np.zeros((10_000, 2), np.float32)
    rows[-1, 1] = value
    predictor = Predictor(np.zeros((1000, 2), np.float32))
    with pytest.raises(ValueError, match=f"X contains {message}"):
        getattr(predictor, method)(rows)


RESOURCE_SCRIPT = """
import json, os
from concurrent.futures import ThreadPoolExecutor
import numpy as np, threadpoolctl
from coreset import CoresetKMeans
rows = np.random.default_rng(0).standard_normal((100_000, 16), np.float32)
pools, thread_count = threadpoolctl.threadpool_info(), len(os.listdir("/proc/self/task"))
model = CoresetKMeans(50).fit(rows[:500])
labels = model.predict(rows)
added_thread_count = len(os.listdir("/proc/self/task")) - thread_count
with ThreadPoolExecutor(4) as executor:
    are_equal = all((result == labels).all() for result in executor.map(model.predict, [rows] * 8))
print(json.dumps([added_thread_count, are_equal, threadpoolctl.threadpool_info() == pools]))
"""


def test_predict_keeps_to_the_affinity_and_leaves_other_thread_pools_unchanged():
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    command = ["taskset", "--cpu-list", cores, sys.executable, "-c", RESOURCE_SCRIPT]
    added_thread_count, are_equal, are_pools_unchanged = json.loads(
        subprocess.check_output(command, cwd=REPOSITORY / "python")
    )
    assert added_thread_count <= 1
    assert are_equal
    assert are_pools_unchanged
