"""The rules for purges: what they refuse, what they list, and what remains of their rows."""

from collections.abc import Iterator, Sequence

import numpy as np

from history.analytics import Matrix, RowTransform
from history.model import Job, Model
from history.operations import Operation, Violation
from history.partitions import select_partitions
from history.workload import REVISED_ROW_COUNT, Batch

# Of the squared distance between the closest two distinct rows. Quantization and calibration move a row far less.
MAX_SAMPLE_DISTANCE_RATIO = 0.25


def is_purge_refusal_justified(model: Model, job: Job, final: Operation) -> bool:
    message = final.result["body"]["error"]["message"]
    tolerance = model.workload.clock_tolerance_seconds
    return any(
        batch.partition in message and f"site={batch.site}" in message
        for purge in model.purges
        if purge.start < final.end + tolerance and purge.end + tolerance > model.find_root_job(job).submit.start
        for batch in select_partitions(purge.batches, job.parameters)
    )


def check_purges(model: Model) -> Iterator[Violation]:
    tolerance = model.workload.clock_tolerance_seconds
    for purge in model.purges:
        site_batches = {batch for batch in model.list_purged_batches(purge.end) if batch.site == purge.batches[0].site}
        for job in model.jobs.values():
            if not (batches := model.list_job_batches(job)):
                continue
            subject = f"job_id={job.job_id} and the purge of {purge.batches[-1]}"
            is_listed = job.job_id in purge.affected_job_ids
            if is_listed and not batches & site_batches:
                yield Violation("purge_lists", f"{subject}: the job is listed, but has no purged rows of the site")
            if batches.isdisjoint(purge.batches):
                continue
            report = job.get_results()[0]["report"]
            if job.kind != "recluster" and report["finish_unix_ms"] / 1000 > purge.end + tolerance:
                yield Violation("purge_refuses", f"{subject}: the job was done after the purge")
            is_deleted = job.deletion and job.deletion.start < purge.end + tolerance
            may_be_later = job.kind == "recluster" and job.submit.end + tolerance > purge.start
            if not (is_listed or is_deleted or may_be_later):
                yield Violation("purge_lists", f"{subject}: the job has the rows, but is not listed")
    for search in model.get_operations("search"):
        for batch in model.list_purged_batches(search.start):
            is_stored = model.workload.make_marker(batch) in search.result.get("markers", ())
            if is_stored and batch.site in search.arguments["sites"]:
                yield Violation("purge_erases", f"holder={search.arguments['holder']} has rows or IDs of {batch}")


def find_sampled_batches(model: Model, transform: RowTransform, points: Matrix) -> list[Batch]:
    """Returns the purged batches that have an erased row among `points`, which are decoded and transformed."""
    batches = []
    squared_norms = (points**2).sum(axis=1)
    for batch in model.list_purged_batches():
        rows = transform.apply(model.workload.generate_rows(batch)[-REVISED_ROW_COUNT:].astype(np.float64))
        row_norms = (rows**2).sum(axis=1)
        row_distances = row_norms[:, None] + row_norms - 2 * rows @ rows.T
        np.fill_diagonal(row_distances, np.inf)
        point_distances = row_norms + (squared_norms - 2 * rows @ points.T).min(axis=1)
        if point_distances.min() < MAX_SAMPLE_DISTANCE_RATIO * row_distances.min():
            batches.append(batch)
    return batches


def check_erasure(model: Model, job: Job, sampled_batches: Sequence[Batch]) -> Iterator[Violation]:
    """No job that remains after the documented procedure has a purged row in its coreset or among its centers."""
    erased_job_ids = {job_id for erasure in model.get_operations("erase") for job_id in erasure.result["job_ids"]}
    if sampled_batches and not job.deletion and job.job_id not in erased_job_ids:
        yield Violation("purge_complete", f"the job remains, and its arrays hold rows of {sampled_batches}")
