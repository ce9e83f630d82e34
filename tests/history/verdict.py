"""The offline check of a directory of histories."""

import tempfile
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from history.model import Model
from history.operations import Json, Violation, read_operations
from history.reference import check_against_reference
from history.rules import check_history
from history.workload import read_workload


@dataclass(frozen=True)
class Verdict:
    violations: list[Violation]
    summary: Json


def read_model(history_directory: Path) -> Model:
    """Reads `workload.json` and merges every `.history` file in or below the directory."""
    workload = read_workload(history_directory / "workload.json")
    return Model(workload, read_operations(history_directory.rglob("*.history")))


def check_directory(history_directory: Path) -> Verdict:
    model = read_model(history_directory)
    cost_errors: list[float] = []
    with tempfile.TemporaryDirectory(prefix="coreset-reference-") as directory:
        violations = [*check_history(model), *check_against_reference(model, Path(directory, "cluster"), cost_errors)]
    summary = summarize_history(model)
    summary |= {"reference_job_count": len(cost_errors), "max_cost_error": max(cost_errors, default=None)}
    return Verdict(list(dict.fromkeys(violations)), summary)


def summarize_history(model: Model) -> Json:
    """Shows what the run covered."""
    faults = model.get_operations("fault")
    finals = [final.result["body"] for job in model.jobs.values() if (final := job.get_final_observation())]
    done_jobs = [job for job in finals if job["result"]]
    takeover_seconds: dict[str, list[float]] = {}
    for fault in faults:
        if "takeover_seconds" in fault.result:
            takeover_seconds.setdefault(fault.arguments["action"], []).append(
                round(fault.result["takeover_seconds"], 1)
            )
    return {
        "job_count": len(model.jobs),
        "outcomes": Counter(job["state"] + (f" ({job['error']['code']})" if job["error"] else "") for job in finals),
        "done_kinds": Counter(job["kind"] for job in done_jobs),
        "done_warm_start_count": sum(
            job["kind"] == "cluster" and bool(job["parameters"]["warm_start_job_id"]) for job in done_jobs
        ),
        "done_standardized_count": sum(job["parameters"]["standardize"] for job in done_jobs),
        "done_cosine_count": sum(job["parameters"]["metric"] == "cosine" for job in done_jobs),
        "export_exit_statuses": Counter(export.result.get("exit_status") for export in model.get_operations("export")),
        "done_rerun_count": sum(job["rerun"] is not None for job in done_jobs),
        "done_sampled_count": sum(
            job["result"]["reservoir_row_count"] < job["result"]["point_count"] for job in done_jobs
        ),
        "version_count": sum(len(versions) - 1 for versions in model.versions.values()),
        "ingest_exit_statuses": Counter(ingest.result.get("exit_status") for ingest in model.get_operations("ingest")),
        "faults": Counter(f"{fault.arguments['action']} {fault.arguments['role']}" for fault in faults),
        "faults_by_step_of_done_jobs": Counter(
            step["step"]
            for job in done_jobs
            for step in job["steps"]
            for fault in faults
            if step["start_seconds"] <= fault.start - job["submit_unix_ms"] / 1000 <= (step["end_seconds"] or 0)
        ),
        "max_budget_fraction": max(
            (job["bytes"]["total"] / job["budget"]["total"] for job in done_jobs if job["kind"] != "recluster"),
            default=None,
        ),
        "takeover_seconds": takeover_seconds,
    }
