"""What a history says about each site's versions and about each job."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from http import HTTPStatus

from history.api import FINAL_STATES
from history.operations import Json, Operation, Violation
from history.partitions import list_revisions, make_partition, parse_partition, select_partitions
from history.workload import DAILY_DATASET, Batch, Workload

ENVIRONMENT_EXIT_STATUSES = (None, -9, 5)  # The client was killed, the command was killed, or `unavailable`.
EMPTY_DIGEST = "99aa06d3014798d86001c324468d497f"  # Of a version without partitions: the XXH3-128 of no bytes.


@dataclass(frozen=True)
class SiteVersion:
    """The version became the site's newest at some time between `start` and `end`."""

    number: int
    digest: str
    batches: tuple[Batch, ...]
    start: float
    end: float

    @property
    def row_count(self) -> int:
        return sum(batch.row_count for batch in self.batches)

    def matches_record(self, record: Json) -> bool:
        return (self.number, self.digest, self.row_count) == (record["version"], record["digest"], record["row_count"])


@dataclass(frozen=True)
class Purge:
    batches: list[Batch]  # Revisions of one partition.
    affected_job_ids: list[str]
    start: float
    end: float


@dataclass
class Job:
    job_id: str
    submit: Operation  # The first request with the job's idempotency key.
    parameters: Json  # As the client requested them, or as inherited from the source.
    kind: str = "cluster"
    source_job_id: str | None = None  # Of an `assign` or `recluster` job, and of its reruns.
    observations: list[Operation] = field(default_factory=list)  # Operations that returned the job's status.
    fetches: list[Operation] = field(default_factory=list)
    deletion: Operation | None = None

    def get_parent_job_id(self) -> str | None:
        """Returns the job whose version list this one inherits."""
        return self.submit.arguments["original_job_id"] or self.source_job_id

    def get_sequence(self) -> int:
        return int(self.submit.result["body"]["sequence"])

    def get_final_observation(self) -> Operation | None:
        finals = [status for status in self.observations if status.result["body"]["state"] in FINAL_STATES]
        return min(finals, key=lambda status: status.end, default=None)

    def get_pinning_end(self) -> float:
        ends = (status.end for status in self.observations if status.result["body"]["state"] != "pinning")
        return min(ends, default=math.inf)

    def get_results(self) -> list[Json]:
        return [fetch.result for fetch in self.fetches if fetch.result["status"] == HTTPStatus.OK]


class Model:
    """`violations` lists the responses that contradict earlier ones, found while the model was built."""

    def __init__(self, workload: Workload, operations: list[Operation]) -> None:
        self.workload = workload
        self.operations = operations
        self.violations: list[Violation] = []
        self.jobs: dict[str, Job] = {}
        # Keyed by (dataset, site), in order of time.
        self.versions: defaultdict[tuple[str, str], list[SiteVersion]] = defaultdict(
            lambda: [SiteVersion(0, EMPTY_DIGEST, (), -math.inf, -math.inf)]
        )
        self.purges: list[Purge] = []
        self._add_versions()
        self._add_partition_versions()
        self._add_jobs()
        for deletion in self.get_operations("delete"):
            self.jobs[deletion.arguments["job_id"]].deletion = deletion

    def get_operations(self, *kinds: str) -> list[Operation]:
        return [operation for operation in self.operations if operation.kind in kinds]

    def list_ancestors(self, job: Job) -> Iterator[Job]:
        """Yields the job that this one reruns, assigns, reclusters or warm-starts from, then that job's, and so on."""
        while job_id := job.get_parent_job_id() or job.parameters.get("warm_start_job_id"):
            job = self.jobs[job_id]
            yield job

    def find_root_job(self, job: Job) -> Job:
        """Returns the job that selected this one's versions."""
        while parent_job_id := job.get_parent_job_id():
            job = self.jobs[parent_job_id]
        return job

    def list_versions(self, dataset: str, site: str, start: float, end: float) -> list[SiteVersion]:
        """Returns the versions that may have been the site's newest at some time from `start` to `end`."""
        versions = self.versions[dataset, site]
        superseded_times = [*(version.end for version in versions[1:]), math.inf]
        return [
            version
            for version, superseded_time in zip(versions, superseded_times, strict=True)
            if version.start <= end and start <= superseded_time
        ]

    def list_purged_batches(self, unix_seconds: float = math.inf) -> set[Batch]:
        return {batch for purge in self.purges if purge.end <= unix_seconds for batch in purge.batches}

    def list_job_batches(self, job: Job) -> set[Batch]:
        """Returns the rows of all sites, or nothing unless the job is done."""
        site_batches = self.find_batches(job, job.get_results()[0]["report"]) if job.get_results() else None
        return {batch for batches in (site_batches or {}).values() for batch in batches}

    def match_version(self, job: Job, record: Json, versions: list[SiteVersion]) -> tuple[Batch, ...] | None:
        """Returns the job's rows at a site if `record`, of its version list, describes one of `versions`."""
        if job.parameters["dataset"] != DAILY_DATASET:
            return next((version.batches for version in versions if version.matches_record(record)), None)
        # A repeated purge is a version too, so clients cannot predict the numbers.
        batches = tuple(parse_partition(self.workload, record["site"], entry) for entry in record["partitions"])
        is_known = any(select_partitions(version.batches, job.parameters) == batches for version in versions)
        return batches if is_known and record["row_count"] == sum(batch.row_count for batch in batches) else None

    def get_label_exports(self, job: Job) -> dict[tuple[str, str], Json]:
        """Returns the result of the job's last `export-labels`, by site and holder."""
        exports = [export for export in self.get_operations("export") if export.arguments["job_id"] == job.job_id]
        return {(export.arguments["site"], export.arguments["holder"]): export.result for export in exports}

    def find_batches(self, job: Job, report: Json) -> dict[str, tuple[Batch, ...]] | None:
        """Returns each site's rows according to the report's version list, or None if a version is unknown."""
        batches = {}
        for record in report["versions"]:
            versions = self.versions[job.parameters["dataset"], record["site"]]
            if (site_batches := self.match_version(job, record, versions)) is None:
                return None
            batches[record["site"]] = site_batches
        return batches

    def _add_violation(self, rule: str, message: str) -> None:
        self.violations.append(Violation(rule, message))

    def _add_versions(self) -> None:
        first_attempt_starts: dict[Batch, float] = {}
        acknowledged: set[Batch] = set()
        for operation in self.get_operations("ingest"):
            batch = Batch(**operation.arguments["batch"])
            start = first_attempt_starts.setdefault(batch, operation.start)
            if (exit_status := operation.result.get("exit_status")) != 0:
                if exit_status not in ENVIRONMENT_EXIT_STATUSES:
                    self._add_violation("ingest_refused", f"{batch}: {operation.result}")
                continue
            record = operation.result["output"]
            versions = self.versions[batch.dataset, batch.site]
            if batch not in acknowledged:
                acknowledged.add(batch)
                batches = (batch,) if operation.arguments["is_replace"] else (*versions[-1].batches, batch)
                versions.append(SiteVersion(versions[-1].number + 1, record["digest"], batches, start, operation.end))
            if not versions[-1].matches_record(record):
                expected = f"version={versions[-1].number}, row_count={versions[-1].row_count}"
                self._add_violation("ingest_once", f"{batch} returned {record}, expected {expected}")

    def _add_partition_versions(self) -> None:
        first_attempt_starts: dict[tuple[Batch, bool], float] = {}
        for change in self.get_operations("change"):
            batch, is_drop = Batch(**change.arguments["batch"]), change.arguments["is_drop"]
            start = first_attempt_starts.setdefault((batch, is_drop), change.start)
            if (exit_status := change.result.get("exit_status")) != 0:
                if exit_status not in ENVIRONMENT_EXIT_STATUSES:
                    self._add_violation("ingest_refused", f"{change.arguments}: {change.result}")
                continue
            versions = self.versions[batch.dataset, batch.site]
            batches = [other for other in versions[-1].batches if other.day != batch.day] + ([] if is_drop else [batch])
            batches.sort(key=lambda other: other.day)
            versions.append(replace(versions[-1], batches=tuple(batches), start=start, end=change.end))
            if change.arguments["is_purge"]:
                removed = batch if is_drop else make_partition(self.workload, batch.site, batch.day, batch.revision - 1)
                job_ids = change.result["output"]["affected_job_ids"]
                self.purges.append(Purge(list_revisions(self.workload, removed), job_ids, start, change.end))

    def _make_job(self, job_id: str, submit: Operation, request: Json) -> Job:
        if original_job_id := submit.arguments["original_job_id"]:
            original = self.jobs[original_job_id]
            return Job(job_id, submit, original.parameters, original.kind, original.source_job_id)
        if source_job_id := submit.arguments.get("source_job_id"):
            source = self.jobs[source_job_id]
            # `recluster` starts from the coreset's job, so it does not inherit the timeout of an `assign` job.
            while (submit.arguments["job_kind"], source.kind) == ("recluster", "assign") and source.source_job_id:
                source = self.jobs[source.source_job_id]
            parameters = source.parameters | request
            parameters.pop("warm_start_job_id", None)
            return Job(job_id, submit, parameters, submit.arguments["job_kind"], source_job_id)
        return Job(job_id, submit, request)

    def _add_jobs(self) -> None:
        job_ids_by_key: dict[str, str] = {}
        key_transfers: list[tuple[str, Json]] = []  # The earlier job's ID, and the status of the one that took its key.
        for operation in self.get_operations("submit", "conflicting_submit", "status", "cancel", "fetch"):
            if not operation.result:
                continue
            body, status = operation.result.get("body", {}), operation.result["status"]
            if operation.kind == "conflicting_submit" and (
                status != HTTPStatus.OK or body.get("job_id") in (None, *self.jobs)
            ):
                if status != HTTPStatus.CONFLICT:
                    self._add_violation("submit_once", f"{operation.arguments}: status={status}, expected a conflict")
                continue
            if operation.kind in ("submit", "conflicting_submit"):
                if status != HTTPStatus.OK:
                    self._add_violation("submit_refused", f"{operation.arguments}: status={status}, {body}")
                    continue
                job_id, request = body["job_id"], dict(operation.arguments["body"])
                key = request.pop("idempotency_key")
                if job_ids_by_key.setdefault(key, job_id) != job_id:
                    key_transfers.append((job_ids_by_key[key], body))
                    job_ids_by_key[key] = job_id
                self.jobs.setdefault(job_id, self._make_job(job_id, operation, request))
            else:
                job_id = operation.arguments["job_id"]
            if job_id not in self.jobs:
                self._add_violation("submit_once", f"job_id={job_id} exists, but no submit returned it")
            elif status != HTTPStatus.OK and (operation.kind == "status" or status != HTTPStatus.CONFLICT):
                self._add_violation("job_durable", f"{operation.kind} of job_id={job_id}: status={status}, {body}")
            elif operation.kind == "fetch":
                self.jobs[job_id].fetches.append(operation)
            elif status == HTTPStatus.OK:
                self.jobs[job_id].observations.append(operation)
        for job_id, successor in key_transfers:
            final = self.jobs[job_id].get_final_observation()
            earlier = final.result["body"] if final else {"state": "unknown"}
            latest_finish_ms = successor["submit_unix_ms"] + 1000 * self.workload.clock_tolerance_seconds
            if earlier["state"] not in ("refused", "failed") or earlier["finish_unix_ms"] > latest_finish_ms:
                transfer = f"job_id={successor['job_id']} took the key of job_id={job_id}"
                self._add_violation("submit_once", f"{transfer}, which was neither refused nor failed by then")
