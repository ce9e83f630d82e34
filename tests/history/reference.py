"""The rules that need the rows: identity with a fault-free run, and the coreset's cost error."""

import io
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from history.api import ARRAY_NAMES, FINAL_STATES, ApiClient, wait_until
from history.ingest_client import try_ingest
from history.job_client import compute_digests
from history.local_cluster import LocalCluster
from history.model import Job, Model
from history.operations import Json, Violation
from history.workload import Batch, Workload

Matrix = NDArray[np.float64]
SiteBatches = Mapping[str, tuple[Batch, ...]]


class ReferenceCluster:
    """Replays version lists and jobs on a cluster that has no faults and no concurrent clients."""

    def __init__(self, workload: Workload, cluster: LocalCluster) -> None:
        self._workload = workload
        self._config_path = cluster.config_path
        self._api = ApiClient(cluster.config_path)
        self._contents: dict[str, dict[str, tuple[Batch, ...]]] = {}

    def run_job(self, parameters: Json, batches: SiteBatches) -> tuple[Json, dict[str, bytes]]:
        """Returns the job's final status and, if it is done, its arrays."""
        # An ingest cannot empty a site, so each set of empty sites has its own dataset.
        dataset = " ".join([parameters["dataset"], *(site for site in batches if not batches[site])])
        self._contents.setdefault(dataset, {})
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(partial(self._load_site, dataset), batches.keys(), batches.values()))
        body = parameters | {"dataset": dataset, "site_timeout_seconds": self._workload.site_timeout_seconds}
        path = "/v1/jobs/" + self._api.call("POST", "/v1/jobs", body).parse_json()["job_id"]

        def poll_job() -> Json | None:
            status = self._api.call("GET", f"{path}?wait_seconds=2").parse_json()
            return status if status["state"] in FINAL_STATES else None

        status = wait_until(poll_job, f"the reference job {path}")
        names = ARRAY_NAMES if status["state"] == "done" else ()
        return status, {name: self._api.call("GET", f"{path}/{name}").body for name in names}

    def _load_site(self, dataset: str, site: str, batches: tuple[Batch, ...]) -> None:
        stored = self._contents[dataset].get(site, ())
        first_index = len(stored) if batches[: len(stored)] == stored else 0
        for index, batch in enumerate(batches[first_index:], first_index):
            options = ["--dataset", dataset, *(["--replace"] if index == 0 else [])]
            if (result := try_ingest(self._workload, self._config_path, batch, *options))["exit_status"] != 0:
                raise RuntimeError(f"the reference ingest of {batch} failed: {result}")
        self._contents[dataset][site] = batches


def compute_squared_distances(points: Matrix, centers: Matrix) -> Matrix:
    norms = np.einsum("ij,ij->i", points, points)
    return np.asarray(norms[:, None] - 2 * (points @ centers.T) + np.square(centers).sum(axis=1))


def fit_centers(points: Matrix, weights: Matrix, centers: Matrix) -> Matrix:
    """Runs weighted Lloyd iterations, which adapt the centers to the coreset's sampling error."""
    for _ in range(3):
        labels = compute_squared_distances(points, centers).argmin(axis=1)
        memberships = (labels == np.arange(len(centers))[:, None]) * weights
        memberships = memberships[memberships.any(axis=1)]
        centers = memberships @ points / memberships.sum(axis=1, keepdims=True)
    return centers


def compute_cost_error(workload: Workload, job: Job, batches: SiteBatches, files: Mapping[str, bytes]) -> float:
    """Returns the largest relative difference between the coreset's cost and the rows' over several center sets."""
    points, weights, centers = (np.load(io.BytesIO(files[name])).astype(np.float64) for name in ARRAY_NAMES)
    rows = np.concatenate(
        [workload.generate_rows(batch) for site in batches for batch in batches[site]], dtype=np.float64
    )
    k = job.parameters["k"]
    random_rows = workload.make_random("probe", job.parameters["seed"]).choice(rows, k, replace=False)
    planted_centers = workload.generate_centers(job.parameters["dataset"])[:k]
    center_sets = [centers, centers[::2], centers[:1], planted_centers, random_rows]
    center_sets += [fit_centers(points, weights, start) for start in (centers, random_rows)]
    errors = []
    for center_set in center_sets:
        cost = compute_squared_distances(rows, center_set).min(axis=1).sum()
        errors.append(abs(weights @ compute_squared_distances(points, center_set).min(axis=1) / cost - 1))
    return float(np.max(errors))


def check_against_reference(model: Model, directory: Path, cost_errors: list[float]) -> Iterator[Violation]:
    """Appends each job's cost error to `cost_errors`. `check_history` compares reruns with their originals."""
    with LocalCluster(directory, model.workload.sites, ["--threads", 2]) as cluster:
        reference = ReferenceCluster(model.workload, cluster)
        for job in model.jobs.values():
            if job.submit.arguments["original_job_id"] or not job.get_results():
                continue
            result = job.get_results()[0]
            if (batches := model.find_batches(job, result["report"])) is None:
                continue
            # `check_history` reports a version list that omits a site.
            missing_sites = [site for site in model.workload.sites if site not in batches]
            status, files = reference.run_job(job.parameters | {"excluded_sites": missing_sites}, batches)
            prefix = f"job_id={job.job_id}, parameters={job.parameters}"
            if compute_digests(files) != result["digests"]:
                outcome = f"state={status['state']}, error={status['error']}, result={status['result']}"
                yield Violation(
                    "fault_free_identical", f"{prefix}: the arrays differ from a fault-free run's ({outcome})"
                )
                continue
            if status["budget"] != result["report"]["budget"]:
                yield Violation(
                    "byte_budget", f"{prefix}: budget={result['report']['budget']}, expected {status['budget']}"
                )
            cost_errors.append(compute_cost_error(model.workload, job, batches, files))
            if not cost_errors[-1] <= job.parameters["epsilon"]:
                yield Violation("cost_error", f"{prefix}: cost_error={cost_errors[-1]}")
