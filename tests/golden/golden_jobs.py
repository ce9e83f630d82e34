"""A few jobs of every kind. `make golden-digests` runs this file to record their digests."""

import hashlib
import json
import os
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa

import coreset
from harness.product import BINARY_DIRECTORY

DIGESTS_PATH = Path(__file__).with_name("digests.json")


def generate_rows(seed: int, row_count: int, dimension: int) -> np.ndarray:
    """Returns overlapping clusters with outliers and duplicates. Integer arithmetic makes them equal on any host."""
    centers = np.random.RandomState(dimension).randint(-400, 400, (12, dimension))
    random = np.random.RandomState(seed)
    noise = random.randint(-64, 65, (3, row_count, dimension)).sum(axis=0) * (1 + np.arange(dimension) % 5)
    noise[::5000] *= 50
    noise[1::20] = 0
    return ((centers[random.randint(len(centers), size=row_count)] + noise) / 64).astype(np.float32)


def ingest_datasets(cluster: coreset.LocalCluster) -> None:
    for index, site in enumerate(cluster.site_names):
        location = {"site": site, "config_path": cluster.config_path}
        for day in range(3):
            coreset.ingest_rows(generate_rows(10 * index + day, 15_000, 48), partition=str(day), **location)
        coreset.ingest_rows(generate_rows(index, 100, 5), dataset="tiny", **location)
        # More rows than the first depth of the sample index.
        coreset.ingest_rows(generate_rows(index, 400_000, 3), dataset="narrow", **location)
        times = generate_rows(index, 20_000, 8)
        times[:, 0] = 1.7e9 + 128 * np.floor(times[:, 0] / 2)
        coreset.ingest_rows(times, dataset="times", **location)
        columns = {f"x{column}": values for column, values in enumerate(generate_rows(index, 20_000, 20).T)}
        table = pa.table(columns | {"weight": 0.5 + np.arange(20_000) % 7})
        coreset.ingest_rows(table, dataset="weighted", weight_column="weight", **location)


def compute_digests() -> tuple[int, dict[str, str]]:
    """Returns the algorithm version and, by job name, its digest and a hash of the downloaded arrays."""
    digests = {}
    with coreset.LocalCluster(site_count=3, region_count=2, thread_count=2) as cluster:
        client = cluster.client
        ingest_datasets(cluster)

        def record_job(name: str, job: coreset.Job) -> str:
            output = client.fetch_output(client.wait_for_job(job["job_id"], show_progress=False)["job_id"])
            arrays = [output.centers, output.coreset_points, output.coreset_weights, output.report["cluster_sizes"]]
            array_hash = hashlib.sha256(b"".join(np.asarray(array).tobytes() for array in arrays))
            digests[name] = f"{output.report['digest']} {array_hash.hexdigest()[:16]}"
            return job["job_id"]

        cold_job_id = record_job("cold", client.submit_job(12, last_partition="1"))
        record_job("warm", client.submit_job(14, first_partition="1", warm_start_job_id=cold_job_id))
        record_job("initial_centers", client.submit_job(12, initial_centers=generate_rows(0, 12, 48)))
        record_job("large_k", client.submit_job(300, epsilon=0.3, seed=1, last_partition="0"))
        record_job("standardize", client.submit_job(12, epsilon=0.1, standardize=True))
        cosine_job_id = record_job("cosine", client.submit_job(12, metric="cosine"))
        for dataset in ("tiny", "narrow", "times", "weighted"):
            record_job(dataset, client.submit_job(8, dataset=dataset))
        for name, job_id in (("cold", cold_job_id), ("cosine", cosine_job_id)):
            record_job(f"assign_{name}", client.assign_labels(job_id))
            record_job(f"recluster_{name}", client.recluster_job(job_id, 5))
        return client.get_job(cold_job_id)["algorithm_version"], digests


def record_digests(path: Path, algorithm_version: int, digests: dict[str, str]) -> None:
    """Exits with an error, and writes nothing, if a recorded digest would change without a higher version."""
    recorded = json.loads(path.read_text()) if path.exists() else {"algorithm_version": 0, "digests": {}}
    changed_names = [name for name, digest in recorded["digests"].items() if digests.get(name) != digest]
    if changed_names and algorithm_version <= recorded["algorithm_version"]:
        sys.exit(f"jobs={changed_names} changed under algorithm_version={algorithm_version}; raise kAlgorithmVersion")
    path.write_text(json.dumps({"algorithm_version": algorithm_version, "digests": digests}, indent=2) + "\n")


if __name__ == "__main__":
    os.environ["CORESET_PROGRAM"] = str(BINARY_DIRECTORY / "coreset")
    record_digests(DIGESTS_PATH, *compute_digests())
