"""One exception class per error code of the API. `exit_code` is the `coreset` program's status for the same error."""

from coreset.documents import Job, Operation


class CoresetError(Exception):
    """The base class. Raised itself for a failed accuracy check, a rerun that differs, or a defect."""

    code = "internal"
    exit_code = 1

    def __init__(self, message: str, job: Job | None = None, *, operation: Operation | None = None) -> None:
        super().__init__(message)
        self.job = job
        """The job that was waited for, if any."""
        self.operation = operation
        """The operation that was waited for, if any, with each site's error."""


class InvalidArgumentError(CoresetError, ValueError):
    """A bad parameter or input. A retry fails again."""

    code = "invalid_argument"
    exit_code = 2


class DeadlineExceededError(CoresetError):
    """Nodes blocked the job for longer than its site_timeout_seconds."""

    code = "deadline_exceeded"
    exit_code = 3


class ResourceExhaustedError(CoresetError):
    """The queue, a memory limit, the byte budget or a disk is full."""

    code = "resource_exhausted"
    exit_code = 4


class UnavailableError(CoresetError):
    """No coordinator answered, or local I/O failed. A retry may succeed."""

    code = "unavailable"
    exit_code = 5


class CancelledError(CoresetError):
    """The job was cancelled."""

    code = "cancelled"
    exit_code = 6


class NotFoundError(CoresetError):
    """An unknown job, site or file, or a version past its retention period."""

    code = "not_found"
    exit_code = 7


class ConflictError(CoresetError):
    """The request contradicts stored state."""

    code = "conflict"
    exit_code = 8


class DataLossError(CoresetError):
    """Stored data is damaged, changed or older than its recorded version."""

    code = "data_loss"
    exit_code = 9


class PermissionDeniedError(CoresetError):
    """A wrong token, a certificate that the CA did not issue, or an unreadable file."""

    code = "permission_denied"
    exit_code = 10


class ProgramNotFoundError(NotFoundError):
    """The `coreset` program is not installed."""


class WaitTimeoutError(UnavailableError):
    """The caller's timeout_seconds passed. The job continues."""


ERROR_CLASSES_BY_CODE = {error_class.code: error_class for error_class in CoresetError.__subclasses__()}
ERROR_CLASSES_BY_EXIT_CODE = {error_class.exit_code: error_class for error_class in CoresetError.__subclasses__()}
