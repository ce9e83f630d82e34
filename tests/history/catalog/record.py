"""Typed access to the operations of a `catalog` history."""

import math
from collections.abc import Collection
from dataclasses import dataclass
from functools import cached_property
from http import HTTPStatus

from history.api import FINAL_STATES
from history.catalog.intents import REFUSAL_STATUSES, Intent
from history.operations import Json, Operation

RECOVERY_SECONDS = 10  # A fault's effects, such as a retry backoff or a commit in flight, may outlast it by this long.
JOB_STORE = "job_store"  # The target of its faults.
RESTORE_ACTIONS = ("roll_back", "erase")


@dataclass(eq=False)
class Attempt:
    """One process of a command."""

    intent: Intent
    holder: str
    start: float
    end: float
    result: Json

    def __str__(self) -> str:
        outcome = f"version={self.version}" if self.is_acknowledged else self.result.get("stderr", "").strip()
        return (
            f"[{self.intent} at holder={self.holder}, {self.start:.3f} to {self.end:.3f}: {self.exit_status} {outcome}]"
        )

    @property
    def exit_status(self) -> int | None:
        return self.result.get("exit_status")

    @property
    def is_acknowledged(self) -> bool:
        return self.exit_status == 0

    @property
    def is_refused(self) -> bool:
        return self.exit_status in REFUSAL_STATUSES

    @property
    def output(self) -> Json:
        output: Json = self.result.get("output", {})
        return output

    @property
    def version(self) -> int | None:
        """None unless an ingest or a drop was acknowledged."""
        return self.output.get("version")

    @property
    def reports_change(self) -> bool:
        return bool(self.output.get("added_row_count") or self.output.get("removed_row_count"))

    @property
    def commit_deadline(self) -> float:
        """The request of a command without a reply can commit at any later time."""
        return self.end if self.is_acknowledged or self.is_refused else math.inf


@dataclass(eq=False)
class Job:
    job_id: str
    submit: Operation
    root_submit: Operation  # Of the job that selected the partitions.
    statuses: list[Operation]
    results: list[Operation]  # The successful fetches.
    deletions: list[Operation]

    @property
    def dataset(self) -> str:
        return str(self.root_submit.arguments["body"]["dataset"])

    def get_version_record(self, site: str) -> Json | None:
        records = self.results[0].result["versions"] if self.results else []
        return next((record for record in records if record["site"] == site), None)


@dataclass
class Record:
    operations: list[Operation]

    def get_operations(self, kind: str, **arguments: object) -> list[Operation]:
        return [
            operation
            for operation in self._operations_by_kind.get(kind, ())
            if operation.result and all(operation.arguments.get(key) == value for key, value in arguments.items())
        ]

    def list_faults(
        self, start: float, end: float, targets: Collection[str] = (), actions: Collection[str] = ()
    ) -> list[Operation]:
        """Returns the faults that overlap the interval. An empty collection selects all."""
        return [
            fault
            for fault in self._operations_by_kind.get("fault", ())
            if fault.start < end and fault.end > start
            if not targets or fault.arguments["target"] in targets
            if not actions or fault.arguments["action"] in actions
        ]

    def has_restore(self, target: str, start: float, end: float) -> bool:
        return bool(self.list_faults(start, end, [target], RESTORE_ACTIONS))

    def may_have_lost(self, job: Job, end: float) -> bool:
        """Whether by `end` the job store was erased, or restored from a backup that may precede the job's end."""
        final_time = min((status.end for status in job.statuses if status.result["state"] in FINAL_STATES), default=end)
        restores = self.list_faults(job.submit.start, end, [JOB_STORE], RESTORE_ACTIONS)
        return any(restore.arguments["backup_time"] < final_time for restore in restores)

    @cached_property
    def attempts(self) -> list[Attempt]:
        return [
            Attempt(
                Intent.from_json(item.arguments["intent"]), item.arguments["holder"], item.start, item.end, item.result
            )
            for item in self.get_operations("command")
        ]

    @cached_property
    def jobs(self) -> dict[str, Job]:
        jobs: dict[str, Job] = {}
        for submit in self.get_operations("submit"):
            if submit.result["status"] == HTTPStatus.OK:
                job_id, source_job_id = submit.result["job_id"], submit.arguments["source_job_id"]
                # A source that is not in `jobs` was accepted without a reply, and found by the audit.
                if source_job_id is None or source_job_id in jobs:
                    root_submit = jobs[source_job_id].root_submit if source_job_id else submit
                    jobs[job_id] = Job(job_id, submit, root_submit, [], [], [])
        for kind in ("status", "fetch", "delete"):
            for operation in self.get_operations(kind):
                job = jobs.get(operation.arguments["job_id"])
                if job and (kind != "fetch" or operation.result["status"] == HTTPStatus.OK):
                    {"status": job.statuses, "fetch": job.results, "delete": job.deletions}[kind].append(operation)
        return jobs

    @cached_property
    def _operations_by_kind(self) -> dict[str, list[Operation]]:
        operations: dict[str, list[Operation]] = {}
        for operation in self.operations:
            operations.setdefault(operation.kind, []).append(operation)
        return operations
