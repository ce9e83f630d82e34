"""The rules that need the rows: identity with a fault-free run, the encodings, the analytics and the accuracy."""

import io
import uuid
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from urllib.parse import quote

import numpy as np

from history.accuracy import Accuracy, check_accuracy, measure_accuracy
from history.analytics import Matrix, RowTransform, check_assignment, check_drift, check_transform, is_float32
from history.api import ARRAY_NAMES, ApiClient
from history.byte_rules import check_encodings
from history.ingest_client import try_ingest
from history.job_client import compute_digests
from history.labels import Labels, try_export_labels
from history.local_cluster import LocalCluster
from history.model import Job, Model
from history.operations import Json, Violation
from history.programs import try_command
from history.purge_rules import check_erasure, find_sampled_batches
from history.rules import DETERMINISTIC_REPORT_KEYS
from history.workload import DATASETS, Batch, Workload

SiteBatches = Mapping[str, tuple[Batch, ...]]


@dataclass
class Measurements:
    """What the check has measured, for the summary."""

    accuracies: list[Accuracy] = field(default_factory=list)
    encoded_job_ids: set[str] = field(default_factory=set)
    float64_job_ids: set[str] = field(default_factory=set)  # Their centers lie between float32 values.
    purged_batches: dict[str, list[Batch]] = field(default_factory=dict)  # By job ID, those found in its arrays.


def has_plan_source(report: Json) -> bool:
    """Whether the job was allowed to inherit a plan."""
    return bool(report["plan"]["is_inherited"] or report["plan"]["renewal_reason"])


class ReferenceCluster:
    """Replays version lists and jobs on a cluster that has no faults and no concurrent clients."""

    def __init__(self, workload: Workload, cluster: LocalCluster) -> None:
        self._workload = workload
        self._config_path = cluster.config_path
        self._api = ApiClient(cluster.config_path)
        self.job_ids: dict[str, str] = {}  # From the history's job ID to this cluster's.
        self._contents: dict[str, dict[str, tuple[Batch, ...]]] = {}

    def run_job(self, job: Job, batches: SiteBatches) -> tuple[Json, dict[str, bytes]]:
        """Returns the job's report and arrays, or its status and no arrays if it is not done."""
        if job.source_job_id:
            request = job.submit.arguments["body"].copy()
            if job.kind == "assign":
                request["site_timeout_seconds"] = self._workload.site_timeout_seconds
            path = f"/v1/jobs/{self.job_ids[job.source_job_id]}/{job.kind}"
        else:
            request, path = self._load_job_input(job, batches), "/v1/jobs"
            if start_job_id := job.get_results()[0]["report"]["start_job_id"]:
                request["warm_start_job_id"] = self.job_ids[start_job_id]
        status = self._api.run_job(path, request)
        if (
            job.kind == "cluster"
            and status["state"] == "done"
            and not has_plan_source(job.get_results()[0]["report"])
            and has_plan_source(self._fetch_report(status))
        ):
            # A purge had ended the inheritance. Here, an `assign` job passes on the centers without the plan.
            assign_path = f"/v1/jobs/{request['warm_start_job_id']}/assign"
            request["warm_start_job_id"] = self._api.run_job(assign_path, {})["job_id"]
            status = self._api.run_job(path, request)
        if job.kind == "cluster" and status["state"] == "done" and status["result"]["reuse"]["row_count"]:
            status = self._api.run_job(f"/v1/jobs/{status['job_id']}/rerun", {})  # A rerun uses no cached rows.
        self.job_ids[job.job_id] = status["job_id"]
        if status["state"] != "done":
            return status, {}
        return self._fetch_report(status), {name: self.fetch_file(job.job_id, name) for name in ARRAY_NAMES}

    def _fetch_report(self, status: Json) -> Json:
        return self._api.call("GET", f"/v1/jobs/{status['job_id']}/report.json").parse_json()

    def fetch_file(self, job_id: str, name: str) -> bytes:
        return self._api.call("GET", f"/v1/jobs/{self.job_ids[job_id]}/{name}").body

    def export_labels(self, job_id: str, site: str) -> Labels:
        result, labels = try_export_labels(self._config_path, self.job_ids[job_id], site, site)
        if labels is None:
            raise RuntimeError(f"the reference export of job_id={job_id} at site={site} failed: {result}")
        return labels

    def _load_job_input(self, job: Job, batches: SiteBatches) -> Json:
        """Returns the body of the submit request."""
        parameters, versions = job.parameters, job.get_results()[0]["report"]["versions"]
        names = {version["site"]: [item["name"] for item in version["partitions"] or ()] for version in versions}
        # An ingest cannot empty a site, so each set of empty sites has its own dataset.
        dataset = " ".join([parameters["dataset"], *(site for site in batches if not batches[site])])
        self._contents.setdefault(dataset, {})
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(partial(self._load_site, dataset, names), batches.keys(), batches.values()))
        return parameters | {
            "dataset": dataset,
            "allow_empty_sites": not all(batches.values()),
            "site_timeout_seconds": self._workload.site_timeout_seconds,
            # `check_history` reports a version list that omits a site.
            "excluded_sites": [site for site in self._workload.sites if site not in batches],
        }

    def _load_site(self, dataset: str, names: dict[str, list[str]], site: str, batches: tuple[Batch, ...]) -> None:
        stored = self._contents[dataset].get(site, ())
        if self._workload.has_nights:
            for batch in set(batches) - set(stored):
                self._ingest_batch(dataset, batch, "--partition", batch.partition)
            self._contents[dataset][site] = tuple({batch.day: batch for batch in (*stored, *batches)}.values())
            return
        first_index = len(stored) if batches[: len(stored)] == stored else 0
        for index, batch in enumerate(batches[first_index:], first_index):
            self._ingest_batch(dataset, batch, *(["--replace"] if index == 0 else []))
            if len(names[site]) == len(batches):
                self._advance_name(dataset, batch, names[site][index])
        self._contents[dataset][site] = batches

    def _advance_name(self, dataset: str, batch: Batch, expected_name: str) -> None:
        """Appends `batch` again, and drops its previous copy, until it has the name that it had in the history.

        A row's identity includes that name, whose number also counts the history's appends that no job has read.
        """
        while True:
            sites = self._api.call("GET", f"/v1/datasets/{quote(dataset)}/partitions").parse_json()["sites"]
            partitions = next(site["partitions"] for site in sites if site["site"] == batch.site)
            name = max(partition["name"] for partition in partitions)
            if name >= expected_name:
                return
            self._ingest_batch(dataset, batch)
            options = ("--config", self._config_path, "--site", batch.site, "--dataset", dataset)
            result = try_command("drop-partition", name, *options, "--key", uuid.uuid4().hex)
            if result["exit_status"] != 0:
                raise RuntimeError(f"the reference drop of partition={name} at site={batch.site} failed: {result}")

    def _ingest_batch(self, dataset: str, batch: Batch, *options: str) -> None:
        # Without a new key, a return to earlier contents counts as a late retry.
        options = ("--dataset", dataset, "--key", uuid.uuid4().hex, *options)
        result = try_ingest(self._workload, self._config_path, batch, *options)
        if result["exit_status"] != 0:
            raise RuntimeError(f"the reference ingest of {batch} failed: {result}")


def load_matrix(content: bytes) -> Matrix:
    return np.asarray(np.load(io.BytesIO(content)), dtype=np.float64)


def check_against_reference(model: Model, directory: Path, measurements: Measurements) -> Iterator[Violation]:
    """`check_history` compares reruns with their originals."""
    # The result must depend neither on the thread count nor on the instruction set.
    environment = {"CORESET_INSTRUCTION_SET": "avx2"}
    with LocalCluster(directory, model.workload.sites, ["--threads", 3], environment=environment) as cluster:
        reference = ReferenceCluster(model.workload, cluster)
        for job in model.jobs.values():
            for violation in check_job(model, reference, job, measurements):
                yield Violation(
                    violation.rule, f"job_id={job.job_id}, parameters={job.parameters}: {violation.message}"
                )


def check_job(model: Model, reference: ReferenceCluster, job: Job, measurements: Measurements) -> Iterator[Violation]:
    if not job.get_results():
        return
    result = job.get_results()[0]
    report = result["report"]
    earlier_job_id = report["start_job_id"]
    input_job_id = job.get_parent_job_id() or earlier_job_id
    # `check_history` reports an unknown version, and so explains every job that is skipped here.
    if (batches := model.find_batches(job, report)) is None or (input_job_id and input_job_id not in reference.job_ids):
        return
    is_rerun = bool(job.submit.arguments["original_job_id"])
    if is_rerun:
        reference.job_ids[job.job_id] = reference.job_ids[job.submit.arguments["original_job_id"]]
        for job_ids in (measurements.encoded_job_ids, measurements.float64_job_ids):
            if job.submit.arguments["original_job_id"] in job_ids:
                job_ids.add(job.job_id)
        purged_batches = measurements.purged_batches[job.submit.arguments["original_job_id"]]
    else:
        expected_report, files = reference.run_job(job, batches)
        if compute_digests(files) != result["digests"]:
            outcome = f"error={expected_report.get('error')}, digest={expected_report.get('digest')}"
            yield Violation("fault_free_identical", f"the arrays differ from a fault-free run's ({outcome})")
            del reference.job_ids[job.job_id]
            return
        if report["drift"]:  # `check_drift` verifies these, which differ if the reference started from an `assign` job.
            expected_report["drift"]["previous_cluster_sizes"] = report["drift"]["previous_cluster_sizes"]
        if job.kind == "cluster" and expected_report["reuse"]["row_count"]:
            yield Violation("row_cache", f"the reference's rerun has reuse={expected_report['reuse']}, expected none")
        if keys := [key for key in DETERMINISTIC_REPORT_KEYS if report[key] != expected_report[key]]:
            yield Violation("fault_free_identical", f"the report differs from a fault-free run's in {keys}")
        if report["budget"] != expected_report["budget"]:
            yield Violation("byte_budget", f"budget={report['budget']}, expected {expected_report['budget']}")
        dataset = DATASETS[job.parameters["dataset"]]
        if job.kind == "cluster" and dataset.is_encoded:
            if not (violations := list(check_encodings(expected_report))):
                measurements.encoded_job_ids.add(job.job_id)
            elif report["point_count"] >= dataset.row_count / 2:  # A much smaller version may travel exactly.
                yield from violations
        points = np.concatenate([load_matrix(files[name]) for name in ("coreset_points.npy", "centers.npy")])
        purged_batches = find_sampled_batches(model, RowTransform.from_report(report), points)
    measurements.purged_batches[job.job_id] = purged_batches
    yield from check_erasure(model, job, purged_batches)
    labels = {site: reference.export_labels(job.job_id, site) for site in batches if job.kind == "assign"}
    for (site, _), export in model.get_label_exports(job).items():
        if site in labels and "digest" in export and export["digest"] != labels[site].compute_digest():
            yield Violation("labels_identical", f"the labels of site={site} differ from a fault-free run's")
    if is_rerun:
        return
    workload = model.workload
    rows = np.concatenate(
        [workload.generate_rows(batch) for site in batches for batch in batches[site]], dtype=np.float64
    )
    transform = RowTransform.fit(rows, job.parameters)
    centers = load_matrix(files["centers.npy"])
    yield from check_transform(transform, report, centers)
    if not is_float32(centers):
        measurements.float64_job_ids.add(job.job_id)
    elif DATASETS[job.parameters["dataset"]].has_times and transform.mean is None and not transform.is_cosine:
        yield Violation("float64_centers", f"center times={centers[:, 0]}, expected some between float32 values")
    if job.kind == "assign":
        ids = np.concatenate([workload.list_row_ids(site_batches) for site_batches in batches.values()])
        yield from check_assignment(transform, report, rows, ids, centers, Labels.concatenate(labels.values()))
        return
    rows = transform.apply(rows[transform.find_usable_rows(rows)])
    if earlier_job_id:
        earlier_report = model.jobs[earlier_job_id].get_results()[0]["report"]
        earlier_centers = load_matrix(reference.fetch_file(earlier_job_id, "centers.npy"))
        yield from check_drift(transform, report, rows, centers, earlier_report, earlier_centers)
    planted_centers = transform.apply(workload.generate_centers(job.parameters["dataset"]))
    arrays = tuple(load_matrix(files[name]) for name in ARRAY_NAMES)
    measurements.accuracies.append(measure_accuracy(job, report, rows, planted_centers, arrays))
    yield from check_accuracy(job, measurements.accuracies[-1])
