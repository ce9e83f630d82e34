"""The rules for what the holders' disks must keep, and what they must erase."""

import math
from collections.abc import Iterator

from history.catalog.intents import HOLDERS, parse_partitions, select_contents
from history.catalog.record import Job, Record
from history.catalog.timeline import State, Timeline
from history.operations import Operation, Violation


def has_partition(timeline: Timeline, holder: str, state: State, name: str, start: float, end: float) -> bool:
    """Whether `holder` had acknowledged that partition of `state` by `start`, and kept its disk until `end`."""
    content = state.partitions[name]
    return any(
        attempt.holder == holder
        and content in attempt.intent.contents
        and attempt.version is not None
        and attempt.end < start
        and state.change_versions[name] <= attempt.version < len(timeline.states)
        and timeline.states[attempt.version].change_versions.get(name) == state.change_versions[name]
        # A copy of rows that were appended twice is the copy of either partition.
        and [*timeline.states[attempt.version].partitions.values()].count(content) == 1
        and not timeline.record.has_restore(holder, attempt.start, end)
        for attempt in timeline.attempts
    )


def has_all_partitions(timeline: Timeline, holder: str, state: State, start: float, end: float) -> bool:
    return all(has_partition(timeline, holder, state, name, start, end) for name in state.partitions)


def list_searches(timeline: Timeline) -> Iterator[tuple[Operation, str, set[int]]]:
    for holder in HOLDERS[timeline.site]:
        for search in timeline.record.get_operations("search", holder=holder):
            yield search, holder, select_contents(search.result["markers"], timeline.dataset, timeline.site)


def is_erased(timeline: Timeline, state: State, name: str, end: float) -> bool:
    """Whether a purge or a retirement may have ended the retention of that partition of `state` by `end`."""
    return any(
        (later.is_retired or any(content == state.partitions[name] for _, content in later.purged))
        and timeline.earliest_times[later.version] < end
        for later in timeline.states[state.version + 1 :]
    )


def is_pinned(job: Job, start: float, end: float) -> bool:
    return bool(job.results) and job.results[0].end < start and all(item.start > end for item in job.deletions)


def check_retention(timeline: Timeline) -> Iterator[Violation]:
    """Collection deletes no current partition, and no pinned one unless it is purged."""
    pins = [(job, state) for job in timeline.record.jobs.values() if (state := timeline.find_pinned_state(job))]
    for search, holder, contents in list_searches(timeline):
        needed = timeline.list_states(search.start, search.end)[-1:] + [
            state
            for job, state in pins
            if is_pinned(job, search.start, search.end)
            # A job whose result a restore has removed is lost or runs again.
            and not timeline.record.may_have_lost(job, search.end)
        ]
        for state in needed:
            for name, content in state.partitions.items():
                if content in contents or is_erased(timeline, state, name, search.end):
                    continue
                if has_partition(timeline, holder, state, name, search.start, search.end):
                    partition = f"partition={name} (content={content}) of version={state.version}"
                    yield Violation("rows_retained", f"holder={holder} lacks {partition} at {search.start:.3f}")


def get_confirmation_time(timeline: Timeline, state: State, holder: str, search: Operation) -> float:
    """Returns the start of the last operation before `search` that showed the holder to have applied the purge."""
    times = [
        attempt.start
        for attempt in state.creators
        if attempt.version is not None and attempt.end < search.start
        if holder == attempt.holder or holder not in attempt.output["pending_holders"]
    ]
    times += [
        listing.start
        for listing in timeline.record.get_operations("listing", dataset=timeline.dataset)
        if timeline.latest_times[state.version] < listing.start and listing.end < search.start
        if f"'{holder}'" not in str(listing.result.get("pending_purges", f"'{holder}'"))
    ]
    return max(times, default=math.inf)


def check_erasure(timeline: Timeline) -> Iterator[Violation]:
    """A holder that has confirmed a purge has none of its rows, IDs or labels, unless they were ingested again."""
    for search, holder, contents in list_searches(timeline):
        for state in timeline.states:
            purge_time = timeline.earliest_times[state.version]
            for content in contents & {content for _, content in state.purged} - set(state.partitions.values()):
                is_ingested_again = any(
                    attempt.holder == holder and attempt.end > purge_time and attempt.start < search.end
                    for attempt in timeline.attempts
                    if content in attempt.intent.contents
                )
                if is_ingested_again or get_confirmation_time(timeline, state, holder, search) > search.start:
                    continue
                # A restored disk erases the rows when its daemon reaches a coordinator.
                is_synchronized = search.arguments.get("phase") in ("synchronized", "collected")
                if is_synchronized or not timeline.record.has_restore(holder, purge_time, search.end):
                    message = f"holder={holder} has content={content} at {search.start:.3f}"
                    yield Violation(
                        "purge_erases", f"{message}, after it confirmed the purge of version={state.version}"
                    )


def check_final_disks(timeline: Timeline) -> Iterator[Violation]:
    """After all jobs are deleted, a disk has exactly the current partitions for which it is listed as a holder."""
    for listing in timeline.record.get_operations("listing", dataset=timeline.dataset)[-1:]:
        records = listing.result["sites"].get(timeline.site, {}).get("partitions", [])
        for search, holder, contents in list_searches(timeline):
            if search.arguments.get("phase") == "collected":
                if garbage := contents - set(timeline.states[-1].partitions.values()):
                    yield Violation("no_garbage", f"holder={holder} keeps contents={garbage}")
                listed = set(parse_partitions([item for item in records if holder in item["holders"]]).values())
                if listed != contents - garbage:
                    yield Violation(
                        "holders_listed", f"holder={holder} has contents={contents}, and is listed for {listed}"
                    )


def check_final_files(record: Record) -> Iterator[Violation]:
    listings = {listing.arguments["dataset"]: listing.result for listing in record.get_operations("listing")}
    sites = [entry for listing in listings.values() for entry in listing["sites"].values()]
    for search in record.get_operations("search", phase="collected"):
        holder, files = search.arguments["holder"], search.result["files"]
        expected_count = sum(holder in partition["holders"] for entry in sites for partition in entry["partitions"])
        if len(stems := {name.split(".")[0] for name in files}) != expected_count:
            yield Violation(
                "no_garbage", f"holder={holder} has the files {sorted(stems)}, expected {expected_count} objects"
            )
