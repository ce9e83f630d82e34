"""The offline check of a `fleet` history."""

import math
from collections import Counter
from collections.abc import Iterator

from history.catalog.record import JOB_STORE, Record
from history.catalog.verdict import check_node_exits, count_faults
from history.fleet.batches import (
    COPY_COUNT,
    DIMENSION,
    SITES,
    Batch,
    Contents,
    get_region,
    list_batches,
    make_partition_key,
    parse_partition,
)
from history.fleet.cancellation_client import DATASET as CANCELLATION_DATASET
from history.fleet.change_client import (
    CONFLICT_STATUS,
    FULL_DISK_STATUS,
    INVALID_STATUS,
    NOT_FOUND_STATUS,
    UNAVAILABLE_STATUS,
)
from history.fleet.job_client import EPSILON
from history.operations import Json, Operation, Verdict, Violation

MAX_ROW_DISTANCE = 0.55 * math.sqrt(DIMENSION)  # Above the encodings' noise, and below the distance of two rows.
FAULT_EFFECT_SECONDS = 15  # For how long after a fault's end a request may still fail.


def describe_operation(operation: Operation) -> str:
    arguments = {key: value for key, value in operation.arguments.items() if key != "contents"}
    details = {key: operation.result[key] for key in ("job_id", "error", "stderr") if operation.result.get(key)}
    return f"{operation.kind} {arguments} {details} from {operation.start:.3f} to {operation.end:.3f}"


def list_changes(record: Record, operation: Operation) -> list[Operation]:
    return record.get_operations("change", dataset=operation.arguments["dataset"])


def list_done_jobs(record: Record, **arguments: object) -> list[Operation]:
    return [job for job in record.get_operations("job", **arguments) if job.result["state"] == "done"]


def find_job(record: Record, job_id: str | None) -> Operation | None:
    return next((job for job in list_done_jobs(record) if job.result["job_id"] == job_id), None)


def list_possible_contents(changes: list[Operation], key: str, start: float, end: float) -> list[list[int]]:
    """A partition's changes do not overlap, and each takes effect between its start and its end."""
    changes = [change for change in changes if key in change.arguments["contents"] and change.start < end]
    possible: list[list[int]] = [[]]
    for change in changes:
        possible = [*(possible if change.end > start else []), change.arguments["contents"][key]]
    return possible


def list_erasures(record: Record, dataset: str) -> list[tuple[Operation, set[Batch]]]:
    """Returns each purge and each deletion of the dataset, with the batches that it erases."""
    erasures = []
    earlier: Contents = {}
    for change in record.get_operations("change", dataset=dataset):
        action, contents = change.arguments["action"], change.arguments["contents"]
        if action in ("purge", "delete"):
            keys = list(earlier if action == "delete" else contents)
            erasures.append((change, set(list_batches(dataset, {key: earlier.pop(key) for key in keys}))))
        for key, serial_numbers in contents.items():
            earlier[key] = [*earlier.get(key, ()), *serial_numbers]
    return erasures


def list_job_erasures(record: Record, job: Operation) -> list[Operation]:
    """Returns the commands that erase rows of the done job."""
    dataset = job.arguments["dataset"]
    batches = list_batches(dataset, job.result["contents"])
    return [change for change, erased in list_erasures(record, dataset) if erased.intersection(batches)]


def has_job_store_restore(record: Record, start: float, end: float) -> bool:
    return record.has_restore(JOB_STORE, start, end)


def check_contents(record: Record) -> Iterator[Violation]:
    """Listings and jobs show each acknowledged change once, and nothing that a retry has added or removed."""
    readers = [(job, "pinned_version") for job in list_done_jobs(record, action="cluster")]
    for reader, rule in [*readers, *((listing, "effect_held") for listing in record.get_operations("listing"))]:
        changes, contents = list_changes(record, reader), reader.result["contents"]
        if reader.kind == "job":
            keys = {make_partition_key(site, day) for site in SITES for day in reader.arguments["days"]}
            if keys != contents.keys():
                yield Violation("complete_range", f"{describe_operation(reader)} differs in {keys ^ contents.keys()}")
        else:
            keys = {key for change in changes for key in change.arguments["contents"]} | contents.keys()
        for key in sorted(keys):
            possible = list_possible_contents(changes, key, reader.start, reader.end)
            if (found := contents.get(key, [])) not in possible:
                yield Violation(
                    rule, f"{describe_operation(reader)}: partition={key} has {found}, not one of {possible}"
                )
                break


def check_cancellations(record: Record) -> Iterator[Violation]:
    """In the end, exactly those sites have a cancelled operation's partition whose rows the cancellation reported."""
    for listing in record.get_operations("cancellation_listing"):
        for cancellation in record.get_operations("cancellation"):
            partition = cancellation.arguments["partition"]
            [submission] = record.get_operations("submission", partition=partition)
            # An operation that a restore has failed passes its key to the client's retry.
            if "sites" not in cancellation.result or has_job_store_restore(record, submission.start, submission.end):
                continue
            if (sites := listing.result["sites"].get(partition, [])) != cancellation.result["sites"]:
                yield Violation("cancellation_final", f"{describe_operation(cancellation)}: {sites=} have it")


def check_results(record: Record) -> Iterator[Violation]:
    for job in list_done_jobs(record):
        result = job.result
        conditions = {
            "byte_budget": all(result["bytes"][key] <= limit for key, limit in result["budget"].items()),
            "purge_refuses": all(
                result["finish_unix_ms"] / 1000 < erasure.end for erasure in list_job_erasures(record, job)
            ),
        }
        if source := find_job(record, job.arguments.get("source_job_id")):
            conditions["source_inherited"] = result["contents"] == source.result["contents"]
            if job.arguments["action"] == "rerun":
                conditions["rerun_identical"] = result["digest"] == source.result["digest"]
        else:
            conditions["weight_sum"] = math.isclose(result["weight_sum"], result["row_count"], rel_tol=1e-9)
            conditions["cost_error"] = result["cost_error"] <= EPSILON
            conditions["job_rows"] = (
                result["max_row_distance"] < MAX_ROW_DISTANCE and not result["unsampled_batch_count"]
            )
        yield from (Violation(rule, describe_operation(job)) for rule, holds in conditions.items() if not holds)
    for export in record.get_operations(
        "export",
    ):
        if export.result.get("missing_label_count") or export.result.get("surplus_label_count"):
            yield Violation("labels_exact", f"{describe_operation(export)}: {export.result}")


def list_plan_ancestors(record: Record, job: Operation) -> Iterator[Operation]:
    while job.result["plan"]["is_inherited"] and (start_job := find_job(record, job.result["start_job_id"])):
        yield (job := start_job)


def check_series(record: Record) -> Iterator[Violation]:
    """A job continues its series' last done job, but never a deleted dataset's, nor a plan from purged rows."""
    for job in list_done_jobs(record, action="cluster"):
        for ancestor in list_plan_ancestors(record, job):
            if any(erasure.end < job.start for erasure in list_job_erasures(record, ancestor)):
                yield Violation("plan_purged", f"{describe_operation(job)} inherits from {ancestor.result['job_id']}")
        deletions = record.get_operations("change", dataset=job.arguments["dataset"], action="delete")
        reset_time = max((deletion.end for deletion in deletions if deletion.end < job.start), default=0)
        members = record.get_operations("job", dataset=job.arguments["dataset"], series=job.arguments["series"])
        members = [member for member in members if reset_time < member.start < job.start and member.result["job_id"]]
        previous = next((member for member in reversed(members) if member.result["state"] in ("done", None)), None)
        if previous and (previous.result["state"] is None or has_job_store_restore(record, previous.start, job.end)):
            continue  # The client cannot know which job the series has.
        start_job_id, has_centers = job.result["start_job_id"], bool(job.result["initial_centers_digest"])
        if previous is None:
            is_expected = (not start_job_id and not has_centers) or has_job_store_restore(record, reset_time, job.end)
        else:
            deletions = record.get_operations("delete", job_id=previous.result["job_id"])
            may_be_deleted = any(deletion.start < job.end for deletion in deletions)
            is_expected = start_job_id == previous.result["job_id"] or (may_be_deleted and has_centers)
        if not is_expected:
            yield Violation("series_continues", f"{describe_operation(job)}: {start_job_id=}, {has_centers=}")


def is_job_failure_justified(record: Record, operation: Operation) -> bool:
    """With copies and a long timeout, only an erasure or a restored job store may keep a job from its result."""
    source = find_job(record, operation.arguments.get("source_job_id"))
    error = operation.result.get("error") or {}
    if source:
        is_erased = any(erasure.start < operation.end for erasure in list_job_erasures(record, source))
        deletions = record.get_operations("delete", job_id=source.result["job_id"])
        is_deleted = any(deletion.start < operation.end for deletion in deletions)
        return is_erased or is_deleted or has_job_store_restore(record, source.start, operation.end)
    if operation.result["job_id"] is None:  # The series' last job is lost, or a restore has made it unfinished.
        return error["code"] in ("not_found", "conflict") and has_job_store_restore(record, 0, operation.end)
    purges = record.get_operations("change", dataset=operation.arguments["dataset"], action="purge")
    has_purge = any(purge.start < operation.end and operation.start < purge.end for purge in purges)
    is_purged = has_purge and (error["code"] == "not_found" or "purge" in error["message"])
    return is_purged or has_job_store_restore(record, operation.start, operation.end)


def is_exit_status_justified(record: Record, operation: Operation) -> bool:
    status, action = operation.result["exit_status"], operation.arguments.get("action")
    if status in (FULL_DISK_STATUS, UNAVAILABLE_STATUS):
        actions = ["fill"] if status == FULL_DISK_STATUS else []
        return bool(record.list_faults(operation.start - FAULT_EFFECT_SECONDS, operation.end, actions=actions))
    if status == INVALID_STATUS and action == "late_retry" and operation.arguments["words"][0] == "drop-partition":
        return "no site has a version of dataset" in operation.result["stderr"] and any(
            change.arguments["action"] == "delete" and change.start < operation.end
            for change in list_changes(record, operation)
        )
    if status == NOT_FOUND_STATUS and operation.kind == "export":  # The job is lost.
        return has_job_store_restore(record, operation.start, operation.end)
    if status == NOT_FOUND_STATUS and action == "delete" and operation.arguments["dataset"] == CANCELLATION_DATASET:
        return not any(listing.result["sites"] for listing in record.get_operations("cancellation_listing"))
    if status == CONFLICT_STATUS and "another command named" in operation.result["stderr"]:
        commands = record.get_operations("command", dataset=operation.arguments["dataset"])
        # The operation of a killed command continues for an unknown time.
        return any(
            other is not operation
            and other.start < operation.end
            and (other.end > operation.start or other.result["exit_status"] < 0)
            for other in commands
            if other.arguments["action"] != "export"
        )
    return status <= 0 or (status == CONFLICT_STATUS and action in ("late_retry", "delete", "cancel"))


def check_failures(record: Record) -> Iterator[Violation]:
    for job in record.get_operations("job"):
        if job.result["state"] != "done" and not is_job_failure_justified(record, job):
            yield Violation("justified_failure", describe_operation(job))
    for export in record.get_operations("export"):
        if not is_exit_status_justified(record, export) and not is_job_failure_justified(record, export):
            yield Violation("justified_failure", f"{describe_operation(export)}: {export.result['exit_status']}")
    for command in record.get_operations("command"):
        if command.arguments["action"] != "export" and not is_exit_status_justified(record, command):
            yield Violation("justified_refusal", f"{describe_operation(command)}: {command.result['exit_status']}")


def may_have_returned(record: Record, batch: Batch, erasure: Operation, search: Operation) -> bool:
    """Until the holder's next collection, it may have erased rows from a backup, or from a retry that is refused."""
    return search.arguments["phase"] == "running" and (
        record.has_restore(search.arguments["holder"], erasure.start, search.end)
        or any(
            command.start < search.end and (command.end > erasure.start or command.result["exit_status"] < 0)
            for command in record.get_operations("command", dataset=batch.dataset)
            if f"/{batch.dataset}/{batch.serial_number}/" in command.arguments["words"][1]
        )
    )


def check_searches(record: Record) -> Iterator[Violation]:
    """No disk has another region's rows, nor erased rows once a listing has shown that it is not pending."""
    datasets = {change.arguments["dataset"] for change in record.get_operations("change")}
    erasures = [(dataset, *erasure) for dataset in datasets for erasure in list_erasures(record, dataset)]
    for search in record.get_operations("search"):
        holder, batches = search.arguments["holder"], set(map(Batch.from_marker, search.result["markers"]))
        if foreign := [batch for batch in batches if get_region(batch.site) != get_region(holder)]:
            yield Violation("rows_stay_in_region", f"{describe_operation(search)} found {foreign}")
        for dataset, erasure, erased in erasures:
            if found := {batch for batch in erased & batches if not may_have_returned(record, batch, erasure, search)}:
                for listing in record.get_operations("listing", dataset=dataset):
                    is_pending = any(entry["holder"] == holder for entry in listing.result["pending_purges"])
                    if erasure.end < listing.start and listing.end < search.start and not is_pending:
                        yield Violation("purge_erases", f"{describe_operation(search)} found {found}")
                        break


def check_final_files(record: Record) -> Iterator[Violation]:
    for inventory in record.get_operations("inventory"):
        if inventory.result["paths"]:
            yield Violation("no_garbage", f"after the deletion of all datasets, nodes have {inventory.result['paths']}")


def check_copies(record: Record) -> Iterator[Violation]:
    """Once no copy is missing, enough disks have each partition, and one of them has the rows themselves."""
    searches = {search.arguments["holder"]: search.result for search in record.get_operations("search", phase="copied")}
    for listing in record.get_operations("listing", phase="copied"):
        for entry in listing.result["sites"]:
            for partition in entry["partitions"]:
                batch = Batch(listing.arguments["dataset"], entry["site"], parse_partition(entry["site"], partition)[1])
                holders = partition["holders"]
                stored = [holder for holder in holders if batch.marker in searches[holder]["object_markers"]]
                registered = [holder for holder in holders if batch.marker in searches[holder]["registered_markers"]]
                if len(stored) + bool(registered) < COPY_COUNT:
                    yield Violation("copies_complete", f"{batch}: {holders=}, {stored=}, {registered=}")


def check_fleet_record(record: Record) -> Verdict:
    checks = (
        check_node_exits,
        check_contents,
        check_cancellations,
        check_results,
        check_series,
        check_failures,
        check_searches,
        check_copies,
        check_final_files,
    )
    violations = [violation for check in checks for violation in check(record)]
    if not record.get_operations("audit"):
        violations.append(Violation("audit_ends", "the history has no complete audit"))
    return Verdict(list(dict.fromkeys(violations)), summarize_record(record))


def summarize_record(record: Record) -> Json:
    """Shows what the run covered."""
    jobs, done_jobs = record.get_operations("job"), list_done_jobs(record, action="cluster")
    return {
        "changes": Counter(change.arguments["action"] for change in record.get_operations("change")),
        "exit_statuses": Counter(command.result["exit_status"] for command in record.get_operations("command")),
        "jobs": Counter(f"{job.arguments['action']} {job.result['state'] or 'error'}" for job in jobs),
        "inherited_plan_count": sum(job.result["plan"]["is_inherited"] for job in done_jobs),
        "served_by_copy_count": sum(bool(job.result["serving_holders"]) for job in list_done_jobs(record)),
        "export_count": sum(export.result["exit_status"] == 0 for export in record.get_operations("export")),
        "cancelled_commit_counts": Counter(
            len(entry.result["sites"]) for entry in record.get_operations("cancellation") if "sites" in entry.result
        ),
        "listing_count": len(record.get_operations("listing")),
        "search_count": len(record.get_operations("search")),
        "max_cost_error": max((job.result["cost_error"] for job in done_jobs), default=None),
        "max_row_distance": max((job.result["max_row_distance"] for job in done_jobs), default=None),
        "faults": count_faults(record),
    }
