"""The rules for ingests, drops, purges and retirements: the table of retries in docs/data-versions.md."""

from collections.abc import Iterator

from history.catalog.disk_rules import has_all_partitions
from history.catalog.intents import FIRST_UNNAMED, UNNAMED, get_name, get_row_count
from history.catalog.record import RECOVERY_SECONDS, RESTORE_ACTIONS, Attempt
from history.catalog.timeline import State, Timeline
from history.operations import Violation

KILLED_STATUS, FULL_DISK_STATUS, UNAVAILABLE_STATUS = -9, 4, 5


def check_version_order(timeline: Timeline) -> Iterator[Violation]:
    """A committed version is never lost or reordered, so no later reply shows an earlier one."""
    for observation in timeline.observations:
        if observation.version not in [
            state.version for state in timeline.list_states(observation.start, observation.end)
        ]:
            interval = f"from {observation.start:.3f} to {observation.end:.3f}"
            message = f"{observation.source} has version={observation.version}, which was not the newest {interval}"
            yield Violation("version_order", message)
    for listing in timeline.record.get_operations("listing", dataset=timeline.dataset):
        states = timeline.list_states(listing.start, listing.end)
        if timeline.site not in listing.result["sites"] and all(
            item.version and not item.is_retired for item in states
        ):
            yield Violation("version_order", f"the listing at {listing.start:.3f} lacks the site")


def has_effect(timeline: Timeline, attempt: Attempt, state: State) -> bool:
    intent, states = attempt.intent, timeline.states[1 : state.version + 1]
    if intent.is_purge:
        unpurged = {item for item in state.stored - state.partitions.items() if intent.covers_name(item[0])}
        for earlier in states[::-1]:
            unpurged -= earlier.purged
            if unpurged & earlier.partitions.items():
                return False
    if intent.is_append and intent.key and all(earlier.creators[0].intent.key != intent.key for earlier in states):
        return False  # A new key always appends.
    if intent.action in ("retire", "return"):
        is_absent = state.version == 0
        return is_absent or state.is_retired == (intent.action == "retire")
    if intent.is_append:
        return intent.contents[0] in state.partitions.values()
    return state.plan_partitions(intent) == state.partitions and not (intent.contents and state.is_retired)


def check_acknowledgments(timeline: Timeline) -> Iterator[Violation]:
    """Exit status 0 means that the whole effect held during the command, and the output says what changed."""
    for attempt in (attempt for attempt in timeline.attempts if attempt.is_acknowledged):
        version = attempt.version
        if version is not None and attempt.output["row_count"] != (row_count := timeline.states[version].row_count):
            message = f"{attempt} has row_count={attempt.output['row_count']}, expected {row_count}"
            yield Violation("version_row_count", message)
        states = timeline.list_states(attempt.start, attempt.end)
        states = [state for state in states if version is None or state.version <= version]
        if not any(has_effect(timeline, attempt, state) for state in states):
            yield Violation("effect_held", f"{attempt} lacks its effect in {[state.partitions for state in states]}")
    for previous, state in timeline.list_changes():
        before, after = previous.partitions.items(), state.partitions.items()
        expected = [sum(get_row_count(content) for _, content in items) for items in (after - before, before - after)]
        for attempt in (attempt for attempt in state.creators if attempt.reports_change):
            if (counts := [attempt.output["added_row_count"], attempt.output["removed_row_count"]]) != expected:
                yield Violation("counts_printed", f"{attempt} has the row counts {counts}, expected {expected}")


def find_broken_precondition(attempt: Attempt, state: State, partitions: dict[str, int]) -> Violation | None:
    """Returns why the state alone forbids the change to `partitions`."""
    intent, added = attempt.intent, partitions.items() - state.partitions.items()
    if state.is_retired and added:
        return Violation("retired_refuses", "adds rows to a retired site")
    if intent.key is None and intent.is_append and intent.contents[0] in state.partitions.values():
        return Violation("retry_once", "appends current rows without a key")
    was_stored = any(content == other for _, content in added for _, other in state.stored)
    if intent.key is None and was_stored and (intent.is_append or added & state.stored):
        return Violation("removed_stays", "returns removed rows without a key")
    change_version = max(
        (state.change_versions.get(name, 0) for name in state.list_changed_names(partitions)), default=0
    )
    if intent.if_version is not None and not intent.is_append and change_version > intent.if_version:
        return Violation("if_version", "changes a partition that changed after --if-version")
    purge_keys = [content for _, content in added] + [name for name, _ in added - state.kept]
    if any(state.purge_versions.get(key, 0) > (intent.if_version or 0) for key in purge_keys):
        return Violation("purged_stays", "adds purged rows, or rows under a purged name, without a later --if-version")
    return None


def check_changes(timeline: Timeline) -> Iterator[Violation]:
    for previous, state in timeline.list_changes():
        intent, changed_names = state.creators[0].intent, previous.list_changed_names(state.partitions)
        if not changed_names:
            continue
        subject = f"version={state.version} of {state.creators[0]}"
        if violation := find_broken_precondition(state.creators[0], previous, dict(state.partitions)):
            yield Violation(violation.rule, f"{subject} {violation.message}")
        earlier = [other for other in timeline.attempts if other.version is not None and other.version < state.version]
        for other in earlier + [item.creators[0] for item in timeline.states[1 : state.version]]:
            if intent.is_repetition_of(other.intent) or (intent.key and intent.key == other.intent.key):
                yield Violation("retry_once", f"{subject} changed {changed_names} after {other}")
                break
        if intent.if_version is None and not intent.is_append:
            staged_time = max(get_staged_time(timeline, attempt) for attempt in state.creators)
            for other in earlier:
                if other.start > staged_time and any(map(other.intent.covers_name, changed_names)):
                    yield Violation("later_command_stays", f"{subject} undid {other}, which started later")


def get_staged_time(timeline: Timeline, attempt: Attempt) -> float:
    """Returns a time by which the attempt had taken its base, unless the rows on its disk may have been another's."""
    is_ambiguous = timeline.record.has_restore(attempt.holder, attempt.start, attempt.end) or any(
        other is not attempt
        and other.holder == attempt.holder
        and other.start < attempt.end
        and other.end > attempt.start
        for other in timeline.attempts
        if set(other.intent.contents) & set(attempt.intent.contents)
    )
    return float("inf") if is_ambiguous else attempt.result.get("staged_time", float("inf"))


def is_refusal_justified(timeline: Timeline, attempt: Attempt, state: State) -> bool:
    intent = attempt.intent
    others = [other for other in timeline.attempts if not other.is_refused and other.start < attempt.end]
    if intent.action in ("retire", "return"):
        is_late = any(
            (
                intent.action == "retire"
                and other.intent.fingerprint == intent.fingerprint
                and intent.key in (None, other.intent.key)
            )
            or other.end + (0 if other.is_acknowledged else RECOVERY_SECONDS) > attempt.start
            for other in others
        )
        return state.version == 0 or (attempt.exit_status == 8 and is_late)
    if state.is_retired:
        return True
    if attempt.exit_status != 8:
        return not set(intent.dropped_names) <= {name for name, _ in state.stored}
    if any(
        intent.key and other.intent.key == intent.key and other.intent.fingerprint != intent.fingerprint
        for other in others
    ):
        return True
    is_repetition = any(intent.is_repetition_of(other.intent) for other in others)
    is_present = intent.is_append and intent.contents[0] in state.partitions.values()
    partitions = state.plan_partitions(intent, None if is_present and not intent.key else "+next")
    names = state.list_changed_names(partitions)
    if intent.is_purge:
        names |= {name for name, _ in state.stored - partitions.items() if intent.covers_name(name)}
    if not names:
        return False
    if is_repetition or find_broken_precondition(attempt, state, partitions):
        return True
    if intent.is_append and not has_all_partitions(timeline, attempt.holder, state, attempt.start, attempt.end):
        return True
    if (
        intent.is_replace
        and get_name(intent.contents[0]) == UNNAMED
        and intent.contents[0] in state.partitions.values()
    ):
        return True  # Another partition holds the file.
    if intent.is_replace and FIRST_UNNAMED in names & partitions.keys():
        # Unlike an append, a replacement cannot avoid a purged number.
        purges = [
            item
            for item in timeline.states[(intent.if_version or 0) + 1 : state.version + 1]
            if item.creators[0].intent.is_purge
        ]
        if any(item.creators[0].intent.covers_name(FIRST_UNNAMED) for item in purges):
            return True
    base_time = attempt.start
    if intent.if_version is not None:
        base_time = timeline.earliest_times[min(intent.if_version, state.version)]
    return any(
        other.end + (0 if other.is_acknowledged else RECOVERY_SECONDS) > base_time
        and any(other.intent.covers_name(name) or (other.intent.is_append and name[0] == UNNAMED) for name in names)
        for other in others
    )


def check_failures(timeline: Timeline) -> Iterator[Violation]:
    """A command fails only for a documented reason that the history confirms."""
    for attempt in timeline.attempts:
        faults = timeline.record.list_faults(attempt.start - RECOVERY_SECONDS, attempt.end)
        disk_actions = {fault.arguments["action"] for fault in faults if fault.arguments["target"] == attempt.holder}
        if attempt.result.get("has_timed_out"):
            yield Violation("command_ends", f"{attempt} did not end")
        elif attempt.exit_status == FULL_DISK_STATUS:
            if "fill" not in disk_actions or not attempt.intent.contents:
                yield Violation("justified_refusal", f"{attempt} needs no space, or had it")
        elif attempt.is_refused:
            states = timeline.list_states(attempt.start, attempt.end)
            is_unopened = "never" in attempt.result["stderr"] and disk_actions.intersection(RESTORE_ACTIONS)
            if not (is_unopened or any(is_refusal_justified(timeline, attempt, state) for state in states)):
                candidates = {state.version: state.partitions for state in states}
                yield Violation("justified_refusal", f"{attempt} has no cause in the versions {candidates}")
        elif attempt.exit_status == UNAVAILABLE_STATUS:
            if not faults:
                yield Violation("justified_refusal", f"{attempt} met no fault")
        elif attempt.exit_status not in (0, KILLED_STATUS):
            yield Violation("justified_refusal", f"{attempt} has an exit status that no fault within the limit causes")
