"""The rules for what jobs leave at the sites: labels and pins."""

from collections.abc import Iterable, Iterator

from history.model import Job, Model
from history.operations import Operation, Violation
from history.site_audit import PURGE_SECONDS
from history.workload import Batch

DISK_SWAP_ACTIONS = ("old_disk", "empty_disk")


def list_site_faults(model: Model, site: str, actions: tuple[str, ...]) -> list[Operation]:
    faults = model.get_operations("fault")
    return [fault for fault in faults if fault.arguments["target"] == site and fault.arguments["action"] in actions]


def is_disk_replaced(model: Model, job: Job, site: str) -> bool:
    """Whether the site's disk was swapped during the job, or its machine was lost."""
    final = job.get_final_observation()
    return bool(list_site_faults(model, site, ("destroy",))) or any(
        fault.end > job.submit.start and (final is None or fault.start < final.end)
        for fault in list_site_faults(model, site, DISK_SWAP_ACTIONS)
    )


def has_purged_rows(model: Model, job: Job, site: str) -> bool:
    return any(batch.site == site for batch in model.list_job_batches(job) & model.list_purged_batches())


def list_ingests(model: Model, holder: str, batch: Batch) -> list[Operation]:
    return [
        ingest
        for ingest in model.get_operations("change", "copy")
        if (ingest.arguments["holder"], ingest.arguments["is_drop"]) == (holder, False)
        and Batch(**ingest.arguments["batch"]) == batch
    ]


def has_job_rows(model: Model, job: Job, site: str, holder: str) -> bool:
    """Whether `holder` had the job's partitions of `site` when they were selected, and still exists."""
    start = model.find_root_job(job).submit.start - model.workload.clock_tolerance_seconds
    batches = [batch for batch in model.list_job_batches(job) if batch.site == site]
    return (
        bool(batches)
        and not list_site_faults(model, holder, ("destroy",))
        and has_ingested(model, holder, batches, start)
    )


def has_ingested(model: Model, holder: str, batches: Iterable[Batch], end: float) -> bool:
    """Whether an ingest of each batch was acknowledged before the Unix time `end`."""
    return all(
        any(ingest.result.get("exit_status") == 0 and ingest.end < end for ingest in list_ingests(model, holder, batch))
        for batch in batches
    )


def check_label_exports(model: Model, job: Job) -> Iterator[Violation]:
    """Exactly the done `assign` jobs have labels, at every site whose disk was not replaced nor its rows purged."""
    if job.kind != "assign" or job.deletion or (final := job.get_final_observation()) is None:
        return
    exports = model.get_label_exports(job)
    if final.result["body"]["state"] != "done":
        if sites := [site for site, export in exports.items() if "digest" in export]:
            yield Violation("labels_durable", f"the job is not done, but sites={sites} exported labels")
        return
    for site in sorted(set(model.workload.sites) - set(job.parameters["excluded_sites"])):
        entries = final.result["body"]["serving_holders"]
        holders = next((entry["holders"] for entry in entries if entry["site"] == site), [site])
        exporters = {holder for (name, holder), export in exports.items() if name == site and "digest" in export}
        if has_purged_rows(model, job, site):
            if exporters:
                yield Violation("purge_erases", f"holders={exporters} exported labels of purged rows of site={site}")
            continue
        file_holders = {holder for holder in exporters if not exports[site, holder]["output"]["is_recomputed"]}
        if file_holders.isdisjoint(holders) and not any(is_disk_replaced(model, job, holder) for holder in holders):
            results = {holder: exports.get((site, holder)) for holder in holders}
            yield Violation("labels_durable", f"site={site} has no label file at its serving holders: {results}")
        for holder in set(model.workload.list_holders(site)) - exporters:
            if has_job_rows(model, job, site, holder):
                yield Violation("labels_follow", f"holder={holder} of site={site}: {exports.get((site, holder))}")


def is_purged(model: Model, job: Job, unix_seconds: float) -> bool:
    """Whether the job and all that may depend on it were deleted long enough before `unix_seconds`."""
    dependents = [other for other in model.jobs.values() if any(job is item for item in model.list_ancestors(other))]
    return all(other.deletion and other.deletion.end + PURGE_SECONDS < unix_seconds for other in (job, *dependents))


def check_inventories(model: Model) -> Iterator[Violation]:
    """Each done job keeps its pins and label files until it is deleted, and no other job leaves any."""
    for inventory in model.get_operations("inventory"):
        site = inventory.arguments["site"]
        jobs = [
            job
            for job in model.jobs.values()
            if not (job.deletion and is_purged(model, job, inventory.start))
            for result in job.get_results()[:1]
            if any(record["site"] == site and record["row_count"] for record in result["report"]["versions"])
        ]
        for key, kinds in (("pin_count", ("cluster", "assign")), ("label_file_count", ("assign",))):
            owners = [job for job in jobs if job.kind in kinds]
            kept = [job for job in owners if not job.deletion]
            if key == "label_file_count":
                kept = [
                    job for job in kept if not (is_disk_replaced(model, job, site) or has_purged_rows(model, job, site))
                ]
            # Either holder may have served a job; `labels_durable` and reruns cover such sites.
            min_count = 0 if key == "label_file_count" and site in model.workload.replicas else len(kept)
            count = inventory.result[key]
            if count < min_count:
                yield Violation("done_retained", f"site={site}: {key}={count}, expected at least {min_count}")
            if count > len(owners):
                yield Violation("released", f"site={site}: {key}={count}, expected at most {len(owners)}")
