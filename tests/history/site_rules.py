"""The rules for what jobs leave at the sites: labels and pins."""

from collections.abc import Iterator

from history.model import Job, Model
from history.operations import Operation, Violation

DISK_SWAP_ACTIONS = ("old_disk", "empty_disk")
PURGE_SECONDS = 90  # Covers the longest interval between retries of a release.


def list_site_faults(model: Model, site: str, actions: tuple[str, ...]) -> list[Operation]:
    faults = model.get_operations("fault")
    return [fault for fault in faults if fault.arguments["target"] == site and fault.arguments["action"] in actions]


def is_disk_replaced(model: Model, job: Job, site: str) -> bool:
    """Whether the site's disk was swapped during the job, or was replaced for good afterward."""
    final = job.get_final_observation()
    return any(
        fault.end > job.submit.start and (fault.arguments["is_accepted"] or final is None or fault.start < final.end)
        for fault in list_site_faults(model, site, DISK_SWAP_ACTIONS)
    )


def check_label_exports(model: Model, job: Job) -> Iterator[Violation]:
    """Exactly the done `assign` jobs have labels, at every site whose disk was not replaced."""
    if job.kind != "assign" or job.deletion or (final := job.get_final_observation()) is None:
        return
    exports = model.get_label_exports(job)
    if final.result["body"]["state"] != "done":
        if sites := [site for site, export in exports.items() if "digest" in export]:
            yield Violation("labels_durable", f"the job is not done, but sites={sites} exported labels")
        return
    for site in sorted(set(model.workload.sites) - set(job.parameters["excluded_sites"])):
        if "digest" not in exports.get(site, {}) and not is_disk_replaced(model, job, site):
            yield Violation("labels_durable", f"site={site} exported no labels: {exports.get(site)}")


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
        # A release is not synced, and reaches only the disk that the site has at that time.
        may_miss_release = bool(list_site_faults(model, site, (*DISK_SWAP_ACTIONS, "power_loss")))
        for key, kinds in (("pin_count", ("cluster", "assign")), ("label_file_count", ("assign",))):
            owners = [job for job in jobs if job.kind in kinds]
            min_count = sum(not job.deletion and not is_disk_replaced(model, job, site) for job in owners)
            count = inventory.result[key]
            if count < min_count:
                yield Violation("done_retained", f"site={site}: {key}={count}, expected at least {min_count}")
            if count > len(owners) and not may_miss_release:
                yield Violation("released", f"site={site}: {key}={count}, expected at most {len(owners)}")
