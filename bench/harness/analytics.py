"""Times assign, warm start, recluster and the row transforms on a local cluster: bench/analytics INPUT --k K.

INPUT holds <region>/<site>/rows.npy. The labels are compared with FAISS's flat search, which is timed on one core.
"""

import argparse
import json
import os
import subprocess
import time
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import faiss
import numpy as np
import pyarrow.parquet as pq

from harness.product import build_command, run_command

FAISS_ROW_COUNT = 100_000


class Benchmark:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        nodes = json.loads(run_command("cluster", "status", directory=directory, json=True))["nodes"]
        self.site_process_ids = [node["process_id"] for node in nodes if node["role"] == "site"]

    def run_json(self, *arguments: object, **options: Any) -> Any:
        return json.loads(run_command(*arguments, config=self.directory / "cluster.toml", json=True, **options))

    def read_site_cpu_seconds(self) -> float:
        fields = [Path(f"/proc/{process_id}/stat").read_text().split() for process_id in self.site_process_ids]
        return sum(int(values[13]) + int(values[14]) for values in fields) / os.sysconf("SC_CLK_TCK")

    def time_command(self, title: str, *arguments: object, **options: Any) -> dict[str, Any]:
        """Prints one line, and returns the command's output with the member `site_cpu_seconds`."""
        start_cpu_seconds, start_time = self.read_site_cpu_seconds(), time.perf_counter()
        output: dict[str, Any] = self.run_json(*arguments, **options)
        seconds = time.perf_counter() - start_time
        output["site_cpu_seconds"] = self.read_site_cpu_seconds() - start_cpu_seconds
        megabytes = output.get("bytes", {}).get("cross_region", 0) / 1e6
        print(f"{title:<14} {seconds:8.2f} {output['site_cpu_seconds']:12.2f} {megabytes:17.2f}", flush=True)
        return output

    def compare_with_faiss(self, assignment: dict[str, Any], rows_path: Path, labels_path: Path) -> None:
        self.run_json("fetch", assignment["job_id"], output_directory=self.directory / "output")
        centers = np.load(self.directory / "output" / "centers.npy")
        rows = np.array(np.load(rows_path, mmap_mode="r")[:FAISS_ROW_COUNT], np.float32)
        faiss.omp_set_num_threads(1)
        index = faiss.IndexFlatL2(centers.shape[1])
        index.add(centers)
        start_time = time.thread_time()
        faiss_labels = index.search(rows, 1)[1][:, 0]
        faiss_rate = len(rows) / (time.thread_time() - start_time)
        labels = pq.read_table(labels_path)["label"].to_numpy()[: len(rows)]
        differs = labels != faiss_labels
        costs, faiss_costs = (
            np.square(rows[differs].astype(np.float64) - centers[values[differs]]).sum(axis=1)
            for values in (labels, faiss_labels)
        )
        if np.any(costs > faiss_costs * (1 + 1e-5)):
            raise RuntimeError(f"FAISS found a nearer center for rows of {rows_path}")
        rate = assignment["point_count"] / max(assignment["site_cpu_seconds"], 1 / os.sysconf("SC_CLK_TCK"))
        print(f"rows per CPU second: assign {rate:,.0f}, FAISS {faiss_rate:,.0f}, ratio {rate / faiss_rate:.1f}")
        print(f"labels that differ from FAISS's: {differs.sum()} of {len(rows)}, none of them worse")


def run_benchmark(directory: Path, paths: dict[str, Path], k: int) -> None:
    benchmark = Benchmark(directory)
    for site, path in paths.items():
        benchmark.run_json("ingest", path, site=site, register=True)
    print(f"{'':<14} {'seconds':>8} {'site CPU s':>12} {'cross-region MB':>17}")
    job_id = benchmark.time_command("cold job", "submit", k=k, wait=True)["job_id"]
    benchmark.time_command("warm start", "submit", k=k, wait=True, warm_start=job_id)
    benchmark.time_command("standardize", "submit", k=k, wait=True, standardize=True)
    benchmark.time_command("cosine", "submit", k=k, wait=True, metric="cosine", skip_zero_vectors=True)
    benchmark.time_command("recluster k/5", "recluster", job_id, k=max(1, k // 5))
    assignment = benchmark.time_command("assign", "assign", job_id)
    site = max(paths, key=lambda name: paths[name].stat().st_size)
    labels_path = directory / "labels.parquet"
    benchmark.time_command("export-labels", "export-labels", assignment["job_id"], site=site, output=labels_path)
    benchmark.compare_with_faiss(assignment, paths[site], labels_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", type=Path)
    parser.add_argument("--k", type=int, required=True)
    parser.add_argument("--threads", type=int, help="compute threads per process")
    arguments = parser.parse_args()
    paths = {str(path.parent.relative_to(arguments.input)): path for path in arguments.input.glob("*/*/rows.npy")}
    with TemporaryDirectory() as directory:
        command = build_command("cluster", "up", directory=directory, layout=arguments.input, threads=arguments.threads)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout is not None
                process.stdout.readline()
                run_benchmark(Path(directory), paths, arguments.k)
            finally:
                process.terminate()


if __name__ == "__main__":
    main()
