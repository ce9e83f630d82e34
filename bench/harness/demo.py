"""Runs the `demo` workload on a local cluster and compares the result with a single-machine run: make demo."""

import json
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from harness.baseline import fit_centers
from harness.evaluation import check_output
from harness.oracle import compute_cost
from harness.product import DEFAULT_EPSILON, read_input, run_command, run_job


def main() -> None:
    with TemporaryDirectory(prefix="coreset-demo-") as directory:
        input_directory = Path(directory) / "input"
        run_command("generate", workload="demo", output_directory=input_directory)
        dataset = json.loads((input_directory / "dataset.json").read_text())
        k = dataset["k"]
        print(f"Data: {dataset['row_count']:,} x {dataset['dimension']} on {len(dataset['sites'])} sites in 4 regions")
        print(f"Running k-means with k = {k} on a local cluster, over 20 Mbit/s links with 150 ms RTT", flush=True)
        output = run_job(input_directory, Path(directory) / "output", k=k, link_mbit=20, link_rtt_ms=150)
        points = read_input(input_directory)

    report = output.report
    print(f"  ingest {report['ingest_seconds']:.1f} s, job {report['job_seconds']:.1f} s")
    print(f"  coreset of {len(output.points):,} rows, whose weights sum to {output.weights.sum():,.1f}")
    for key, name in (("total", "on all links"), ("cross_region", "between regions")):
        size_bytes, budget_bytes = report["bytes"][key], report["budget"][key]
        print(
            f"  {size_bytes / 1e6:.2f} MB {name}: {size_bytes / budget_bytes:.0%} of the {budget_bytes / 1e6:.1f} MB "
            f"budget, {size_bytes / points.nbytes:.2%} of the {points.nbytes / 1e6:,.0f} MB of data"
        )

    print("Running greedy k-means++ and 25 Lloyd iterations on all rows in one process", flush=True)
    random = np.random.default_rng(0)
    center_sets = {
        "the job's centers": output.centers,
        "the single-machine centers": fit_centers(points, None, k, random),
        "random rows": points[random.integers(len(points), size=k)],
    }
    costs = [compute_cost(points, centers) for centers in center_sets.values()]
    print(f"  the job's centers cost {costs[0] / costs[1]:.4f} times as much as the single-machine centers")
    violations = check_output(output, len(points), k)
    for (name, centers), cost in zip(center_sets.items(), costs, strict=True):
        error = compute_cost(output.points, centers, output.weights) / cost - 1
        print(f"  coreset cost error on {name}: {error:+.2%} (epsilon is {DEFAULT_EPSILON:.0%})")
        if not abs(error) <= DEFAULT_EPSILON:
            violations.append(f"coreset error={error:+.4f} on {name}, expected at most epsilon={DEFAULT_EPSILON}")
    sys.exit("\n".join(violations) or None)


if __name__ == "__main__":
    main()
