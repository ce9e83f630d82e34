import numpy as np
import pytest

from coreset.prediction import Predictor

PLAIN_REPORT = {
    "feature_mean": None,
    "feature_scale": None,
    "parameters": {"metric": "euclidean", "skip_zero_vectors": False},
}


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
    labels = Predictor(centers, PLAIN_REPORT, 2).compute_labels(rows)
    np.testing.assert_array_equal(labels, find_nearest_centers(rows, centers))


def test_centers_between_float32_values_keep_their_precision():
    random = np.random.default_rng(0)
    centers = random.choice([1e7, -1e7], (40, 1)) + random.standard_normal((40, 8))
    rows = (centers[np.arange(2000) % 40] + random.standard_normal((2000, 8))).astype(np.float32)
    expected_labels = find_nearest_centers(rows, centers)
    predictor = Predictor(centers, PLAIN_REPORT, 2)
    np.testing.assert_array_equal(predictor.compute_labels(rows), expected_labels)
    np.testing.assert_allclose(predictor.compute_costs(rows), np.square(rows - centers[expected_labels]).sum(axis=1))
    np.testing.assert_allclose(predictor.compute_distances(rows), np.linalg.norm(rows[:, None] - centers, axis=2))


def test_distances_to_one_nearly_equal_center_keep_their_precision():
    random = np.random.default_rng(0)
    centers = random.standard_normal((40, 8))
    rows = centers[np.arange(300) % 40] + random.choice([0, 1e-9, 1], (300, 1)) * random.standard_normal((300, 8))
    distances = Predictor(centers, PLAIN_REPORT, 2).compute_distances(rows)
    np.testing.assert_allclose(distances, np.linalg.norm(rows[:, None] - centers, axis=2))


def test_ties_go_to_the_lowest_index():
    random = np.random.default_rng(0)
    centers, rows = (random.integers(-2, 3, (count, 3)).astype(np.float32) for count in (30, 2000))
    labels = Predictor(centers, PLAIN_REPORT, 2).compute_labels(rows)
    np.testing.assert_array_equal(labels, find_nearest_centers(rows, centers))


@pytest.mark.parametrize("method", ["compute_labels", "compute_costs", "compute_distances"])
@pytest.mark.parametrize(("value", "message"), [(np.nan, "NaN"), (np.inf, "infinity")])
def test_non_finite_value_in_the_last_batch_is_refused(method, value, message):
    rows = np.zeros((10_000, 2), np.float32)
    rows[-1, 1] = value
    predictor = Predictor(np.zeros((1000, 2), np.float32), PLAIN_REPORT, 2)
    with pytest.raises(ValueError, match=f"X contains {message}"):
        getattr(predictor, method)(rows)
