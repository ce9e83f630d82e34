"""The rules for ranges of partitions, the catalog and replicas."""

import re
from collections.abc import Iterator

from history.model import ENVIRONMENT_EXIT_STATUSES, Job, Model
from history.operations import Operation, Violation
from history.partitions import select_partitions, should_register
from history.site_rules import DISK_SWAP_ACTIONS, has_ingested, list_ingests, list_site_faults
from history.workload import DAILY_DATASET, Batch


def is_lateness_justified(model: Model, final: Operation) -> bool:
    """Whether the refusal names partitions, and their sites lacked them in the second before it."""
    status = final.result["body"]
    unix_seconds, tolerance = status["finish_unix_ms"] / 1000, model.workload.clock_tolerance_seconds
    claims = re.findall(r"(\S+) lacks partition=([\w-]+)", status["error"]["message"])
    return bool(claims) and all(
        any(
            all(batch.partition != name for batch in version.batches)
            for version in model.list_versions(DAILY_DATASET, site, unix_seconds - 1, unix_seconds + tolerance)
        )
        for site, name in claims
    )


def may_lack_holders(model: Model, job: Job, final: Operation, site: str) -> bool:
    """Whether a fault hit one holder's rows, and no other holder surely had the job's partitions of the site."""
    root_job = model.find_root_job(job)
    start = root_job.submit.start - model.workload.clock_tolerance_seconds
    versions = model.list_versions(DAILY_DATASET, site, start, root_job.get_pinning_end())
    batches = {batch for version in versions for batch in select_partitions(version.batches, job.parameters)}

    intact_holders = []
    for holder in model.workload.list_holders(site):
        faults = list_site_faults(model, holder, (*DISK_SWAP_ACTIONS, "damage_rows", "destroy"))
        faults = [fault for fault in faults if fault.start < final.end]
        if any(fault.end > job.submit.start or fault.arguments["action"] == "destroy" for fault in faults):
            continue
        intact_holders.append(holder)
        if has_ingested(model, holder, batches, start):
            return False
    return intact_holders != model.workload.list_holders(site)


def check_serving_holders(model: Model, job: Job) -> Iterator[Violation]:
    """A holder that answered had ingested every selected partition in its pinned revision."""
    for result in job.get_results()[:1]:
        end = result["report"]["finish_unix_ms"] / 1000 + model.workload.clock_tolerance_seconds
        for entry in result["report"]["serving_holders"]:
            for batch in (batch for batch in model.list_job_batches(job) if batch.site == entry["site"]):
                for holder in entry["holders"]:
                    if not any(ingest.start < end for ingest in list_ingests(model, holder, batch)):
                        yield Violation("serving_holders", f"holder={holder} answered without {batch}")


def check_catalog(model: Model) -> Iterator[Violation]:
    """After the faults, the catalog has every acknowledged change, and each listed holder has the partition."""
    for copy in model.get_operations("copy"):
        if copy.result.get("exit_status") not in (0, *ENVIRONMENT_EXIT_STATUSES):
            yield Violation("ingest_refused", f"{copy.arguments}: {copy.result}")
    for search in model.get_operations("search"):
        holder = search.arguments["holder"]
        for site, records in search.result.get("catalog", {}).items():
            batches = tuple(Batch(**record["batch"]) for record in records)
            if batches != (expected := model.versions[DAILY_DATASET, site][-1].batches):
                yield Violation("catalog_durable", f"site={site} has {batches}, expected {expected}")
            for batch, record in zip(batches, records, strict=True):
                key = "registered_markers" if should_register(model.workload, holder, batch) else "markers"
                if holder in record["holders"] and model.workload.make_marker(batch) not in search.result[key]:
                    yield Violation("catalog_holders", f"holder={holder} is listed for {batch}, but lacks it")
