"""The rules that need only the history. docs/testing.md lists what they check for each promise."""

import math
import re
from collections.abc import Iterator
from http import HTTPStatus
from itertools import combinations

from history.api import ARRAY_NAMES, FINAL_STATES, LIVENESS_TIMEOUT_SECONDS
from history.byte_rules import BYTE_COUNTERS, check_metered_bytes, check_reported_bytes
from history.job_client import SHORT_SITE_TIMEOUT_SECONDS
from history.model import ENVIRONMENT_EXIT_STATUSES, Job, Model
from history.operations import Json, Operation, Violation
from history.partition_rules import check_catalog, check_serving_holders, is_lateness_justified, may_lack_holders
from history.partitions import WINDOW_DAY_COUNT
from history.purge_rules import check_purges, is_purge_refusal_justified
from history.site_rules import check_inventories, check_label_exports
from history.workload import DAILY_DATASET

STATE_RANKS = {"pinning": 0, "queued": 1, "running": 1} | dict.fromkeys(FINAL_STATES, 2)
DETERMINISTIC_REPORT_KEYS = (
    "digest",
    "cluster_sizes",
    "exact_cost",
    "feature_mean",
    "feature_scale",
    "drift",
    "solver",
    "estimated_cost",
)
CONFLICT_EXIT_STATUS = 8
MAX_CONCURRENT_JOB_COUNT = 4
RECOVERY_SECONDS = 10  # A fault's effects, such as a retry backoff, may outlast it by this long.
MIN_FAULT_COUNT_OVER_BUDGET = 3
# The rule and the only valid response, by kind of operation.
EXPECTED_STATUSES = {
    "submit_without_source": ("source_inherited", HTTPStatus.CONFLICT),
    "delete": ("deleted", HTTPStatus.OK),
    "request_after_delete": ("deleted", HTTPStatus.NOT_FOUND),
}


def check_history(model: Model) -> Iterator[Violation]:
    yield from model.violations
    yield from check_refusals(model)
    yield from check_audit(model)
    yield from check_queue(model)
    yield from check_inventories(model)
    yield from check_metered_bytes(model)
    yield from check_catalog(model)
    yield from check_purges(model)
    for job in model.jobs.values():
        for check in (
            check_states,
            check_outcome,
            check_results,
            check_label_exports,
            check_serving_holders,
            check_start_job,
            check_unchanged_centers,
        ):
            for violation in check(model, job):
                yield Violation(violation.rule, f"job_id={job.job_id}: {violation.message}")


def check_refusals(model: Model) -> Iterator[Violation]:
    for operation in model.get_operations(*EXPECTED_STATUSES):
        rule, status = EXPECTED_STATUSES[operation.kind]
        if operation.result and operation.result["status"] != status:
            yield Violation(
                rule, f"{operation.kind} {operation.arguments}: {operation.result}, expected status={status}"
            )
    for operation in model.get_operations("conflicting_ingest"):
        if operation.result.get("exit_status") not in (CONFLICT_EXIT_STATUS, *ENVIRONMENT_EXIT_STATUSES):
            yield Violation("ingest_once", f"{operation.arguments} reuses a key, but got {operation.result}")
    for operation in model.get_operations("node_exits"):
        kill_actions = ("kill", "old_disk", "empty_disk")
        for name, exit_count in operation.result.items():
            kill_count = sum(
                1 if fault.arguments["action"] == "kill" else 2  # Returning a disk restarts the site again.
                for fault in model.get_operations("fault")
                if fault.arguments["target"] == name and fault.arguments["action"] in kill_actions
            )
            if exit_count > kill_count:
                yield Violation("no_crash", f"node={name}: exit_count={exit_count}, but kill_count={kill_count}")


def check_audit(model: Model) -> Iterator[Violation]:
    listings = [listing for listing in model.get_operations("list") if listing.result]
    if not listings:
        yield Violation("job_durable", "the history has no audit, so it cannot show that jobs survived")
        return
    listed_keys = listings[-1].result["keys"]
    jobs = sorted(model.jobs.values(), key=Job.get_sequence)
    expected = {job.job_id: job.submit.arguments["body"]["idempotency_key"] for job in jobs[::-1] if not job.deletion}
    if difference := expected.items() ^ listed_keys.items():
        yield Violation("job_durable", f"the listed and the accepted jobs differ in {sorted(difference)}")
    elif list(listed_keys) != list(expected):
        yield Violation("job_order", f"the listing has job_ids={list(listed_keys)}, expected {list(expected)}")
    if (sequences := [job.get_sequence() for job in jobs]) != list(range(1, len(jobs) + 1)):
        yield Violation("job_order", f"sequences={sequences}, expected 1 to {len(jobs)}")
    for older, newer in combinations(jobs, 2):
        if newer.submit.end + model.workload.clock_tolerance_seconds < older.submit.start:
            yield Violation("job_order", f"job_id={newer.job_id} was submitted before job_id={older.job_id}")


def check_queue(model: Model) -> Iterator[Violation]:
    finals = [final.result["body"] for job in model.jobs.values() if (final := job.get_final_observation())]
    intervals = [(job["start_unix_ms"], job["finish_unix_ms"]) for job in finals if job["start_unix_ms"]]
    tolerance_ms = 1000 * model.workload.clock_tolerance_seconds
    for time_ms, _ in intervals:
        job_count = sum(start <= time_ms < finish - tolerance_ms for start, finish in intervals)
        if job_count > MAX_CONCURRENT_JOB_COUNT:
            yield Violation("job_limit", f"job_count={job_count} jobs ran at unix_ms={time_ms}")


def check_states(model: Model, job: Job) -> Iterator[Violation]:
    tolerance = model.workload.clock_tolerance_seconds
    for observation in job.observations:
        status = observation.result["body"]
        if any(status["parameters"][key] != value for key, value in job.parameters.items()):
            yield Violation("parameters", f"parameters={status['parameters']}, expected {job.parameters}")
        if (actual := (status["kind"], status["source_job_id"])) != (expected := (job.kind, job.source_job_id)):
            yield Violation("parameters", f"(kind, source_job_id)={actual}, expected {expected}")
        if any(status["bytes"][key] > status["budget"][key] for key in BYTE_COUNTERS if status["budget"]):
            yield Violation("byte_budget", f"bytes={status['bytes']} exceed budget={status['budget']}")
        max_blocked_seconds = job.parameters["site_timeout_seconds"] + RECOVERY_SECONDS
        for node in status["blocking_nodes"] if status["state"] not in FINAL_STATES else ():
            if node["blocked_seconds"] > max_blocked_seconds:
                yield Violation("site_timeout", f"node={node['node']} blocks it for over {max_blocked_seconds} s")
        if observation.kind == "cancel" and status["state"] != "cancelled":
            yield Violation("state_order", f"cancel succeeded with state={status['state']}")
        earlier_states = {
            earlier.result["body"]["state"]
            for earlier in job.observations
            if earlier.end + tolerance < observation.start
        }
        for state in earlier_states - {status["state"]}:
            if state in FINAL_STATES or STATE_RANKS[status["state"]] < STATE_RANKS[state]:
                yield Violation("state_order", f"state={status['state']} was returned after state={state}")
    states = {observation.result["body"]["state"] for observation in job.observations}
    if len(final_states := states.intersection(FINAL_STATES)) != 1:
        yield Violation("state_order", f"final_states={sorted(final_states)}, expected exactly one")


def check_outcome(model: Model, job: Job) -> Iterator[Violation]:
    """A job ends without a result only for a documented reason that the history confirms."""
    if any(abandon.arguments["job_id"] == job.job_id for abandon in model.get_operations("abandon")):
        yield Violation("job_ends", f"no final state within timeout_seconds={LIVENESS_TIMEOUT_SECONDS}")
    if (final := job.get_final_observation()) is None:
        return
    status = final.result["body"]
    if status["state"] == "done":
        if not job.get_results():
            yield Violation("done_has_result", "the job is done, but no fetch succeeded")
        for fetch in job.fetches:
            if fetch.result["status"] != HTTPStatus.OK and fetch.start > final.end:
                yield Violation("done_has_result", f"a fetch after state=done got {fetch.result}")
    elif job.get_results():
        yield Violation("done_has_result", f"a fetch succeeded, but state={status['state']}")
    elif not is_failure_justified(model, job, final):
        yield Violation("justified_failure", f"state={status['state']} has no cause in the history: {status['error']}")


def needs_nonzero_rows(job: Job) -> bool:
    """Whether the workload's zero rows have no direction in this job. Standardization moves them off the origin."""
    return job.parameters.get("metric") == "cosine" and not job.parameters.get("standardize")


def is_failure_justified(model: Model, job: Job, final: Operation) -> bool:
    status = final.result["body"]
    code, message = status["error"]["code"], status["error"]["message"]
    timeout_seconds = job.parameters["site_timeout_seconds"]
    has_waited = final.end - job.submit.start >= timeout_seconds
    if status["state"] == "cancelled":
        return any(cancel.arguments["job_id"] == job.job_id for cancel in model.get_operations("cancel"))
    if job.kind == "recluster":
        return False  # It contacts no relay or site.
    if model.workload.has_nights:
        if code == "not_found" and "was purged" in message:
            return is_purge_refusal_justified(model, job, final)
        has_timed_out = code == "deadline_exceeded" and has_waited
        if has_timed_out and "lacks partition=" in message:
            return is_lateness_justified(model, final)
        if code in ("data_loss", "not_found") or (has_timed_out and timeout_seconds != SHORT_SITE_TIMEOUT_SECONDS):
            sites = [site for site in model.workload.sites if re.search(rf"(site=|: |, ){site}(:| [(hw])", message)]
            return any(may_lack_holders(model, job, final, site) for site in sites)
    if code == "invalid_argument":
        return (
            needs_nonzero_rows(job)
            and not job.parameters["skip_zero_vectors"]
            and any(
                f'site={site}: row_index=0 is a zero vector (partition="+{number:08}")' in message
                for site in model.workload.sites
                for version in model.versions[job.parameters["dataset"], site]
                for number, batch in enumerate(version.batches, 1)
                if batch.has_zero_vector
            )
        )
    faults = [
        fault
        for fault in model.get_operations("fault")
        if fault.start < final.end and fault.end + RECOVERY_SECONDS > job.submit.start
    ]
    if code == "data_loss":
        return any(
            fault.arguments["action"] == "damage_rows" and fault.arguments["target"] in message for fault in faults
        )
    if code == "deadline_exceeded":
        regions = {site.split("/")[0] for site in model.workload.sites}
        names_node = any(region in message for region in regions)
        return bool(faults) and names_node and has_waited and timeout_seconds == SHORT_SITE_TIMEOUT_SECONDS
    return code == "resource_exhausted" and "budget" in message and len(faults) >= MIN_FAULT_COUNT_OVER_BUDGET


def check_results(model: Model, job: Job) -> Iterator[Violation]:
    if not (results := job.get_results()):
        return
    result, report = results[0], results[0]["report"]
    if any(other != result for other in results):
        yield Violation("result_durable", "two fetches returned different arrays or reports")
    sites = sorted(record["site"] for record in report["versions"])
    if sites != (expected_sites := sorted(set(model.workload.sites) - set(job.parameters["excluded_sites"]))):
        yield Violation("all_sites", f"the version list has sites={sites}, expected {expected_sites}")
    site_batches = (model.find_batches(job, report) or {}).values() if needs_nonzero_rows(job) else ()
    zero_count = sum(batch.has_zero_vector for batches in site_batches for batch in batches)
    if report["zero_vector_count"] != zero_count or (zero_count and not job.parameters["skip_zero_vectors"]):
        counts = f"zero_vector_count={report['zero_vector_count']}, and the versions hold {zero_count}"
        yield Violation("zero_vectors", f"{counts}; expected equal counts, and 0 without skip_zero_vectors")
    row_count = sum(record["row_count"] for record in report["versions"]) - zero_count
    if report["point_count"] != row_count or not math.isclose(result["weight_sum"], row_count, rel_tol=1e-9):
        totals = f"point_count={report['point_count']}, weight_sum={result['weight_sum']}"
        yield Violation("weight_sum", f"{totals}, expected row_count={row_count}")
    if not result["min_weight"] > 0:
        yield Violation("weight_sum", f"min_weight={result['min_weight']}, expected a positive value")
    sizes = report["cluster_sizes"]
    if len(sizes) != job.parameters["k"] or not math.isclose(sum(sizes), row_count, rel_tol=1e-9):
        yield Violation("weight_sum", f"cluster_sizes={sizes}, expected k={job.parameters['k']} with sum={row_count}")
    yield from check_reported_bytes(report)
    if original_job_id := job.submit.arguments["original_job_id"]:
        for original in model.jobs[original_job_id].get_results()[:1]:
            if original["digests"] != result["digests"] or any(
                original["report"][key] != report[key] for key in ("versions", *DETERMINISTIC_REPORT_KEYS)
            ):
                yield Violation("rerun_identical", f"arrays or reports differ from job_id={original_job_id}")
        if not report["rerun"]["is_identical"]:
            yield Violation("rerun_identical", f"rerun={report['rerun']}")
    elif job.source_job_id:
        inherited_names = ARRAY_NAMES if job.kind == "assign" else ARRAY_NAMES[:2]
        for source in model.jobs[job.source_job_id].get_results()[:1]:
            if source["report"]["versions"] != report["versions"] or any(
                source["digests"][name] != result["digests"][name] for name in inherited_names
            ):
                yield Violation("source_inherited", f"versions or {inherited_names} differ from the source's")
    else:
        for record in report["versions"]:
            yield from check_pinned_version(model, job, record)


def check_pinned_version(model: Model, job: Job, record: Json) -> Iterator[Violation]:
    """The version must have been the site's newest at some time between submit and the end of pinning."""
    tolerance = model.workload.clock_tolerance_seconds
    dataset, site = job.parameters["dataset"], record["site"]
    versions = model.list_versions(dataset, site, job.submit.start - tolerance, job.get_pinning_end() + tolerance)
    if model.match_version(job, record, model.versions[dataset, site]) is None:
        yield Violation("known_version", f"no ingest created {record}")
    elif model.match_version(job, record, versions) is None:
        pinning = f"pinning lasted from {job.submit.start} to {job.get_pinning_end()} at most"
        yield Violation("pinned_version", f"{record} is none of the newest versions, {versions}; {pinning}")
    if dataset == DAILY_DATASET and len(record["partitions"]) != WINDOW_DAY_COUNT:
        yield Violation("complete_range", f"{record} lacks partitions, expected {WINDOW_DAY_COUNT}")


def check_start_job(model: Model, job: Job) -> Iterator[Violation]:
    """A warm start uses the named job, whichever sites either excludes."""
    expected_job_id = job.parameters.get("warm_start_job_id")
    if not (job.get_results() and expected_job_id) or job.get_parent_job_id():
        return
    if (start_job_id := job.get_results()[0]["report"]["start_job_id"]) != expected_job_id:
        yield Violation("start_job", f"start_job_id={start_job_id}, expected {expected_job_id}")


def check_unchanged_centers(model: Model, job: Job) -> Iterator[Violation]:
    """A warm start with the rows and parameters of its start job returns that job's centers, at any seed."""
    for result in job.get_results()[:1]:
        start_job = model.jobs.get(result["report"]["start_job_id"])
        if (
            start_job
            and job.kind == start_job.kind == "cluster"
            and all(job.parameters[key] == start_job.parameters[key] for key in ("k", "epsilon"))
            and (start := start_job.get_results()[0])
            and model.find_batches(job, result["report"]) == model.find_batches(start_job, start["report"])
            and result["digests"]["centers.npy"] != start["digests"]["centers.npy"]
        ):
            yield Violation("unchanged_centers", f"the centers differ from those of job_id={start_job.job_id}")
