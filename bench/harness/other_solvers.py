"""Runs scikit-learn and FAISS on an exported coreset and on all rows, and compares their costs: bench/other-solvers."""

import sys

import faiss
import numpy as np
from sklearn.cluster import KMeans

from harness.accuracy_suites import DEFAULT_SEED
from harness.arrays import FloatArray
from harness.baseline import LLOYD_ITERATION_COUNT
from harness.data_kinds import generate_dataset
from harness.datasets import Shape
from harness.oracle import compute_cost
from harness.product import DEFAULT_EPSILON, run_dataset

RUN_COUNT = 5
CASES = {
    "fashion_mnist": Shape(k=20),
    **dict.fromkeys(("image_patches", "nightly", "overlapping_clusters"), Shape(400_000, 64, 50)),
}


def fit_scikit_learn(points: FloatArray, weights: FloatArray | None, k: int, seed: int) -> FloatArray:
    model = KMeans(k, max_iter=LLOYD_ITERATION_COUNT, random_state=seed)
    return np.asarray(model.fit(points, sample_weight=weights).cluster_centers_)


def fit_faiss(points: FloatArray, weights: FloatArray | None, k: int, seed: int) -> FloatArray:
    """By default FAISS would train on 256 rows per center."""
    model = faiss.Kmeans(
        points.shape[1], k, niter=LLOYD_ITERATION_COUNT, seed=seed, max_points_per_centroid=len(points)
    )
    model.train(points, weights=weights)
    return np.asarray(model.centroids)


def main() -> None:
    print("| Data | Rows x d | k | scikit-learn | FAISS |\n|---|---|---|---|---|")
    ratios = []
    for kind, shape in CASES.items():
        dataset = generate_dataset(kind, shape, DEFAULT_SEED)
        points, output = dataset.points, run_dataset(dataset, seed=DEFAULT_SEED)
        for fit in (fit_scikit_learn, fit_faiss):
            actual_cost, expected_cost = (
                np.median([compute_cost(points, fit(rows, weights, shape.k, seed)) for seed in range(RUN_COUNT)])
                for rows, weights in ((output.points, output.weights), (points, None))
            )
            ratios.append(actual_cost / expected_cost)
        size = f"{len(points):,} x {points.shape[1]}"
        print(f"| `{kind}` | {size} | {shape.k} | {ratios[-2]:.4f} | {ratios[-1]:.4f} |", flush=True)
    if max(ratios) > 1 + DEFAULT_EPSILON:
        sys.exit(f"cost ratio={max(ratios):.4f}, expected at most {1 + DEFAULT_EPSILON}")


if __name__ == "__main__":
    main()
