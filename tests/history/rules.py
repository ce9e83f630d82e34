"""The rules that need only the history. docs/testing.md maps each rule to its promise."""

import math
from collections.abc import Iterator
from http import HTTPStatus

from history.api import ARRAY_NAMES, FINAL_STATES, LIVENESS_TIMEOUT_SECONDS
from history.job_client import SHORT_SITE_TIMEOUT_SECONDS
from history.model import ENVIRONMENT_EXIT_STATUSES, Job, Model
from history.operations import Json, Operation, Violation

STATE_RANKS = {"pinning": 0, "queued": 1, "running": 1} | dict.fromkeys(FINAL_STATES, 2)
BYTE_COUNTERS = ("total", "cross_region")
DETERMINISTIC_REPORT_KEYS = ("digest", "cluster_sizes", "exact_cost", "feature_mean", "feature_scale", "drift")
DATA_LOSS_EXIT_STATUS = 9
RELEASE_DELAY_SECONDS = 2
# A release, with new TLS connections, to a site and to its share of the relays.
RELEASE_BYTES_PER_SITE = {"total": 8192, "cross_region": 2048}
RECOVERY_SECONDS = 10  # A fault's effects, such as a retry backoff, may outlast it by this long.
MIN_FAULT_COUNT_OVER_BUDGET = 3


def check_history(model: Model) -> Iterator[Violation]:
    yield from model.violations
    yield from check_refusals(model)
    yield from check_audit(model)
    yield from check_metered_bytes(model)
    for job in model.jobs.values():
        for check in (check_states, check_outcome, check_results, check_label_exports):
            for violation in check(model, job):
                yield Violation(violation.rule, f"job_id={job.job_id}: {violation.message}")


def check_refusals(model: Model) -> Iterator[Violation]:
    for operation in model.get_operations("conflicting_submit"):
        if operation.result and operation.result["status"] != HTTPStatus.CONFLICT:
            yield Violation("submit_once", f"{operation.arguments} reuses a key, but got {operation.result}")
    for operation in model.get_operations("stale_ingest"):
        if operation.result.get("exit_status") not in (DATA_LOSS_EXIT_STATUS, *ENVIRONMENT_EXIT_STATUSES):
            yield Violation("stale_disk", f"{operation.arguments} ran on an old or empty disk: {operation.result}")
    for operation in model.get_operations("node_exits"):
        kill_actions = ("kill", "old_disk", "empty_disk")
        for name, exit_count in operation.result.items():
            kill_count = sum(
                2 if fault.arguments.get("is_accepted") is False else 1  # Restoring a disk restarts the site again.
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
    expected = {job.job_id: job.submit.arguments["body"]["idempotency_key"] for job in model.jobs.values()}
    if difference := expected.items() ^ listings[-1].result["keys"].items():
        yield Violation("job_durable", f"the listed and the accepted jobs differ in {sorted(difference)}")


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


def is_failure_justified(model: Model, job: Job, final: Operation) -> bool:
    status = final.result["body"]
    code, message = status["error"]["code"], status["error"]["message"]
    if status["state"] == "cancelled":
        return any(cancel.arguments["job_id"] == job.job_id for cancel in model.get_operations("cancel"))
    if job.kind == "recluster":
        return False  # It contacts no relay or site.
    all_faults = [fault for fault in model.get_operations("fault") if fault.start < final.end]
    faults = [fault for fault in all_faults if fault.end + RECOVERY_SECONDS > job.submit.start]
    root_job = job
    while parent_job_id := root_job.get_parent_job_id():
        root_job = model.jobs[parent_job_id]
    first_submit = root_job.submit
    if code in ("data_loss", "not_found", "deadline_exceeded") and any(
        fault.arguments.get("is_accepted") and fault.end > first_submit.start and fault.arguments["target"] in message
        for fault in all_faults
    ):
        return True  # The operator gave up the job's version or its pin.
    if code == "data_loss":
        return any(
            fault.arguments["action"] == "damage_rows" and fault.arguments["target"] in message for fault in faults
        )
    if code == "deadline_exceeded":
        timeout_seconds = job.parameters["site_timeout_seconds"]
        regions = {site.split("/")[0] for site in model.workload.sites}
        names_node = any(region in message for region in regions)
        has_waited = final.end - job.submit.start >= timeout_seconds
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
    row_count = sum(record["row_count"] for record in report["versions"])
    if report["point_count"] != row_count or not math.isclose(result["weight_sum"], row_count, rel_tol=1e-9):
        totals = f"point_count={report['point_count']}, weight_sum={result['weight_sum']}"
        yield Violation("weight_sum", f"{totals}, expected row_count={row_count}")
    if not result["min_weight"] > 0:
        yield Violation("weight_sum", f"min_weight={result['min_weight']}, expected a positive value")
    if job.kind == "recluster":
        if any(report["bytes"][key] for key in BYTE_COUNTERS):
            yield Violation("byte_budget", f"bytes={report['bytes']}, expected 0 for kind=recluster")
    elif not all(0 < report["bytes"][key] <= report["budget"][key] for key in BYTE_COUNTERS):
        yield Violation("byte_budget", f"bytes={report['bytes']}, expected at most budget={report['budget']}")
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


def check_label_exports(model: Model, job: Job) -> Iterator[Violation]:
    """Exactly the done `assign` jobs have labels, at every site whose disk was not replaced."""
    if job.kind != "assign" or (final := job.get_final_observation()) is None:
        return
    exports = model.get_label_exports(job)
    if final.result["body"]["state"] != "done":
        if sites := [site for site, export in exports.items() if "digest" in export]:
            yield Violation("labels_durable", f"the job is not done, but sites={sites} exported labels")
        return
    for site in sorted(set(model.workload.sites) - set(job.parameters["excluded_sites"])):
        is_disk_replaced = any(
            fault.arguments["target"] == site
            and fault.arguments["action"] in ("old_disk", "empty_disk")
            and fault.end > job.submit.start
            and (fault.arguments["is_accepted"] or fault.start < final.end)
            for fault in model.get_operations("fault")
        )
        if "digest" not in exports.get(site, {}) and not is_disk_replaced:
            yield Violation("labels_durable", f"site={site} exported no labels: {exports.get(site)}")


def check_pinned_version(model: Model, job: Job, record: Json) -> Iterator[Violation]:
    """The version must have been the site's newest at some time between submit and the end of pinning."""
    tolerance = model.workload.clock_tolerance_seconds
    pinning_end = min(
        (status.end for status in job.observations if status.result["body"]["state"] != "pinning"), default=math.inf
    )
    versions = model.versions[job.parameters["dataset"], record["site"]]
    superseded_times = [*(version.end for version in versions[1:]), math.inf]
    intervals = [
        (version.start, superseded_time)
        for version, superseded_time in zip(versions, superseded_times, strict=True)
        if version.matches_record(record)
    ]
    if not intervals:
        yield Violation("known_version", f"no ingest created {record}")
    elif not any(start <= pinning_end + tolerance and job.submit.start <= end + tolerance for start, end in intervals):
        pinning = f"pinning lasted from {job.submit.start} to {pinning_end} at most"
        yield Violation("pinned_version", f"{record} was the newest version only in {intervals}; {pinning}")


def check_metered_bytes(model: Model) -> Iterator[Violation]:
    for meter in model.get_operations("meter"):
        for result in model.jobs[meter.result["job_id"]].get_results()[:1]:
            report = result["report"]
            # Reports omit the release, which the emulator has counted if it was read late or after a restart.
            finish = report["finish_unix_ms"] / 1000
            is_late = meter.end > finish + RELEASE_DELAY_SECONDS or any(
                (fault.arguments["role"], fault.arguments["action"]) == ("coordinator", "kill")
                and fault.start < meter.end
                and fault.end > finish
                for fault in model.get_operations("fault")
            )
            released_site_count = len(model.workload.sites) if is_late else 0
            if any(
                report["bytes"][key] + RELEASE_BYTES_PER_SITE[key] * released_site_count < meter.result["bytes"][key]
                for key in BYTE_COUNTERS
            ):
                counts = f"bytes={report['bytes']}, but the emulator counted {meter.result['bytes']}"
                yield Violation("byte_count", f"job_id={report['job_id']}: {counts}")
