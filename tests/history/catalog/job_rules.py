"""The rules for the jobs of the `catalog` workload."""

from collections import Counter
from collections.abc import Iterator, Mapping
from http import HTTPStatus

from history.api import FINAL_STATES
from history.catalog.disk_rules import has_all_partitions
from history.catalog.intents import HOLDERS, SITES, get_row_count, make_marker, parse_partitions
from history.catalog.record import RECOVERY_SECONDS, Job, Record
from history.catalog.timeline import State, Timeline
from history.operations import Operation, Violation


def list_purges(timeline: Timeline, pinned: State) -> list[State]:
    """Returns the first later versions that purged a partition of `pinned`."""
    purges, remaining = [], set(pinned.partitions.items())
    for state in timeline.states[pinned.version + 1 :]:
        purges += [state] if state.purged & remaining else []
        remaining -= state.purged
    return purges


def check_pinned_rows(timeline: Timeline) -> Iterator[Violation]:
    """A job reads one version of each site. None is done on rows after their purge, which lists the earlier ones."""
    for job in timeline.record.jobs.values():
        if job.dataset != timeline.dataset or not job.results:
            continue
        if (entry := job.get_version_record(timeline.site)) is None:
            if all(state.partitions for state in timeline.list_states(job.root_submit.start, job.results[0].end)):
                yield Violation("all_sites", f"job_id={job.job_id} omits the site")
            continue
        pinned = timeline.find_pinned_state(job)
        if pinned is None or pinned.version != entry["version"]:
            listed = f"version={entry['version']} with {parse_partitions(entry['partitions'])}"
            expected = f"version={pinned.version}" if pinned else "a version that was the newest while it pinned"
            yield Violation("pinned_version", f"job_id={job.job_id} lists {listed}, expected {expected}")
        for purge in list_purges(timeline, pinned) if pinned else ():
            subject = f"job_id={job.job_id} has rows that version={purge.version} purged"
            finish_time = job.results[0].result["finish_unix_ms"] / 1000
            if finish_time > timeline.latest_times[purge.version]:
                yield Violation("purge_refuses", f"{subject}, and was done afterward")
            for attempt in purge.creators:
                is_gone = timeline.record.may_have_lost(job, attempt.end) or any(
                    deletion.start < attempt.end for deletion in job.deletions
                )
                if attempt.is_acknowledged and not is_gone and job.job_id not in attempt.output["affected_job_ids"]:
                    yield Violation("purge_lists", f"{subject}, but {attempt} does not list it")


def check_result(record: Record, job: Job) -> Iterator[Violation]:
    """The coreset has exactly the rows of the listed partitions, and reruns and later fetches have that coreset."""
    for fetch in job.results:
        expected: Counter[int] = Counter()
        for entry in (entry for entry in fetch.result["versions"] if entry["site"] in SITES):
            for content in parse_partitions(entry["partitions"]).values():
                expected[make_marker(job.dataset, entry["site"], content)] += get_row_count(content)
        if (
            dict(fetch.result["row_counts"]) != expected
            or round(sum(fetch.result["cluster_sizes"])) != expected.total()
        ):
            yield Violation("job_rows", f"row counts by marker are {fetch.result['row_counts']}, expected {expected}")
        source = record.jobs.get(job.submit.arguments["source_job_id"], job)
        for other in source.results[:1]:
            keys = [
                "versions",
                *([] if source is not job and job.submit.arguments["action"] == "assign" else ["digest"]),
            ]
            if keys := [key for key in keys if other.result[key] != fetch.result[key]]:
                rule = "result_durable" if source is job else "rerun_identical"
                yield Violation(rule, f"{keys} differ from those of job_id={source.job_id}")


def check_statuses(record: Record, job: Job) -> Iterator[Violation]:
    """Only a restore of the job store removes a job or reopens it, and not even that returns a deleted one."""
    first_final: Operation | None = None
    for status in job.statuses:
        state, is_restored = status.result["state"], record.may_have_lost(job, status.end)
        deletions = [deletion for deletion in job.deletions if deletion.start < status.end]
        if any(deletion.result["status"] == HTTPStatus.OK and deletion.end < status.start for deletion in deletions):
            if status.result["status"] != HTTPStatus.NOT_FOUND:
                yield Violation("deleted", f"the status at {status.start:.3f} is {status.result}")
        elif not (is_restored or deletions) and (
            state is None or (first_final and first_final.result["state"] != state)
        ):
            yield Violation("job_durable", f"the status at {status.start:.3f} is {status.result}")
        first_final = first_final or (status if state in FINAL_STATES else None)
    for listing in record.get_operations("list"):
        is_deleted = any(item.result["status"] == HTTPStatus.OK and item.end < listing.start for item in job.deletions)
        if is_deleted and job.job_id in listing.result["job_ids"]:
            yield Violation("deleted", f"the job is listed at {listing.start:.3f}")


def may_lack_rows(timeline: Timeline, job: Job, status: Operation, code: str) -> bool:
    source = timeline.record.jobs.get(job.submit.arguments["source_job_id"], job)
    pinned = timeline.find_pinned_state(source)
    states = [pinned] if pinned else timeline.list_states(job.root_submit.start, status.end)
    if code == "not_found":
        return any(
            timeline.earliest_times[later.version] < status.end
            and (later.is_retired or later in list_purges(timeline, state))
            for state in states
            for later in timeline.states[state.version + 1 :]
        )
    return any(
        not any(
            has_all_partitions(timeline, name, state, job.submit.start, status.end) for name in HOLDERS[timeline.site]
        )
        for state in states
    )


def is_failure_justified(record: Record, timelines: list[Timeline], job: Job, status: Operation) -> bool:
    code, message = status.result["error"]["code"], status.result["error"]["message"]
    if record.may_have_lost(job, status.end) and "the job is lost" in message:
        return True
    if status.result["state"] != "refused":
        return False
    if code == "deadline_exceeded" and record.list_faults(job.submit.start - RECOVERY_SECONDS, status.end):
        return True
    if code in ("deadline_exceeded", "not_found") and any(may_lack_rows(item, job, status, code) for item in timelines):
        return True
    if code == "invalid_argument" and "was retired" in message:  # The site returned before the job had pinned.
        return any(state.is_retired for item in timelines for state in item.list_states(job.submit.start, status.end))
    if code == "resource_exhausted":
        return "budget" in message and bool(record.list_faults(job.submit.start, status.end))
    return all(
        any(not state.partitions for state in item.list_states(job.submit.start, status.end)) for item in timelines
    )


def check_jobs(record: Record, timelines: Mapping[tuple[str, str], Timeline]) -> Iterator[Violation]:
    for job in record.jobs.values():
        violations = [*check_result(record, job), *check_statuses(record, job)]
        job_timelines = [timelines[job.dataset, site] for site in SITES if (job.dataset, site) in timelines]
        for status in [status for status in job.statuses if status.result["state"] and status.result["error"]][:1]:
            if len(job_timelines) == len(SITES) and not is_failure_justified(record, job_timelines, job, status):
                violations.append(Violation("justified_failure", f"the history has no cause for {status.result}"))
        yield from (Violation(item.rule, f"job_id={job.job_id}: {item.message}") for item in violations)
    for submit in record.get_operations("submit"):
        source = record.jobs.get(submit.arguments["source_job_id"])
        is_restored = source and record.may_have_lost(source, submit.end)
        dataset = source.dataset if source else submit.arguments["body"].get("dataset")
        site_states = [
            item.list_states(submit.start, submit.end) for item in timelines.values() if item.dataset == dataset
        ]
        is_empty = all(any(not state.partitions for state in states) for states in site_states)
        is_retired = any(state.is_retired for states in site_states for state in states)
        is_invalid = submit.result["status"] == HTTPStatus.BAD_REQUEST and (is_retired if source else is_empty)
        if submit.result["status"] != HTTPStatus.OK and not (is_restored or is_invalid):
            yield Violation("submit_refused", f"{submit.arguments}: {submit.result}")
    for listing in record.get_operations("list")[-1:]:
        if listing.result["job_ids"]:
            yield Violation("deleted", f"job_ids={listing.result['job_ids']} remain after the audit deleted every job")
