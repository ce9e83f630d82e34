"""Types of options and of the service's JSON documents. docs/api.md and docs/analytics.md explain the members."""

import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, NotRequired, TypeAlias, TypedDict

import numpy as np
from numpy.typing import NDArray

StrPath: TypeAlias = str | os.PathLike[str]
Metric: TypeAlias = Literal["euclidean", "cosine"]


class JobOptions(TypedDict, total=False):
    dataset: str
    epsilon: float
    seed: int
    excluded_sites: Sequence[str]
    allow_empty_sites: bool
    first_partition: str | None
    last_partition: str | None
    site_timeout_seconds: int
    standardize: bool
    metric: Metric
    skip_zero_vectors: bool
    warm_start_job_id: str | None


class AssignOptions(TypedDict, total=False):
    site_timeout_seconds: int | None
    sites: Sequence[str]
    excluded_sites: Sequence[str]
    newest: bool
    dataset: str | None
    first_partition: str | None
    last_partition: str | None
    allow_empty_sites: bool
    comparison_job_id: str | None


class ReaderOptions(TypedDict, total=False):
    """The options of docs/input-formats.md."""

    feature_columns: Sequence[str]
    ignore_columns: Sequence[str]
    id_column: str
    weight_column: str
    delimiter: str
    decimal_comma: bool
    decimal_point: bool
    allow_multiline_fields: bool
    header: bool
    skip_invalid_rows: bool
    allow_precision_loss: bool


class OperationOptions(TypedDict, total=False):
    sites: Sequence[str]
    excluded_sites: Sequence[str]
    regions: Sequence[str]
    excluded_regions: Sequence[str]
    site_timeout_seconds: int


class IngestOptions(OperationOptions, ReaderOptions, total=False):
    dataset: str
    partition: str | None
    register: bool
    replace: bool
    append: bool
    allow_empty: bool
    key: str | None


class TableOptions(TypedDict, total=False):
    dataset: str
    feature_columns: Sequence[str]
    id_column: str
    weight_column: str
    register: bool
    replace: bool
    if_version: Mapping[str, int]
    skip_invalid_rows: bool
    allow_precision_loss: bool
    site_timeout_seconds: int


class JobParameters(TypedDict):
    dataset: str
    k: int
    epsilon: float
    seed: int
    excluded_sites: list[str]
    allow_empty_sites: bool
    first_partition: str | None
    last_partition: str | None
    site_timeout_seconds: int
    standardize: bool
    metric: Metric
    skip_zero_vectors: bool
    warm_start_job_id: str | None


class ByteTotals(TypedDict):
    total: int
    cross_region: int


class Step(TypedDict):
    step: str
    start_seconds: float
    end_seconds: float | None
    slowest_sites: list[dict[str, Any]]
    blocked_intervals: list[dict[str, Any]]


class Link(TypedDict):
    step: str
    region: str
    is_site_link: bool
    is_cross_region: bool
    downstream_bytes: int
    upstream_bytes: int


class BlockingNode(TypedDict):
    node: str
    reason: str
    blocked_seconds: float


class JobError(TypedDict):
    code: str
    message: str


class PartitionFile(TypedDict):
    name: str
    row_count: int


class Partition(TypedDict):
    """A report lists `files`, and Client.list_partitions lists the last three."""

    name: str
    digest: str
    row_count: int
    files: NotRequired[list[PartitionFile]]
    holders: NotRequired[list[str]]
    table_id: NotRequired[str]
    missing_copy_count: NotRequired[int]


class PartitionPage(TypedDict, total=False):
    """Selects one site, or part of each site's partitions. A negative offset counts from the end."""

    site: str
    partition_offset: int
    partition_limit: int


class SitePartitions(TypedDict):
    site: str
    region: str | None
    version: int
    commit_unix_ms: int | None
    row_count: int
    partitions: list[Partition]
    partition_count: NotRequired[int]


class IncompleteSite(TypedDict):
    site: str
    missing_copy_count: int
    last_error: str | None


class Copies(TypedDict):
    dataset: str
    copy_count: int
    copy_mib_per_second: float
    dead_node_seconds: int
    missing_copy_count: int
    incomplete_sites: list[IncompleteSite]


class DatasetDeletion(TypedDict):
    dataset: str
    deleted_job_ids: list[str]
    remaining_job_ids: list[str]
    pending_holders: list[str]


class Node(TypedDict):
    name: str
    role: Literal["coordinator", "relay", "site"]
    region: str | None
    is_up: bool
    error: str | None
    has_other_configuration: bool
    last_success_unix_ms: int | None
    certificate_expiry_unix_ms: int | None


class Version(TypedDict):
    site: str
    store_id: str
    version: int
    digest: str
    row_count: int
    dimension: int
    commit_unix_ms: int
    max_magnitude: float
    projection_seed: int


class ReportVersion(Version):
    partitions: list[Partition]


class CommitReport(Version):
    dataset: str
    added_partitions: list[str]
    dropped_partitions: list[str]
    added_row_count: int
    removed_row_count: int
    similar_appends: list[str]
    affected_job_ids: list[str]
    pending_holders: list[str]


class IngestReport(CommitReport):
    stored_row_count: int
    registered_row_count: int
    skipped_row_count: int
    duplicate_version: int | None


class Drift(TypedDict):
    distances: list[float]
    previous_cluster_sizes: list[float]
    relocated_ids: list[int]
    changed_row_share: float | None


class JobResult(TypedDict):
    point_count: int
    total_weight: float
    dimension: int
    center_count: int
    coreset_row_count: int
    reservoir_row_count: int
    zero_vector_count: int
    estimated_cost: float
    rounding_cost: float | None
    exact_cost: float | None
    digest: str
    seeding: dict[str, int]
    accuracy: dict[str, Any]
    reuse: dict[str, int]
    plan: dict[str, Any] | None
    solver: dict[str, Any]


class JobSummary(TypedDict):
    """The members that a job and its report share."""

    job_id: str
    kind: Literal["cluster", "assign", "recluster"]
    source_job_id: str | None
    series: str | None
    start_job_id: str | None
    comparison_job_id: str | None
    initial_centers_digest: str | None
    parameters: JobParameters
    first_partition_read: str | None
    last_partition_read: str | None
    algorithm_version: int
    submit_unix_ms: int
    start_unix_ms: int | None
    finish_unix_ms: int | None
    job_seconds: float | None
    bytes: ByteTotals
    bytes_are_upper_bound: bool
    budget: ByteTotals
    steps: list[Step]
    links: list[Link]
    congestion_control: str | None
    serving_holders: list[dict[str, Any]]
    segment_warning: str | None
    rerun: dict[str, Any] | None


class Job(JobSummary):
    state: Literal["pinning", "queued", "running", "done", "refused", "failed", "cancelled"]
    sequence: int
    idempotency_key: str
    completed_fraction: float
    remaining_seconds: float | None
    blocking_nodes: list[BlockingNode]
    is_released: bool
    result: JobResult | None
    error: JobError | None


class Report(JobSummary, JobResult):
    format_version: int
    versions: list[ReportVersion]
    feature_names: list[str]
    vector_column: str | None
    tensor_layout: str | None
    id_type: str | None
    id_format: str | None
    cluster_sizes: list[float]
    parent_ids: list[int] | None
    feature_mean: list[float] | None
    feature_scale: list[float] | None
    drift: Drift | None
    ingest_seconds: float | None


class RowCounts(TypedDict):
    added_row_count: int
    removed_row_count: int
    skipped_row_count: int
    label_count: int


class OperationSite(RowCounts):
    site: str
    state: Literal["running", "blocked", "done", "failed"]
    error: JobError | None
    holder: NotRequired[str]
    """The node that ran the command, if it is not the site's own."""


class OperationSummary(RowCounts):
    operation_id: str
    kind: Literal["ingest", "drop-partition", "export-labels"]
    state: Literal["running", "done", "failed", "cancelled"]
    parameters: dict[str, Any]
    idempotency_key: str
    submit_unix_ms: int
    finish_unix_ms: int | None
    feature_columns: list[str]
    site_count: int
    done_site_count: int
    failed_site_count: int
    error: JobError | None


class Operation(OperationSummary):
    sites: list[OperationSite]


class TableReport(TypedDict):
    snapshot_id: int | None
    added_row_count: int
    removed_row_count: int
    skipped_row_count: int
    operations: list[Operation]


class Moves(TypedDict):
    previous_row_counts: list[int]
    unmoved_row_counts: list[int]
    from_labels: list[int]
    to_labels: list[int]
    row_counts: list[int]
    is_complete: bool


class Profile(TypedDict):
    format_version: int
    job_id: str
    row_counts: list[int]
    weights: list[float]
    costs: list[float]
    spreads: list[float]
    feature_names: list[str]
    centers: list[list[float]] | None
    regions: list[dict[str, Any]]
    moves: Moves | None


@dataclass(frozen=True, eq=False)
class JobOutput:
    """A done job's centers, weighted coreset and report."""

    centers: NDArray[np.float64]
    coreset_points: NDArray[np.floating[Any]]
    coreset_weights: NDArray[np.float64]
    report: Report = field(repr=False)
