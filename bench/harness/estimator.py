"""Prints the CPU time of CoresetKMeans beside scikit-learn's KMeans, each with its defaults, on rows in memory."""

import time
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray
from sklearn.cluster import KMeans

from coreset import CoresetKMeans

SHAPES = ((150, 4, 3), (1000, 8, 8), (10_000, 32, 20), (1_000_000, 8, 8), (100_000, 64, 100), (50_000, 256, 500))
REPEAT_COUNT = 3


def measure_call(method: Callable[[NDArray[Any]], object], rows: NDArray[Any]) -> str:
    """Returns the range of the times in milliseconds."""
    times = []
    for _ in range(REPEAT_COUNT):
        start = time.process_time()
        method(rows)
        times.append(1e3 * (time.process_time() - start))
    return " to ".join(f"{float(f'{value:.2g}'):,g}" for value in (min(times), max(times)))


def main() -> None:
    print("| Rows x d | k | `fit` | scikit-learn | Cost ratio | `predict` | scikit-learn |\n" + "|---" * 7 + "|")
    for row_count, dimension, k in SHAPES:
        random = np.random.default_rng(0)
        rows = random.standard_normal((2 * k, dimension), np.float32)[random.integers(2 * k, size=row_count)]
        rows += random.standard_normal(rows.shape, np.float32)
        models = (CoresetKMeans(k), KMeans(k, random_state=0))
        for model in models:
            model.fit(rows[: 2 * k]).predict(rows[:1])  # Loads libraries and starts threads.
        cells = [f"{row_count:,} x {dimension}", str(k), *(measure_call(model.fit, rows) for model in models)]
        cells.append(f"{models[0].inertia_ / models[1].inertia_:.3f}")
        cells += [measure_call(model.predict, rows) for model in models]
        print(f"| {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
