"""Costs, transforms and labels in NumPy, and checks of job outputs against them."""

import numpy as np
import pytest
from mixture_rows import K


def compute_squared_distances(rows, centers):
    return np.stack([np.square(rows - center).sum(axis=1) for center in centers.astype(np.float64)], axis=1)


def compute_cost(rows, centers, weights=1):
    return (compute_squared_distances(rows, centers).min(axis=1) * weights).sum()


def standardize(rows):
    rows = rows.astype(np.float64)
    return (rows - rows.mean(axis=0)) / np.where(np.ptp(rows, axis=0) > 0, rows.std(axis=0), 1)


def normalize(rows):
    rows = rows.astype(np.float64)
    return rows / np.linalg.norm(rows, axis=1, keepdims=True)


def check_labels(table, report, rows, centers):
    """`rows` are in the job's units."""
    labels = table["label"].to_numpy()
    squared_distances = compute_squared_distances(rows, centers)
    costs = squared_distances.min(axis=1)
    np.testing.assert_allclose(squared_distances[np.arange(len(rows)), labels], costs, rtol=1e-5)
    if report["parameters"]["metric"] == "cosine":
        costs = distances = 1 - (rows @ centers.T).max(axis=1)
    else:
        distances = np.sqrt(costs)
    np.testing.assert_allclose(table["distance"], distances, rtol=1e-4, atol=1e-6 * distances.max())
    assert report["exact_cost"] == pytest.approx(costs.sum(), rel=1e-5, abs=0)
    assert report["cluster_sizes"] == np.bincount(labels, minlength=len(centers)).tolist()


def check_coreset(output, rows):
    assert output.weights.sum() == pytest.approx(len(rows), rel=1e-9)
    for centers in (output.centers, output.centers[::3], rows[:K]):
        assert compute_cost(output.points, centers, output.weights) == pytest.approx(compute_cost(rows, centers), 0.05)
