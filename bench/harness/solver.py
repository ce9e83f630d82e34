"""Times `coreset solve` and Lloyd's iteration with FAISS's kernel on the same weighted rows: bench/solver.

The time of `coreset solve` includes starting the process and reading its input files; that of FAISS does not.
"""

import argparse
import os
import resource
import time
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import faiss
import numpy as np

from harness.arrays import FloatArray, get_thread_count
from harness.oracle import compute_cost
from harness.peers import ITERATION_COUNT, Stopwatch, compute_centers, sum_clusters
from harness.product import run_command
from harness.workload import export_rows

ROWS_PER_CENTER = 128


def run_faiss_lloyd(points: FloatArray, weights: FloatArray, k: int, seed: int, use_openmp: bool) -> FloatArray:
    """Runs ITERATION_COUNT iterations from k random rows."""
    if use_openmp:
        model = faiss.Kmeans(points.shape[1], k, niter=ITERATION_COUNT, seed=seed, max_points_per_centroid=len(points))
        model.train(points, weights=weights)
        return np.asarray(model.centroids)
    centers = points[np.random.default_rng(seed).choice(len(points), k, replace=False)]
    for _ in range(ITERATION_COUNT):
        centers = compute_centers(sum_clusters(points, centers, use_openmp=False, weights=weights))
    return centers


def measure_scaling(paths: dict[str, Any], k: int, seed: int, thread_counts: list[int], repeat_count: int) -> None:
    """Alternates between the thread counts, and prints each one's speedup over the first."""
    wall_seconds: dict[int, list[float]] = {thread_count: [] for thread_count in thread_counts}
    for _ in range(repeat_count):
        for thread_count in thread_counts:
            previous, start_time = resource.getrusage(resource.RUSAGE_CHILDREN), time.perf_counter()
            run_command("solve", k=k, seed=seed, threads=thread_count, **paths)
            wall_seconds[thread_count].append(time.perf_counter() - start_time)
            usage = resource.getrusage(resource.RUSAGE_CHILDREN)
            cpu_seconds = usage.ru_utime + usage.ru_stime - previous.ru_utime - previous.ru_stime
            print(
                f"{thread_count} threads: {wall_seconds[thread_count][-1]:.2f} s, {cpu_seconds:.1f} CPU s, "
                f"load average {os.getloadavg()[0]:.0f}",
                flush=True,
            )
    for thread_count in thread_counts[1:]:
        speedup = np.median(wall_seconds[thread_counts[0]]) / np.median(wall_seconds[thread_count])
        print(f"median speedup of {thread_count} threads over {thread_counts[0]}: {speedup:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/solver", description="Prints both solvers' times and costs.")
    parser.add_argument("--k", type=int, default=5000, help="of the data and the solvers")
    parser.add_argument("--rows", type=int, help=f"overrides {ROWS_PER_CENTER} x k")
    parser.add_argument("--seed", type=int, default=1, help="of the data and the solvers")
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of each solver")
    parser.add_argument("--threads", type=int, nargs="+", help="compare these thread counts instead, without FAISS")
    # Off by default: one serial FAISS call per thread measured faster (journal 0061). Try it on other hosts.
    parser.add_argument("--openmp", action="store_true", help="use FAISS's own threading and faiss.Kmeans")
    arguments = parser.parse_args()
    k, seed = arguments.k, arguments.seed

    with TemporaryDirectory(prefix="coreset-solver-") as directory:
        input_directory = Path(directory, "input")
        run_command("generate", workload="nightly", on_read=True, k=k, seed=seed, output_directory=input_directory)
        row_count = arguments.rows or ROWS_PER_CENTER * k
        points = export_rows(input_directory, "inlier-sample", rows=row_count, sample_seed=seed)[0]
        weights = (1 + np.random.default_rng(seed).lognormal(0, 1, len(points))).astype(np.float32)
        paths: dict[str, Any] = {name: Path(directory, f"{name}.npy") for name in ("points", "weights", "output")}
        np.save(paths["points"], points)
        np.save(paths["weights"], weights)
        print(f"{len(points):,} x {points.shape[1]} weighted nightly rows, k = {k:,}")
        if arguments.threads:
            measure_scaling(paths, k, seed, arguments.threads, arguments.repeats)
            return
        planted_cost = compute_cost(points, export_rows(input_directory, "centers")[0], weights)
        print(f"FAISS {faiss.__version__}, {ITERATION_COUNT} iterations, {get_thread_count()} threads", flush=True)

        speedups = []
        for solver_seed in range(seed, seed + arguments.repeats):
            stopwatch = Stopwatch()
            with stopwatch.measure("coreset solve"):
                run_command("solve", k=k, seed=solver_seed, threads=get_thread_count(), **paths)
            with stopwatch.measure("FAISS Lloyd"):
                faiss_centers = run_faiss_lloyd(points, weights, k, solver_seed, arguments.openmp)
            for name, centers in (("coreset solve", np.load(paths["output"])), ("FAISS Lloyd", faiss_centers)):
                cost = compute_cost(points, centers, weights)
                print(
                    f"seed {solver_seed}, {name}: {stopwatch.seconds[name]:.2f} s, "
                    f"cost {cost:.6g} ({cost / planted_cost:.4f} of the planted centers')",
                    flush=True,
                )
            speedups.append(stopwatch.seconds["FAISS Lloyd"] / stopwatch.seconds["coreset solve"])
    print(f"median speedup: {np.median(speedups):.2f} (lowest {min(speedups):.2f}, highest {max(speedups):.2f})")


if __name__ == "__main__":
    main()
