"""The offline check of a `catalog` history."""

from collections import Counter
from collections.abc import Iterator

from history.catalog.command_rules import check_acknowledgments, check_changes, check_failures, check_version_order
from history.catalog.disk_rules import check_erasure, check_final_disks, check_final_files, check_retention
from history.catalog.intents import SITES
from history.catalog.job_rules import check_jobs, check_pinned_rows
from history.catalog.record import JOB_STORE, RESTORE_ACTIONS, Record
from history.catalog.timeline import Timeline, build_timelines
from history.operations import Json, Verdict, Violation

TIMELINE_CHECKS = (
    check_version_order,
    check_acknowledgments,
    check_changes,
    check_failures,
    check_pinned_rows,
    check_retention,
    check_erasure,
    check_final_disks,
)


def select_timeline(timelines: list[Timeline]) -> tuple[Timeline, list[Violation]]:
    """Returns the timeline with the fewest violations, and those."""
    outcomes = []
    for timeline in timelines:
        outcomes.append((timeline, [violation for check in TIMELINE_CHECKS for violation in check(timeline)]))
        if not outcomes[-1][1]:
            break
    return min(outcomes, key=lambda outcome: len(outcome[1]))


def check_node_exits(record: Record) -> Iterator[Violation]:
    for exits in record.get_operations("node_exits"):
        for name, exit_count in exits.result.items():
            targets = [name, *([JOB_STORE] if name.startswith("coordinator") else [])]
            if exit_count > (kill_count := len(record.list_faults(0, exits.end, targets, ("kill", *RESTORE_ACTIONS)))):
                yield Violation("no_crash", f"node={name}: exit_count={exit_count}, but kill_count={kill_count}")


def check_record(record: Record) -> Verdict:
    violations = [*check_node_exits(record), *check_final_files(record)]
    if not record.get_operations("versions"):
        violations.append(Violation("audit_ends", "the history has no complete audit"))
    timelines = {}
    for dataset in sorted({listing.arguments["dataset"] for listing in record.get_operations("listing")}):
        for site in SITES:
            candidates = build_timelines(record, dataset, site)
            if isinstance(candidates, Violation):
                found = [candidates]
            else:
                timelines[dataset, site], found = select_timeline(candidates)
            violations += [Violation(item.rule, f"dataset={dataset}, site={site}: {item.message}") for item in found]
    violations += check_jobs(record, timelines)
    return Verdict(list(dict.fromkeys(violations)), summarize_record(record, list(timelines.values())))


def count_faults(record: Record) -> Counter[str]:
    return Counter(
        f"{fault.arguments['action']} {fault.arguments['role']}"
        for fault in record.list_faults(0, float("inf"))
        if fault.arguments["action"] != "back_up" and fault.arguments["role"] != "setup"
    )


def summarize_record(record: Record, timelines: list[Timeline]) -> Json:
    """Shows what the run covered."""
    states = [state for timeline in timelines for state in timeline.states[1:]]
    return {
        "command_count": len(record.attempts),
        "exit_statuses": Counter(attempt.exit_status for attempt in record.attempts),
        "command_faults": Counter(filter(None, (item.arguments["fault"] for item in record.get_operations("command")))),
        "version_count": len(states),
        "unacknowledged_version_count": sum(not state.creators[0].is_acknowledged for state in states),
        "purge_count": sum(bool(state.purged) for state in states),
        "retirement_count": sum(state.is_retired for state in states),
        "search_count": len(record.get_operations("search")),
        "job_count": len(record.jobs),
        "done_job_count": sum(bool(job.results) for job in record.jobs.values()),
        "faults": count_faults(record),
    }
