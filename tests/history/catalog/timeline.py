"""Reconstructs which command committed each version of one site's dataset.

Replies name most versions. The others belong to commands without a reply, so a history can have several timelines.
"""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property

from history.catalog.intents import FIRST_UNNAMED, UNNAMED, Intent, get_name, get_row_count, parse_partitions
from history.catalog.record import Attempt, Job, Record
from history.operations import Violation

MAX_TIMELINE_COUNT = 64


@dataclass(frozen=True)
class State:
    """The catalog's state of the site at one version, as the documented effects of its commands give it."""

    version: int = 0
    partitions: Mapping[str, int] = field(default_factory=dict)  # By name, the content.
    is_retired: bool = False
    stored: frozenset[tuple[str, int]] = frozenset()  # The names and contents of this and all earlier versions.
    change_versions: Mapping[str, int] = field(default_factory=dict)  # By name, the last version that changed it.
    purge_versions: Mapping[str | int, int] = field(default_factory=dict)  # By name and by content.
    purged: frozenset[tuple[str, int]] = frozenset()  # What this version erased.
    kept: frozenset[tuple[str, int]] = frozenset()  # The partitions that the last purge of their names kept.
    creators: tuple[Attempt, ...] = ()  # Attempts of one intent, one of which committed this version.

    @property
    def row_count(self) -> int:
        return sum(map(get_row_count, self.partitions.values()))

    def plan_partitions(self, intent: Intent, append_name: str | None = None) -> dict[str, int]:
        """Returns the partitions after `intent`. An append without `append_name` adds nothing."""
        kept = {name: content for name, content in self.partitions.items() if not intent.covers_name(name)}
        if intent.is_append:
            return kept | ({append_name: intent.contents[0]} if append_name else {})
        return kept | {FIRST_UNNAMED if get_name(item) == UNNAMED else get_name(item): item for item in intent.contents}

    def list_append_names(self) -> set[str]:
        """No promise says whether the numbers of removed partitions are used again."""
        numbers = {int(name) for name, _ in self.stored if name.startswith(UNNAMED)}
        return {f"+{number + 1:08}" for number in {0, *numbers}} - self.partitions.keys()

    def list_changed_names(self, partitions: Mapping[str, int]) -> set[str]:
        return {name for name, _ in self.partitions.items() ^ partitions.items()}

    def apply_intent(self, creators: tuple[Attempt, ...], append_name: str | None) -> "State":
        intent, version = creators[0].intent, self.version + 1
        partitions = self.plan_partitions(intent, append_name)
        covered = {item for item in self.stored | partitions.items() if intent.is_purge and intent.covers_name(item[0])}
        purged = frozenset(covered - partitions.items())
        purged_keys: list[str | int] = [name for name, _ in covered if not name.startswith(UNNAMED)]
        purged_keys += [content for _, content in purged]
        return State(
            version,
            partitions,
            {"retire": True, "return": False}.get(intent.action, self.is_retired),
            self.stored.union(partitions.items()),
            {**self.change_versions, **dict.fromkeys(self.list_changed_names(partitions), version)},
            {**self.purge_versions, **dict.fromkeys(purged_keys, version)},
            purged,
            frozenset((self.kept - covered) | (covered - purged)),
            creators,
        )


@dataclass(frozen=True)
class Observation:
    """A reply that showed a version, which must have been the newest at some time between `start` and `end`."""

    source: str
    version: int
    start: float
    end: float
    row_count: int | None
    partitions: Mapping[str, int] | None = None

    def matches_state(self, state: State) -> bool:
        return self.row_count in (None, state.row_count) and self.partitions in (None, state.partitions)


@dataclass(frozen=True)
class Timeline:
    record: Record
    dataset: str
    site: str
    attempts: list[Attempt]
    observations: list[Observation]
    states: tuple[State, ...] = (State(),)  # By version.

    @cached_property
    def earliest_times(self) -> list[float]:
        """By version, a lower bound of the time of its commit."""
        times = [-math.inf]
        for state in self.states[1:]:
            times.append(max(times[-1], min(attempt.start for attempt in state.creators)))
        return times

    @cached_property
    def latest_times(self) -> list[float]:
        """By version, an upper bound of the time of its commit. The last one is for the version after the newest."""
        times = [math.inf] * (len(self.states) + 1)
        for observation in self.observations:
            if observation.version < len(self.states):
                times[observation.version] = min(times[observation.version], observation.end)
        for state in self.states[:0:-1]:
            deadline = max(attempt.commit_deadline for attempt in state.creators)
            times[state.version] = min(times[state.version], times[state.version + 1], deadline)
        return times

    def list_states(self, start: float, end: float) -> list[State]:
        """Returns the states that may have been the newest at some time between `start` and `end`."""
        return [
            state
            for state in self.states
            if self.earliest_times[state.version] <= end and start <= self.latest_times[state.version + 1]
        ]

    def find_pinned_state(self, job: Job) -> State | None:
        """Returns a state with the job's partitions that was the newest while they were selected."""
        if job.dataset != self.dataset or (entry := job.get_version_record(self.site)) is None:
            return None
        states = self.list_states(job.root_submit.start, job.results[0].end)
        states = [state for state in states if state.partitions == parse_partitions(entry["partitions"])]
        return min(states, key=lambda state: state.version != entry["version"], default=None)

    def list_changes(self) -> Iterator[tuple[State, State]]:
        return zip(self.states, self.states[1:], strict=False)


def list_observations(record: Record, dataset: str, site: str, attempts: list[Attempt]) -> list[Observation]:
    observations = [
        Observation(str(attempt), attempt.version, attempt.start, attempt.end, None)
        for attempt in attempts
        if attempt.version is not None
    ]
    observations += [
        Observation("a listing", entry["version"], listing.start, listing.end, entry["row_count"], partitions)
        for listing in record.get_operations("listing", dataset=dataset)
        if (entry := listing.result["sites"].get(site))
        for partitions in [parse_partitions(entry["partitions"])]
    ]
    observations += [
        Observation("site-versions", entry["version"], -math.inf, listing.end, entry["row_count"])
        for listing in record.get_operations("versions", site=site)
        for entry in listing.result["versions"]
        if entry["dataset"] == dataset
    ]
    return observations


def list_successors(timeline: Timeline, deadline: float) -> Iterator[State]:
    """Yields each state that a command which started before `deadline` can have committed next."""
    state = timeline.states[-1]
    used = {other.creators[0] for other in timeline.states if len(other.creators) == 1}
    candidates = [
        attempt
        for attempt in timeline.attempts[::-1]
        if not attempt.is_refused
        and attempt not in used
        and (attempt.version is None or attempt.version > state.version)
        if attempt.start < deadline and attempt.commit_deadline > timeline.earliest_times[-1]
    ]
    # A reply has the site's version at some time from the commit on.
    due = [attempt for attempt in candidates if attempt.reports_change and attempt.version == state.version + 1]
    groups: dict[object, list[Attempt]] = {}
    for attempt in due or candidates:
        groups.setdefault(attempt if attempt.reports_change else attempt.intent, []).append(attempt)
    for creators in groups.values() if len(due) <= 1 else ():
        intent = creators[0].intent
        names = creators[0].output.get("added_partitions") or sorted(state.list_append_names())
        for append_name in names if intent.is_append else [None]:
            successor = state.apply_intent(tuple(creators), append_name)
            has_changed = (successor.partitions, successor.is_retired) != (state.partitions, state.is_retired)
            has_new_rows = successor.partitions != state.partitions
            possible = tuple(item for item in creators if item.version is None or item.reports_change == has_new_rows)
            if possible and (has_changed or intent.is_purge):
                yield replace(successor, creators=possible)


def build_timelines(record: Record, dataset: str, site: str) -> list[Timeline] | Violation:
    """Returns the timelines that agree with all replies on the rows of every version."""
    attempts = [item for item in record.attempts if (item.intent.dataset, item.intent.site) == (dataset, site)]
    observations = list_observations(record, dataset, site, attempts)
    timelines = [Timeline(record, dataset, site, attempts, observations)]
    for version in range(1, 1 + max((observation.version for observation in observations), default=0)):
        deadline = min(observation.end for observation in observations if observation.version >= version)
        expected = [observation for observation in observations if observation.version == version]
        successors = [
            replace(timeline, states=(*timeline.states, state))
            for timeline in timelines
            for state in list_successors(timeline, deadline)
            if all(observation.matches_state(state) for observation in expected)
        ]
        if not successors:
            replies = {(item.source, item.row_count, str(item.partitions)) for item in expected}
            previous = timelines[0].states[-1].partitions
            message = f"no command leads from partitions={previous} to version={version} of the replies {replies}"
            return Violation("version_explained", message)
        timelines = sorted(successors, key=compute_total_delay)[:MAX_TIMELINE_COUNT]
    return timelines


def compute_total_delay(timeline: Timeline) -> float:
    """Orders the timelines by plausibility: a commit is rarely long after its process, or long before its reply."""
    return sum(
        max(0, timeline.earliest_times[state.version] - max(attempt.end for attempt in state.creators))
        + min((attempt.version or state.version) - state.version for attempt in state.creators)
        for state in timeline.states[1:]
    )
