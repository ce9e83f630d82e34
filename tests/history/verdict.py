"""The offline check of a directory of histories."""

import tempfile
from collections import Counter
from pathlib import Path

from history.catalog.record import Record
from history.catalog.run import HISTORY_NAME
from history.catalog.verdict import check_record
from history.fleet.rules import check_fleet_record
from history.fleet.run import HISTORY_NAME as FLEET_HISTORY_NAME
from history.model import Model
from history.operations import Json, Operation, Verdict, read_operations
from history.reference import Measurements, check_against_reference
from history.rules import check_history
from history.workload import read_workload


def read_model(history_directory: Path) -> Model:
    """Reads `workload.json` and merges every `.history` file in or below the directory."""
    workload = read_workload(history_directory / "workload.json")
    return Model(workload, read_operations(history_directory.rglob("*.history")))


def check_directory(history_directory: Path) -> Verdict:
    if (path := history_directory / HISTORY_NAME).exists():
        return check_record(Record(read_operations([path])))
    if (path := history_directory / FLEET_HISTORY_NAME).exists():
        return check_fleet_record(Record(read_operations([path])))
    model = read_model(history_directory)
    measurements = Measurements()
    with tempfile.TemporaryDirectory(prefix="coreset-reference-") as directory:
        violations = [*check_history(model), *check_against_reference(model, Path(directory, "cluster"), measurements)]
    return Verdict(list(dict.fromkeys(violations)), summarize_history(model, measurements))


def count_faults_by_step(jobs: list[Json], faults: list[Operation]) -> Counter[str]:
    """Counts the faults that began during each step."""
    return Counter(
        step["step"]
        for job in jobs
        for step in job["steps"]
        for fault in faults
        if step["start_seconds"] <= fault.start - job["submit_unix_ms"] / 1000 <= (step["end_seconds"] or 0)
    )


def classify_job(job: Json) -> str:
    if job["rerun"] is not None:
        return "rerun"
    return "warm_start" if job["kind"] == "cluster" and job["parameters"]["warm_start_job_id"] else str(job["kind"])


def summarize_history(model: Model, measurements: Measurements) -> Json:
    """Shows what the run covered."""
    faults = model.get_operations("fault")
    finals = [final.result["body"] for job in model.jobs.values() if (final := job.get_final_observation())]
    done_jobs = [job for job in finals if job["result"]]
    encoded_jobs = [job for job in done_jobs if job["job_id"] in measurements.encoded_job_ids]
    float64_jobs = [job for job in done_jobs if job["job_id"] in measurements.float64_job_ids]
    takeover_seconds: dict[str, list[float]] = {}
    for fault in faults:
        if "takeover_seconds" in fault.result:
            takeover_seconds.setdefault(fault.arguments["action"], []).append(
                round(fault.result["takeover_seconds"], 1)
            )
    return {
        "job_count": len(model.jobs),
        "outcomes": Counter(job["state"] + (f" ({job['error']['code']})" if job["error"] else "") for job in finals),
        "done_kinds": Counter(map(classify_job, done_jobs)),
        "done_standardized_count": sum(job["parameters"]["standardize"] for job in done_jobs),
        "done_cosine_count": sum(job["parameters"]["metric"] == "cosine" for job in done_jobs),
        "export_exit_statuses": Counter(export.result.get("exit_status") for export in model.get_operations("export")),
        "deleted_job_count": sum(job.deletion is not None for job in model.jobs.values()),
        "done_with_zero_vectors_count": sum(bool(job["result"]["zero_vector_count"]) for job in done_jobs),
        "done_encoded_count": len(encoded_jobs),
        "done_encoded_with_retries_count": sum(job["bytes_are_upper_bound"] for job in encoded_jobs),
        "done_float64_kinds": Counter(map(classify_job, float64_jobs)),
        "done_with_cached_rows_count": sum(bool(job["result"]["reuse"]["row_count"]) for job in encoded_jobs),
        "done_with_replica_count": sum(bool(job["serving_holders"]) for job in done_jobs),
        "purge_count": len({purge.batches[-1] for purge in model.purges}),
        "done_with_purged_samples_count": sum(map(bool, measurements.purged_batches.values())),
        "erased_job_count": len(
            {job_id for erasure in model.get_operations("erase") for job_id in erasure.result["job_ids"]}
        ),
        "max_chain_length": max((len(list(model.list_ancestors(job))) for job in model.jobs.values()), default=0),
        "version_count": sum(len(versions) - 1 for versions in model.versions.values()),
        "ingest_exit_statuses": Counter(
            ingest.result.get("exit_status") for ingest in model.get_operations("ingest", "change", "copy")
        ),
        "faults": Counter(f"{fault.arguments['action']} {fault.arguments['role']}" for fault in faults),
        "faults_by_step_of_done_jobs": count_faults_by_step(done_jobs, faults),
        "faults_by_step_of_encoded_jobs": count_faults_by_step(encoded_jobs, faults),
        "faults_by_step_of_float64_jobs": count_faults_by_step(float64_jobs, faults),
        "max_budget_fraction": max(
            (job["bytes"]["total"] / job["budget"]["total"] for job in done_jobs if job["kind"] != "recluster"),
            default=None,
        ),
        "takeover_seconds": takeover_seconds,
        "reference_job_count": len(measurements.accuracies),
        "max_cost_error": max((accuracy.cost_error for accuracy in measurements.accuracies), default=None),
        "max_cost_ratio": max((accuracy.cost_ratio for accuracy in measurements.accuracies), default=None),
    }
