"""Client and scikit-learn estimator for the coreset distributed k-means service."""

from typing import TYPE_CHECKING, Any

from coreset.client import Client, Dataset
from coreset.documents import IngestReport, Job, JobOptions, JobOutput, Operation, ReaderOptions, Report
from coreset.errors import (
    CancelledError,
    ConflictError,
    CoresetError,
    DataLossError,
    DeadlineExceededError,
    InvalidArgumentError,
    NotFoundError,
    PermissionDeniedError,
    ProgramNotFoundError,
    ResourceExhaustedError,
    UnavailableError,
    WaitTimeoutError,
)
from coreset.local_cluster import LocalCluster
from coreset.site_commands import drop_partitions, export_labels, ingest_rows

# scikit-learn takes about a second to import, which users of the client alone should not pay.
if TYPE_CHECKING:
    from coreset.estimator import CoresetKMeans
else:

    def __getattr__(name: str) -> Any:
        if name != "CoresetKMeans":
            raise AttributeError(f"module 'coreset' has no attribute {name!r}")
        from coreset.estimator import CoresetKMeans

        return CoresetKMeans


__all__ = [
    "CancelledError",
    "Client",
    "ConflictError",
    "CoresetError",
    "CoresetKMeans",
    "DataLossError",
    "Dataset",
    "DeadlineExceededError",
    "IngestReport",
    "InvalidArgumentError",
    "Job",
    "JobOptions",
    "JobOutput",
    "LocalCluster",
    "NotFoundError",
    "Operation",
    "PermissionDeniedError",
    "ProgramNotFoundError",
    "ReaderOptions",
    "Report",
    "ResourceExhaustedError",
    "UnavailableError",
    "WaitTimeoutError",
    "drop_partitions",
    "export_labels",
    "ingest_rows",
]
