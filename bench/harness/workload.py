"""The generated workloads: their options, their rows, and cost estimates from an independent sample."""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
from scipy.sparse import csc_array

from harness.arrays import FloatArray, IndexArray, compute_squared_norms
from harness.native import find_nearest
from harness.product import run_command

REFERENCE_ROW_COUNT = 400_000
# Options of `coreset cluster up`.
MEMORY_LIMITS_MIB = {"large-k-host": {"relay_memory_mib": 2048, "coordinator_memory_mib": 8192}}


def describe_workload(name: str) -> dict[str, Any]:
    """Returns the dataset.json of a preset of `coreset generate`."""
    with TemporaryDirectory() as directory:
        run_command("generate", on_read=True, workload=name, only_sites="site-0000", output_directory=directory)
        return dict(json.loads(Path(directory, "dataset.json").read_text()))


@dataclass(frozen=True)
class Workload:
    name: str
    row_count: int
    dimension: int
    k: int
    site_count: int
    region_shares: str
    seed: int
    link_mbit: float
    link_rtt_ms: float

    @staticmethod
    def add_arguments(parser: argparse.ArgumentParser) -> None:
        names = ("nightly", "embeddings", "large-k-host", "large-k")
        parser.add_argument("--workload", choices=names, default="nightly")
        parser.add_argument("--scale", type=float, default=1.0, help="multiplies the row count, k and the site count")
        for option in ("--rows", "--dimension", "--k", "--sites"):
            parser.add_argument(option, type=int, help="overrides the scaled workload's")
        parser.add_argument("--region-shares", help="such as 55,25,15,5; the first region is the coordinator's")
        parser.add_argument("--seed", type=int, default=1, help="of the data and the job")
        parser.add_argument("--link-mbit", type=float, default=20, help="each remote region's bandwidth, each way")
        parser.add_argument("--link-rtt-ms", type=float, default=150, help="each remote region's round-trip time")

    @staticmethod
    def from_arguments(arguments: argparse.Namespace) -> "Workload":
        preset = describe_workload(arguments.workload)
        shares = arguments.region_shares or ",".join(f"{share:.17g}" for share in preset["region_shares"])
        return Workload(
            arguments.workload,
            arguments.rows or round(arguments.scale * preset["row_count"]),
            arguments.dimension or preset["dimension"],
            arguments.k or max(1, round(arguments.scale * preset["k"])),
            arguments.sites or max(len(shares.split(",")), round(arguments.scale * preset["site_count"])),
            shares,
            arguments.seed,
            arguments.link_mbit,
            arguments.link_rtt_ms,
        )

    def get_generate_options(self) -> dict[str, Any]:
        sizes = {"rows": self.row_count, "dimension": self.dimension, "k": self.k, "sites": self.site_count}
        return {"workload": self.name, "seed": self.seed, "region_shares": self.region_shares, **sizes}

    def generate_input(self, input_directory: Path, first_day: int = 0) -> None:
        options = self.get_generate_options()
        run_command("generate", on_read=True, first_day=first_day or None, output_directory=input_directory, **options)

    def __str__(self) -> str:
        shares = ",".join(f"{float(share):.3g}" for share in self.region_shares.split(","))
        return (
            f"{self.name}: {self.row_count:,} x {self.dimension:,}, k = {self.k:,}, {self.site_count} sites, region "
            f"shares {shares}, links of {self.link_mbit:g} Mbit/s and {self.link_rtt_ms:g} ms, seed {self.seed}"
        )


def export_rows(input_directory: Path, part: str, **options: Any) -> tuple[FloatArray, int]:
    """Returns one part of a generated data set and the number of rows that it represents."""
    with TemporaryDirectory(dir=input_directory.parent) as directory:
        path = Path(directory) / "rows.npy"
        summary = json.loads(run_command("generate", "export", input_directory, part=part, output=path, **options))
        return np.load(path), summary["population_row_count"]


@dataclass(frozen=True)
class Estimate:
    value: float
    standard_error: float


@dataclass(frozen=True)
class SampleCosts:
    """One center set's labels and costs on the rows of a ReferenceSample."""

    centers: FloatArray
    labels: IndexArray
    costs: FloatArray


class ReferenceSample:
    """A uniform sample of the `inlier_count` ordinary rows, and every planted outlier."""

    def __init__(
        self, inliers: FloatArray, inlier_count: int, outliers: FloatArray, centers: FloatArray, centers_name: str
    ) -> None:
        self.row_count, self.baseline_name = inlier_count + len(outliers), centers_name
        self.sample_row_count, self.outlier_count, self._inlier_count = len(inliers), len(outliers), inlier_count
        self._points = np.concatenate([inliers, outliers])
        self._weights = np.concatenate([np.full(len(inliers), inlier_count / len(inliers)), np.ones(len(outliers))])
        self.baseline = self.measure_costs(centers)

    def measure_costs(self, centers: FloatArray) -> SampleCosts:
        return SampleCosts(centers, *find_nearest(self._points, np.ascontiguousarray(centers, np.float64)))

    def _estimate_sum(self, values: FloatArray) -> Estimate:
        variance = values[: self.sample_row_count].var(ddof=1) * (1 / self.sample_row_count - 1 / self._inlier_count)
        return Estimate(float(values @ self._weights), float(self._inlier_count * np.sqrt(variance)))

    def estimate_coreset_error(self, coreset_cost: float, sample: SampleCosts) -> Estimate:
        cost = self._estimate_sum(sample.costs)
        ratio = coreset_cost / cost.value
        return Estimate(ratio - 1, ratio * cost.standard_error / cost.value)

    def estimate_cost_ratio(self, sample: SampleCosts) -> Estimate:
        """Returns the cost over the baseline's cost. Both use the same rows, so their errors partly cancel."""
        baseline_cost = self._estimate_sum(self.baseline.costs).value
        ratio = self._estimate_sum(sample.costs).value / baseline_cost
        deviation = self._estimate_sum(sample.costs - ratio * self.baseline.costs)
        return Estimate(ratio, deviation.standard_error / baseline_cost)

    def estimate_changed_share(self, sample: SampleCosts, previous_centers: FloatArray) -> float:
        """Returns the share of the rows whose label differs from that under `previous_centers`."""
        return float((self.measure_costs(previous_centers).labels != sample.labels) @ self._weights / self.row_count)

    def estimate_lloyd_gain(self, sample: SampleCosts) -> float:
        """Returns the fraction of the cost that moving each center to its mean over all rows would remove.

        The sampling variance of each mean is subtracted; it would add about k / sample_row_count.
        """
        k, labels, weights = len(sample.centers), sample.labels, self._weights
        membership = csc_array((weights.astype(np.float32), labels, np.arange(len(labels) + 1)), (k, len(labels)))
        sums = (membership @ (self._points - sample.centers[labels])).astype(np.float64)
        variances = np.bincount(labels, weights * (weights - 1) * sample.costs, k)
        gains = (compute_squared_norms(sums) - variances) / np.maximum(np.bincount(labels, weights, k), 1)
        return float(gains.sum() / (sample.costs @ weights))


def export_reference(input_directory: Path) -> ReferenceSample:
    """`input_directory` is from `coreset generate`. Sample seed 0 is left to the peers."""
    sample_seed = json.loads((input_directory / "dataset.json").read_text())["seed"] + 1
    inliers, count = export_rows(input_directory, "inlier-sample", rows=REFERENCE_ROW_COUNT, sample_seed=sample_seed)
    outliers, centers = (export_rows(input_directory, part)[0] for part in ("outliers", "centers"))
    return ReferenceSample(inliers, count, outliers, centers, "the planted centers")
