"""The client of the HTTP API."""

import math
import os
import time
import tomllib
import uuid
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, Self, Unpack, cast
from urllib.parse import quote, urlencode

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coreset.documents import (
    AssignOptions,
    Copies,
    DatasetDeletion,
    IngestOptions,
    Job,
    JobOptions,
    JobOutput,
    Node,
    Operation,
    OperationOptions,
    OperationSummary,
    PartitionPage,
    Profile,
    Report,
    SitePartitions,
    StrPath,
    TableOptions,
    TableReport,
    Version,
)
from coreset.errors import (
    ERROR_CLASSES_BY_CODE,
    ConflictError,
    CoresetError,
    InvalidArgumentError,
    NotFoundError,
    PermissionDeniedError,
    WaitTimeoutError,
)
from coreset.input_files import check_is_not_masked, list_center_columns
from coreset.program import check_boolean
from coreset.progress import ProgressBar
from coreset.table_ingest import ingest_snapshot
from coreset.table_snapshot import read_table_snapshot
from coreset.transport import Transport, read_json, read_npy

# The coordinator answers a poll as soon as the job ends, so this limits only the rate of progress updates.
# The coordinator deletes a job that compute_cost_curve leaves behind this long after the job has ended.
COST_CURVE_RETENTION_SECONDS = 60
POLL_SECONDS = 0.5


def read_text(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        error_class = PermissionDeniedError if isinstance(error, PermissionError) else NotFoundError
        raise error_class(f"cannot read path={path}: {error.strerror}") from None


class TokenFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._token = read_text(path)

    def reload_token(self) -> str:
        """Follows a replacement of the file, during which it may be missing or empty."""
        with suppress(NotFoundError):
            self._token = read_text(self._path) or self._token
        return self._token


def encode_page(page: PartitionPage) -> str:
    return f"?{urlencode(page, quote_via=quote)}" if page else ""


def make_job_target(job_id: str) -> str:
    if not isinstance(job_id, str) or not job_id:
        raise InvalidArgumentError(f'job_id={job_id!r:.100}, expected a non-empty string such as job["job_id"]')
    return f"/v1/jobs/{quote(job_id, safe='')}"


def make_operation_target(operation_id: str) -> str:
    if not isinstance(operation_id, str) or not operation_id:
        raise InvalidArgumentError(f"operation_id={operation_id!r:.100}, expected a non-empty string")
    return f"/v1/operations/{quote(operation_id, safe='')}"


def encode_initial_centers(centers: ArrayLike | None) -> dict[str, Any]:
    """Returns the members of a request."""
    check_is_not_masked("initial_centers", centers)
    rows = None if centers is None else np.asarray(centers, dtype=np.float64).tolist()
    return {"initial_centers": rows, "initial_feature_names": list_center_columns(centers)}


class Client:
    """Submits and reads jobs. Thread-safe.

    Every call follows the leader, and retries for `retry_seconds` while no coordinator answers. An attempt fails after
    `timeout_seconds` without a byte. A method that creates a job returns it at once, and never creates it twice; pass
    an `idempotency_key` to extend that to a repeated call. A `token` that is a function is called for each request.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        ca_file: StrPath,
        token: str | Callable[[], str],
        retry_seconds: float = 20,
        timeout_seconds: float = 10,
    ) -> None:
        urls = [urls] if isinstance(urls, str) else urls
        get_token = token if callable(token) else partial(str, token)
        self._transport = Transport(urls, ca_file, get_token, retry_seconds, timeout_seconds + POLL_SECONDS)

    @classmethod
    def from_config(cls, config_path: StrPath | None = None, *, retry_seconds: float = 20) -> Self:
        """Reads the cluster's TOML file: by default $CORESET_CONFIG, or cluster.toml."""
        path = Path(config_path or os.environ.get("CORESET_CONFIG") or "cluster.toml")
        try:
            config = tomllib.loads(read_text(path))
            urls = [f"https://{coordinator['address']}" for coordinator in config["coordinators"]]
        except (tomllib.TOMLDecodeError, KeyError, TypeError) as error:
            raise InvalidArgumentError(f"cannot find the coordinators in config_path={path}: {error!r}") from None
        directory = path.parent / config.get("credentials_directory", "credentials")
        token = TokenFile(directory.absolute() / "api_token").reload_token
        return cls(urls, ca_file=directory / "ca.crt", token=token, retry_seconds=retry_seconds)

    def submit_job(
        self,
        k: int,
        *,
        initial_centers: ArrayLike | None = None,
        series: str | None = None,
        regions: Sequence[str] = (),
        excluded_regions: Sequence[str] = (),
        idempotency_key: str | None = None,
        **options: Unpack[JobOptions],
    ) -> Job:
        """Starts clustering the newest version of a dataset. `initial_centers` are in the rows' original units."""
        members: dict[str, Any] = {"series": series, "regions": regions, "excluded_regions": excluded_regions}
        members["is_key_generated"] = idempotency_key is None
        return self._create_job(
            "/v1/jobs", idempotency_key, k=k, **encode_initial_centers(initial_centers), **members, **options
        )

    def assign_labels(
        self, job_id: str, *, idempotency_key: str | None = None, **options: Unpack[AssignOptions]
    ) -> Job:
        """Starts a job that labels every row at its site, and gives the exact cost and a segment profile."""
        return self._create_job(f"{make_job_target(job_id)}/assign", idempotency_key, **options)

    def recluster_job(
        self,
        job_id: str,
        k: int,
        *,
        seed: int | None = None,
        warm_start_job_id: str | None = None,
        initial_centers: ArrayLike | None = None,
        nested: bool | None = None,
        delete_after_seconds: int | None = None,
        idempotency_key: str | None = None,
    ) -> Job:
        """Starts a job that solves for a smaller `k` on the stored coreset, without contacting a site.

        With `nested`, its segments are unions of those of `job_id`, and its report has each one's parent.
        With `delete_after_seconds`, the coordinator deletes the job that long after it has ended.
        """
        start = {"warm_start_job_id": warm_start_job_id, **encode_initial_centers(initial_centers)}
        target = f"{make_job_target(job_id)}/recluster"
        return self._create_job(
            target, idempotency_key, k=k, seed=seed, nested=nested, delete_after_seconds=delete_after_seconds, **start
        )

    def compute_cost_curve(self, job_id: str, k_values: Iterable[int], *, seed: int | None = None) -> dict[int, float]:
        """Returns the estimated cost for each of `k_values`, from the job's stored coreset. Leaves no job behind."""
        costs = {}
        for k in sorted(set(k_values), reverse=True):
            submit_job = partial(
                self.recluster_job,
                job_id,
                k,
                seed=seed,
                delete_after_seconds=COST_CURVE_RETENTION_SECONDS,
                idempotency_key=uuid.uuid4().hex,
            )
            job = None
            try:
                job = submit_job()
                self.wait_for_job(job["job_id"])
                costs[k] = self.fetch_report(job["job_id"], partition_limit=0)["estimated_cost"]
                self.delete_job(job["job_id"])
            except BaseException as error:
                # An interrupted submission may have created the job. Repeating it returns that job.
                if job or not isinstance(error, Exception):
                    try:
                        self._discard_job((job or submit_job())["job_id"])
                    except CoresetError as cleanup_error:
                        error.add_note(f"cannot delete the recluster job of k={k}: {cleanup_error}")
                raise
        return dict(reversed(costs.items()))

    def rerun_job(self, job_id: str, *, idempotency_key: str | None = None) -> Job:
        """Starts a job that recomputes a done job on the same data versions."""
        return self._create_job(f"{make_job_target(job_id)}/rerun", idempotency_key)

    def cancel_job(self, job_id: str) -> Job:
        return cast(Job, self._request_json("POST", f"{make_job_target(job_id)}/cancel"))

    def delete_job(self, job_id: str) -> list[str]:
        """Permanently deletes a job that has ended. Returns the jobs whose deletion must follow to free its data."""
        return cast(list[str], self._request_json("DELETE", make_job_target(job_id))["dependent_job_ids"])

    def get_job(self, job_id: str) -> Job:
        return cast(Job, self._request_json("GET", make_job_target(job_id)))

    def list_jobs(self, limit: int = 50, *, before_sequence: int | None = None, search: str = "") -> list[Job]:
        """Returns jobs newest first. For the next page, pass the last job's `sequence`.

        `search` selects the jobs in that state, or whose ID, idempotency key or dataset contains it.
        """
        cursor = "" if before_sequence is None else f"&before_sequence={before_sequence:d}"
        target = f"/v1/jobs?limit={limit:d}{cursor}&search={quote(search, safe='')}"
        return cast(list[Job], self._request_json("GET", target)["jobs"])

    def list_nodes(self) -> list[Node]:
        """Probes every relay and site, and returns their health after the leader's."""
        return cast(list[Node], self._request_json("GET", "/v1/nodes")["nodes"])

    def wait_for_job(
        self, job_id: str, *, timeout_seconds: float | None = None, show_progress: bool | None = None
    ) -> Job:
        """Returns the job once it is done, or raises its error. A timeout or an interrupt leaves it running."""
        with ProgressBar(show_progress) as progress:
            job: Job
            for job in self._poll_resource(make_job_target(job_id), timeout_seconds):
                if error := job["error"]:
                    error_class = ERROR_CLASSES_BY_CODE.get(error["code"], CoresetError)
                    raise error_class(error["message"], job)
                if job["state"] == "done":
                    if warning := job.get("segment_warning"):
                        warnings.warn(f"job_id={job_id}: {warning}", stacklevel=2)
                    return job
                progress.show_job(job)
        raise WaitTimeoutError(f"job_id={job_id} is still {job['state']} after timeout_seconds={timeout_seconds}", job)

    def ingest_files(
        self,
        paths: StrPath | Sequence[StrPath],
        *,
        idempotency_key: str | None = None,
        **options: Unpack[IngestOptions],
    ) -> Operation:
        """Starts an ingest at every site, where {site} and {region} expand in `paths`: absolute ones or s3:// URIs."""
        patterns = [os.fspath(path) for path in ([paths] if isinstance(paths, str | os.PathLike) else paths)]
        if options.get("delimiter") in ("tab", r"\t"):
            options["delimiter"] = "\t"
        return self._create_operation("/v1/operations/ingest", idempotency_key, paths=patterns, **options)

    def ingest_table(
        self,
        table: Any,
        *,
        site: str,
        partition: str | None = None,
        partition_filter: Callable[[str], bool] | None = None,
        excluded_sites: Sequence[str] = (),
        snapshot_id: int | None = None,
        allow_empty: bool = False,
        key: str | None = None,
        **options: Unpack[TableOptions],
    ) -> TableReport:
        """Makes the dataset equal to one snapshot of a deltalake.DeltaTable or a pyiceberg Table, and waits for that.

        In `site` and `partition`, {COLUMN} stands for a file's value of that partition column. Each site commits its
        part as one version, reads only the partitions that have changed, and drops those that have left the table or
        that `partition_filter` rejects by name. A selected file with deleted rows is refused before any site starts.
        """
        return ingest_snapshot(
            self,
            partial(self._create_operation, "/v1/operations/ingest", None),
            read_table_snapshot(table, snapshot_id),
            site=site,
            partition=partition,
            partition_filter=partition_filter,
            excluded_sites={excluded_sites} if isinstance(excluded_sites, str) else set(excluded_sites),
            allow_empty=check_boolean("allow_empty", allow_empty),
            key=key,
            options=options,
        )

    def drop_partitions(
        self,
        names: Sequence[str] = (),
        *,
        before: str | None = None,
        dataset: str = "default",
        key: str | None = None,
        idempotency_key: str | None = None,
        **options: Unpack[OperationOptions],
    ) -> Operation:
        """Starts to drop `names`, or the named partitions that precede `before`, at every site."""
        members = {
            "names": [names] if isinstance(names, str) else names,
            "before": before,
            "dataset": dataset,
            "key": key,
        }
        return self._create_operation("/v1/operations/drop-partition", idempotency_key, **members, **options)

    def export_labels(
        self,
        job_id: str,
        output: StrPath,
        *,
        first_partition: str | None = None,
        last_partition: str | None = None,
        idempotency_key: str | None = None,
        **options: Unpack[OperationOptions],
    ) -> Operation:
        """Makes every site of a done assign job write its labels to `output`, which is absolute and contains {site}."""
        members = {"output": os.fspath(output), "first_partition": first_partition, "last_partition": last_partition}
        return self._create_operation(f"{make_job_target(job_id)}/export-labels", idempotency_key, **members, **options)

    def get_operation(self, operation_id: str) -> Operation:
        return cast(Operation, self._request_json("GET", make_operation_target(operation_id)))

    def list_operations(self, limit: int = 20) -> list[OperationSummary]:
        """Returns the newest operations first."""
        return cast(list[OperationSummary], self._request_json("GET", f"/v1/operations?limit={limit:d}")["operations"])

    def cancel_operation(self, operation_id: str) -> Operation:
        return cast(Operation, self._request_json("POST", f"{make_operation_target(operation_id)}/cancel"))

    def wait_for_operation(
        self, operation_id: str, *, timeout_seconds: float | None = None, show_progress: bool | None = None
    ) -> Operation:
        """Returns the operation once every site is done. If any has failed, the error's notes name each of them."""
        with ProgressBar(show_progress) as progress:
            for operation in self._poll_resource(make_operation_target(operation_id), timeout_seconds):
                if operation["state"] == "done":
                    return cast(Operation, operation)
                if error := operation["error"]:
                    error_class = ERROR_CLASSES_BY_CODE.get(error["code"], CoresetError)
                    exception = error_class(error["message"], operation=operation)
                    for site in operation["sites"]:
                        if site["error"]:
                            exception.add_note(f"{site['site']}: {site['error']['message']}")
                    raise exception
                done_count, site_count = operation["done_site_count"], operation["site_count"]
                progress.show_progress(done_count / site_count, f"{done_count} of {site_count} sites done")
        raise WaitTimeoutError(
            f"operation_id={operation_id} is still running after timeout_seconds={timeout_seconds}", operation=operation
        )

    def fetch_report(self, job_id: str, **page: Unpack[PartitionPage]) -> Report:
        return cast(Report, self._request_json("GET", f"{make_job_target(job_id)}/report.json{encode_page(page)}"))

    def fetch_profile(self, job_id: str, *, include_centers: bool = True) -> Profile:
        """Returns the size, spread, regions and center of each segment of a done assign job."""
        query = "" if include_centers else "?include_centers=0"
        return cast(Profile, self._request_json("GET", f"{make_job_target(job_id)}/profile.json{query}"))

    def fetch_centers(self, job_id: str) -> NDArray[np.float64]:
        return self._fetch_array(job_id, "centers.npy")

    def fetch_output(self, job_id: str, *, scratch_directory: StrPath | None = None) -> JobOutput:
        """Downloads a done job's centers, coreset and report.

        With `scratch_directory`, the points are mapped from an unnamed file there, so they may exceed the memory.
        """
        return JobOutput(
            report=self.fetch_report(job_id),
            centers=self.fetch_centers(job_id),
            coreset_weights=self._fetch_array(job_id, "coreset_weights.npy"),
            coreset_points=self._fetch_array(job_id, "coreset_points.npy", scratch_directory),
        )

    def estimate_job(
        self,
        k: int,
        *,
        link_mbit: float | None = None,
        link_rtt_ms: float | None = None,
        row_count: int | None = None,
        dimension: int | None = None,
        **options: Unpack[JobOptions],
    ) -> dict[str, Any]:
        """Returns a job's expected bytes, budget, memory and time, without contacting a site."""
        body = {"link_mbit": link_mbit, "link_rtt_ms": link_rtt_ms, "row_count": row_count, "dimension": dimension}
        return cast(dict[str, Any], self._request_json("POST", "/v1/estimate", {"k": k, **body, **options}))

    def list_versions(self, dataset: str = "default") -> list[Version]:
        """Returns each site's recorded version of `dataset`."""
        return cast(list[Version], self._request_json("GET", f"/v1/datasets/{quote(dataset, safe='')}")["versions"])

    def list_datasets(self) -> list[str]:
        return cast(list[str], self._request_json("GET", "/v1/datasets")["datasets"])

    def list_partitions(self, dataset: str = "default", **page: Unpack[PartitionPage]) -> list[SitePartitions]:
        """Returns the partitions of each recorded or configured site, with their holders."""
        target = f"/v1/datasets/{quote(dataset, safe='')}/partitions{encode_page(page)}"
        return cast(list[SitePartitions], self._request_json("GET", target)["sites"])

    def set_copies(
        self,
        copy_count: int | None = None,
        *,
        dataset: str = "default",
        copy_mib_per_second: float | None = None,
        dead_node_seconds: int | None = None,
    ) -> Copies:
        """Makes each region keep `copy_count` copies of its partitions. A setting that is None keeps its value."""
        body = {
            "copy_count": copy_count,
            "copy_mib_per_second": copy_mib_per_second,
            "dead_node_seconds": dead_node_seconds,
        }
        return cast(Copies, self._send_command("PUT", f"/v1/datasets/{quote(dataset, safe='')}/copies", **body))

    def get_copies(self, dataset: str = "default") -> Copies:
        """Returns the settings, and the sites that lack copies."""
        return cast(Copies, self._request_json("GET", f"/v1/datasets/{quote(dataset, safe='')}/copies"))

    def delete_dataset(self, dataset: str, *, delete_jobs: bool = False, key: str | None = None) -> DatasetDeletion:
        """Erases all rows and labels of `dataset`. Without `delete_jobs`, its jobs keep their samples of the rows.

        To delete a dataset that was deleted before and has been used since, pass a new `key`.
        """
        target = f"/v1/datasets/{quote(dataset, safe='')}/delete"
        return cast(DatasetDeletion, self._send_command("POST", target, delete_jobs=delete_jobs, key=key))

    def retire_site(
        self, site: str, *, dataset: str | None = None, purge: bool = False, key: str | None = None
    ) -> list[str]:
        """Removes `site` from `dataset`, or from every dataset. Returns the jobs that may hold its purged rows.

        To retire a site that has returned and ingested since an earlier retirement, pass a new `key`.
        """
        target = f"/v1/sites/{quote(site, safe='')}/retire"
        response = self._send_command("POST", target, dataset=dataset, purge=purge, key=key)
        return cast(list[str], response["affected_job_ids"])

    def return_site(self, site: str, *, dataset: str | None = None, key: str | None = None) -> None:
        """Undoes the retirement of `site`, which then has no rows."""
        self._send_command("POST", f"/v1/sites/{quote(site, safe='')}/retire", dataset=dataset, undo=True, key=key)

    def _send_command(self, method: str, target: str, **members: Any) -> Any:
        """Adds an ID and a base, so that neither a retry nor a delayed request can undo a later command."""
        base_index = self._request_json("GET", "/v1/datasets")["log_index"]
        return self._request_json(method, target, {**members, "command_id": uuid.uuid4().hex, "base_index": base_index})

    def _discard_job(self, job_id: str) -> None:
        with suppress(ConflictError, NotFoundError):  # A job that has ended or was deleted cannot be cancelled.
            self.cancel_job(job_id)
        self.delete_job(job_id)

    def _create_job(self, target: str, idempotency_key: str | None, **members: Any) -> Job:
        return cast(Job, self._create_resource(target, idempotency_key, members))

    def _create_operation(self, target: str, idempotency_key: str | None, **members: Any) -> Operation:
        return cast(Operation, self._create_resource(target, idempotency_key, members))

    def _create_resource(self, target: str, idempotency_key: str | None, members: dict[str, Any]) -> Any:
        members["idempotency_key"] = uuid.uuid4().hex if idempotency_key is None else idempotency_key
        return self._request_json("POST", target, members)

    def _poll_resource(self, target: str, timeout_seconds: float | None) -> Iterator[Any]:
        """Yields a job or an operation at least once, and until the timeout."""
        deadline = math.inf if timeout_seconds is None else time.monotonic() + timeout_seconds
        while True:
            wait_seconds = min(POLL_SECONDS, max(0, deadline - time.monotonic()))
            yield self._request_json("GET", f"{target}?wait_seconds={wait_seconds:.3f}")
            if time.monotonic() >= deadline:
                return

    def _request_json(self, method: str, target: str, body: dict[str, Any] | None = None) -> Any:
        return self._transport.send_request(method, target, read_json, body)

    def _fetch_array(self, job_id: str, name: str, scratch_directory: StrPath | None = None) -> NDArray[Any]:
        read_array = partial(read_npy, scratch_directory=scratch_directory)
        return self._transport.send_request("GET", f"{make_job_target(job_id)}/{name}", read_array)


@dataclass(frozen=True)
class Dataset:
    """A running cluster's dataset, as the input of CoresetKMeans.fit."""

    client: Client
    name: str = "default"
    excluded_sites: Sequence[str] = ()
    site_timeout_seconds: int = 300
    first_partition: str | None = None
    last_partition: str | None = None
    allow_empty_sites: bool = False
    # If false, the estimator gets no coreset_points_ and coreset_weights_.
    fetch_coreset: bool = True
