"""Times two alternatives to the service on a generated workload and the same emulated links: bench/peers.

The time to generate or read rows is not counted, and neither is traffic inside a region.
"""

import argparse
import json
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import faiss
import numpy as np
from faiss.contrib.clustering import reassign_centroids
from scipy.sparse import csc_array
from threadpoolctl import threadpool_info

from harness.arrays import FloatArray, get_thread_count, map_parallel, split_rows
from harness.evaluation import evaluate_output
from harness.product import DEFAULT_EPSILON, JobOutput
from harness.region_links import RegionLinks
from harness.workload import Workload, export_reference, export_rows

ITERATION_COUNT = 20
SAMPLE_ROWS_PER_CENTER = 256
FLOOR_ROWS_PER_CENTER = (256, 384, 512, 768, 1024, 2048, 4096)
ORDINARY_NIGHT_COUNT = 6


class Stopwatch:
    def __init__(self) -> None:
        self.seconds: dict[str, float] = defaultdict(float)

    @contextmanager
    def measure(self, phase: str) -> Iterator[None]:
        start = time.perf_counter()
        yield
        self.seconds[phase] += time.perf_counter() - start


@dataclass(frozen=True)
class PeerInput:
    directory: Path
    workload: Workload
    sites_by_region: dict[str, list[dict[str, Any]]]
    use_openmp: bool

    def sample_regions(self, row_count: int) -> list[FloatArray]:
        """Returns each region's part of a uniform sample of about `row_count` rows."""
        samples = []
        for region, sites in self.sites_by_region.items():
            rows = -(-row_count * sum(site["row_count"] for site in sites) // self.workload.row_count)
            samples.append(export_rows(self.directory, "region-sample", region=region, rows=rows, sample_seed=0)[0])
        return samples


def quantize_rows(rows: FloatArray) -> bytes:
    """8 bits a value, with a float32 offset and step per row, so that outliers do not coarsen the other rows."""
    records = np.empty(len(rows), get_record_type(rows.shape[1]))

    def quantize_block(block: slice) -> None:
        offsets = rows[block].min(axis=1, keepdims=True)
        steps = np.maximum((rows[block].max(axis=1, keepdims=True) - offsets) / 255, np.finfo(np.float32).tiny)
        records["offset"][block], records["step"][block] = offsets, steps
        records["codes"][block] = np.rint((rows[block] - offsets) / steps)

    list(map_parallel(quantize_block, split_rows(*rows.shape)))
    return records.tobytes()


def get_record_type(dimension: int) -> np.dtype[np.void]:
    return np.dtype([("offset", np.float32, (1,)), ("step", np.float32, (1,)), ("codes", np.uint8, (dimension,))])


def dequantize_rows(payload: bytes, dimension: int) -> FloatArray:
    records = np.frombuffer(payload, get_record_type(dimension))
    rows = np.empty((len(records), dimension), np.float32)

    def dequantize_block(block: slice) -> None:
        rows[block] = records["codes"][block] * records["step"][block] + records["offset"][block]

    list(map_parallel(dequantize_block, split_rows(*rows.shape)))
    return rows


def sum_clusters(
    rows: FloatArray, centers: FloatArray, use_openmp: bool, weights: FloatArray | None = None
) -> FloatArray:
    """Returns each cluster's weighted row sum and, in the last column, weight. The default weights are 1."""
    weights = np.ones(len(rows), np.float32) if weights is None else weights
    k = len(centers)
    if use_openmp:
        labels = faiss.knn(rows, centers, 1)[1].ravel()
    else:
        blocks = np.array_split(rows, get_thread_count() * -(-len(rows) // (2048 * get_thread_count())))
        labels = np.concatenate(list(map_parallel(lambda block: faiss.knn(block, centers, 1)[1].ravel(), blocks)))
    membership = csc_array((weights, labels, np.arange(len(rows) + 1)), (k, len(rows))).tocsr()
    totals = np.empty((k, rows.shape[1] + 1), np.float32)
    totals[:, -1] = membership.sum(axis=1)

    def sum_range(clusters: slice) -> None:
        totals[clusters, :-1] = membership[clusters] @ rows

    range_size = -(-k // get_thread_count())
    list(map_parallel(sum_range, [slice(start, start + range_size) for start in range(0, k, range_size)]))
    return totals


def compute_centers(totals: FloatArray) -> FloatArray:
    """The update step of FAISS's k-means, in which an empty cluster splits a large one."""
    centers = (totals[:, :-1] / np.maximum(totals[:, -1:], 1)).astype(np.float32)
    reassign_centroids(totals[:, -1].astype(np.int64), centers, np.random.RandomState(0))
    return centers


def gather_rows(samples: list[FloatArray], links: RegionLinks, stopwatch: Stopwatch) -> FloatArray:
    """Sends each region's rows at 8 bits a value."""
    with stopwatch.measure("coding"):
        payloads = [quantize_rows(sample) for sample in samples]
    with stopwatch.measure("links"):
        links.broadcast(b"sample")
        payloads = links.gather(payloads)
    with stopwatch.measure("coding"):
        return dequantize_rows(b"".join(payloads), samples[0].shape[1])


def solve_sample(data: PeerInput, rows: FloatArray, stopwatch: Stopwatch) -> FloatArray:
    k, seed = data.workload.k, data.workload.seed
    with stopwatch.measure("FAISS"):
        if data.use_openmp:
            kmeans = faiss.Kmeans(rows.shape[1], k, niter=ITERATION_COUNT, seed=seed, max_points_per_centroid=len(rows))
            kmeans.train(rows)
            return np.asarray(kmeans.centroids)
        centers = rows[np.random.default_rng(seed).choice(len(rows), k, replace=False)]
        for _ in range(ITERATION_COUNT):
            centers = compute_centers(sum_clusters(rows, centers, use_openmp=False))
        return centers


def run_uniform_sample(
    data: PeerInput, links: RegionLinks, stopwatch: Stopwatch, rows_per_center: int, later_windows: list[Path]
) -> FloatArray:
    """Runs FAISS's k-means on a uniform sample. Only the last night's time and bytes are kept.

    For each of `later_windows`, the regions send the sample's new rows, and one Lloyd iteration updates the centers.
    """
    samples = data.sample_regions(rows_per_center * data.workload.k)
    rows = gather_rows(samples, links, stopwatch)
    centers = solve_sample(data, rows, stopwatch)
    for directory in later_windows:
        stopwatch.seconds.clear()
        links.cross_region_bytes = 0
        previous_samples = samples
        samples = replace(data, directory=directory).sample_regions(rows_per_center * data.workload.k)
        masks = [(sample != previous).any(axis=1) for sample, previous in zip(samples, previous_samples, strict=True)]
        new_rows = [sample[mask] for sample, mask in zip(samples, masks, strict=True)]
        rows[np.concatenate(masks)] = gather_rows(new_rows, links, stopwatch)
        with stopwatch.measure("FAISS"):
            centers = compute_centers(sum_clusters(rows, centers, data.use_openmp))
    return centers


def find_floor_size(data: PeerInput, links: RegionLinks) -> int | None:
    """Returns the fewest rows per center with which the uniform sample meets the accuracy floor. Reads all rows."""
    names = [site["site"] for sites in data.sites_by_region.values() for site in sites]
    points = np.concatenate([export_rows(data.directory, "site-rows", site=name)[0] for name in names])
    for rows_per_center in FLOOR_ROWS_PER_CENTER:
        rows = gather_rows(data.sample_regions(rows_per_center * data.workload.k), links, Stopwatch())
        output = JobOutput(rows, np.full(len(rows), len(points) / len(rows)), solve_sample(data, rows, Stopwatch()), {})
        evaluation = evaluate_output(points, output, data.workload.k, data.workload.seed)
        figures = f"error {evaluation.max_error:.2%}, cost ratio {evaluation.cost_ratio:.4f}"
        print(f"{rows_per_center} rows per center: {figures}", flush=True)
        if not evaluation.list_violations(DEFAULT_EPSILON):
            return rows_per_center
    return None


def sum_region(data: PeerInput, region: str, centers: FloatArray, stopwatch: Stopwatch) -> bytes:
    totals = np.zeros((len(centers), centers.shape[1] + 1))
    for site in data.sites_by_region[region]:
        rows = export_rows(data.directory, "site-rows", site=site["site"])[0]
        with stopwatch.measure("FAISS"):
            totals += sum_clusters(rows, centers, data.use_openmp)
    return totals.astype(np.float32).tobytes()


def run_distributed_lloyd(
    data: PeerInput, links: RegionLinks, stopwatch: Stopwatch, iteration_count: int
) -> FloatArray:
    """Lloyd iterations on all rows from k random rows. The regions take turns to use all cores."""
    k = data.workload.k
    centers = np.concatenate(data.sample_regions(k))[:k]
    for _ in range(iteration_count):
        with stopwatch.measure("links"):
            payloads = links.broadcast(centers.tobytes())
        payloads = [
            sum_region(data, region, np.frombuffer(payload, np.float32).reshape(k, -1), stopwatch)
            for region, payload in zip(data.sites_by_region, payloads, strict=True)
        ]
        with stopwatch.measure("links"):
            payloads = links.gather(payloads)
        with stopwatch.measure("FAISS"):
            totals = np.frombuffer(b"".join(payloads), np.float32).reshape(len(payloads), k, -1)
            centers = compute_centers(totals.sum(axis=0, dtype=np.float64))
    return centers


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/peers", description="Runs one alternative. Prints its job time last.")
    parser.add_argument("peer", choices=["uniform-sample", "uniform-floor", "lloyd"])
    Workload.add_arguments(parser)
    parser.add_argument("--rows-per-center", type=int, default=SAMPLE_ROWS_PER_CENTER, help="of `uniform-sample`")
    parser.add_argument("--ordinary-night", action="store_true", help="times the seventh night of `uniform-sample`")
    parser.add_argument(
        "--lloyd-iterations",
        type=int,
        default=2,
        help=f"that `lloyd` runs; time and bytes are scaled to {ITERATION_COUNT}",
    )
    # Off by default: one serial FAISS call per thread measured faster (journal 0061). Try it on other hosts.
    parser.add_argument("--openmp", action="store_true", help="use FAISS's own threading and faiss.Kmeans")
    arguments = parser.parse_args()
    if arguments.ordinary_night and arguments.peer != "uniform-sample":
        parser.error(f"--ordinary-night requires peer=uniform-sample, not {arguments.peer}")
    workload = Workload.from_arguments(arguments)
    blas = next(library for library in threadpool_info() if library["user_api"] == "blas")
    print(f"{workload}\n{arguments.peer}: FAISS {faiss.__version__}, {get_thread_count()} threads, ", end="")
    print("{internal_api} {version} ({architecture}, {threading_layer})".format(**blas), flush=True)

    with TemporaryDirectory(prefix="coreset-peers-") as directory:
        data = PeerInput(Path(directory) / "input", workload, defaultdict(list), arguments.openmp)
        workload.generate_input(data.directory)
        for site in json.loads((data.directory / "dataset.json").read_text())["sites"]:
            data.sites_by_region[site["region"]].append(site)
        windows = [data.directory]
        for first_day in range(1, 1 + ORDINARY_NIGHT_COUNT * arguments.ordinary_night):
            windows.append(Path(directory) / f"input-{first_day}")
            workload.generate_input(windows[-1], first_day)
        stopwatch, scale = Stopwatch(), 1.0
        with RegionLinks(len(data.sites_by_region), workload.link_mbit, workload.link_rtt_ms) as links:
            if arguments.peer == "uniform-floor":
                print(f"rows per center at the floor: {find_floor_size(data, links) or 'not reached'}")
                return
            if arguments.peer == "lloyd":
                centers = run_distributed_lloyd(data, links, stopwatch, arguments.lloyd_iterations)
                scale = ITERATION_COUNT / arguments.lloyd_iterations
                print(f"accuracy after {arguments.lloyd_iterations} iterations; time and bytes multiplied by {scale:g}")
            else:
                centers = run_uniform_sample(data, links, stopwatch, arguments.rows_per_center, windows[1:])
        reference = export_reference(windows[-1])

    ratio = reference.estimate_cost_ratio(reference.measure_costs(centers))
    print(f"centers' cost over the planted centers': {ratio.value:.4f} ± {ratio.standard_error:.4f}")
    print(f"bytes.cross_region: {scale * links.cross_region_bytes / 1e6:,.2f} MB")
    print(", ".join(f"{phase} {scale * seconds:.2f} s" for phase, seconds in stopwatch.seconds.items()))
    print(f"job time: {scale * sum(stopwatch.seconds.values()):.2f} s")


if __name__ == "__main__":
    main()
