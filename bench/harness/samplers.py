"""Plots the worst error against cross-region bytes, beside three other samplers: bench/samplers OUTPUT.png."""

import argparse
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from harness.accuracy_suites import DEFAULT_SEED
from harness.arrays import FloatArray, IndexArray, compute_squared_norms
from harness.baseline import fit_centers, seed_centers
from harness.data_kinds import generate_dataset
from harness.datasets import Dataset, Random, Shape
from harness.evaluation import evaluate_output
from harness.oracle import assign_rows
from harness.product import JobOutput, run_dataset

KINDS = ("nightly", "image_patches")
SHAPE = Shape(250_000, 64, 25)
SERVICE = "this service"
EPSILONS = (0.2, 0.1, 0.05, 0.03)
SAMPLE_SIZES = (2_500, 10_000, 40_000, 100_000)
Sample = tuple[IndexArray, FloatArray]  # Row indexes and weights.


def _draw_rows(scores: FloatArray, sample_size: int, random: Random) -> Sample:
    """Keeps each row independently, in proportion to its score, and rescales the weights to the row count."""
    probabilities = np.minimum(1, sample_size * scores / scores.sum())
    indexes = np.flatnonzero(random.random(len(scores)) < probabilities)
    weights = 1 / probabilities[indexes]
    return indexes, weights * (len(scores) / weights.sum())


def sample_uniformly(dataset: Dataset, sample_size: int, random: Random) -> Sample:
    return _draw_rows(np.ones(len(dataset.points)), sample_size, random)


def sample_lightweight_coreset(dataset: Dataset, sample_size: int, random: Random) -> Sample:
    """Half uniformly, and half by the squared distance to the mean."""
    costs = compute_squared_norms(dataset.points - dataset.points.mean(axis=0, dtype=np.float64))
    return _draw_rows(1 + costs / costs.mean(), sample_size, random)


def sample_site_coresets(dataset: Dataset, sample_size: int, random: Random) -> Sample:
    """The union of equally large samples, each by sensitivity to k centers seeded at its site."""
    sites = np.split(np.arange(len(dataset.points)), np.cumsum(np.concatenate(dataset.site_sizes))[:-1])
    site_indexes, site_weights = [], []
    for site in sites:
        labels, costs = assign_rows(dataset.points[site], seed_centers(dataset.points[site], None, dataset.k, random))
        sizes, cluster_costs = np.bincount(labels)[labels], np.bincount(labels, costs)[labels]
        scores = (1 / sizes + costs / cluster_costs.clip(1e-300)) / dataset.k + (
            costs + cluster_costs / sizes
        ) / costs.sum()
        indexes, weights = _draw_rows(scores, sample_size // len(sites), random)
        site_indexes.append(site[indexes])
        site_weights.append(weights)
    return np.concatenate(site_indexes), np.concatenate(site_weights)


SAMPLERS: dict[str, Callable[[Dataset, int, Random], Sample]] = {
    "uniform sample": sample_uniformly,
    "lightweight coreset": sample_lightweight_coreset,
    "per-site coresets": sample_site_coresets,
}


def measure_method(kind: str, method: str, parameter: float) -> tuple[int, float]:
    """Returns the cross-region bytes and the worst error. `parameter` is epsilon for SERVICE, else the sample size.

    The other samplers pay one byte per value of their remote rows and nothing else, yet their rows stay exact.
    """
    dataset, random = generate_dataset(kind, SHAPE, DEFAULT_SEED), np.random.default_rng(DEFAULT_SEED)
    if method == SERVICE:
        output = run_dataset(dataset, epsilon=parameter, seed=DEFAULT_SEED)
        byte_count = output.report["bytes"]["cross_region"]
    else:
        indexes, weights = SAMPLERS[method](dataset, int(parameter), random)
        points = dataset.points[indexes]
        output = JobOutput(points, weights, fit_centers(points, weights, dataset.k, random), {})
        byte_count = int((indexes >= sum(dataset.site_sizes[0])).sum()) * points.shape[1]
    return byte_count, evaluate_output(dataset.points, output, dataset.k, DEFAULT_SEED).max_error


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/samplers", description="Plots the worst error against bytes.")
    parser.add_argument("output_path", type=Path, help="an image file")
    parser.add_argument("--workers", type=int, default=1, help="processes, each with OMP_NUM_THREADS threads")
    arguments = parser.parse_args()
    methods = {SERVICE: EPSILONS, **dict.fromkeys(SAMPLERS, SAMPLE_SIZES)}
    figure = Figure(figsize=(9, 3.6), layout="constrained")
    with ProcessPoolExecutor(arguments.workers) as executor:
        for kind, axes in zip(KINDS, figure.subplots(1, len(KINDS), sharey=True), strict=True):
            futures = {
                method: [executor.submit(measure_method, kind, method, parameter) for parameter in parameters]
                for method, parameters in methods.items()
            }
            for method, marker in zip(methods, "os^D", strict=True):
                results = np.array([future.result() for future in futures[method]])
                print(f"{kind}, {method}:", ", ".join(f"{size / 1e6:.2f} MB {error:.1%}" for size, error in results))
                axes.loglog(results[:, 0] / 1e6, 100 * results[:, 1], marker=marker, label=method)
            axes.set(title=f"{kind}, {SHAPE.row_count:,} x {SHAPE.dimension}, k = {SHAPE.k}", xlabel="Cross-region MB")
            axes.set_xticks([0.1, 0.2, 0.5, 1, 2, 5], ["0.1", "0.2", "0.5", "1", "2", "5"])
            axes.set_yticks([1, 2, 5, 10, 20, 50], ["1", "2", "5", "10", "20", "50"])
            axes.minorticks_off()
            axes.grid(alpha=0.3)
    figure.axes[0].set_ylabel("Worst cost error found (%)")
    figure.axes[-1].legend()
    figure.savefig(arguments.output_path, dpi=90)


if __name__ == "__main__":
    main()
