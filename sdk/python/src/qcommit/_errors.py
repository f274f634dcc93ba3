"""Exception types, and their mapping from the protocol's error codes."""

from .v1 import sessions_pb2 as pb


class QCommitError(Exception):
    """Base class. Only `OutcomeUnknownError` leaves open whether a change took effect."""


class InvalidArgumentError(QCommitError):
    """A parameter has an invalid value."""


class TooLargeError(QCommitError):
    """A parameter exceeds its limit."""


class UnauthenticatedError(QCommitError):
    """The token is missing or unknown."""


class PermissionDeniedError(QCommitError):
    """The token's role or prefix does not permit the request."""


class NotFoundError(QCommitError):
    """The session does not exist."""


class VersionConflictError(QCommitError):
    """The session's version is `current_version` (0 if it does not exist), not `expected_version`."""

    current_version: int = 0


class CommitIDReusedError(QCommitError):
    """The commit ID was used with other content."""


class WriterFencedError(QCommitError):
    """`writer_epoch` has ended, because another writer was acquired or the session was deleted."""


class SessionClosedError(QCommitError):
    """The session is closed, so it accepts no messages and no new writer."""


class SequenceGapError(QCommitError):
    """The session accepts `expected_sequence` next."""

    expected_sequence: int = 0


class BufferFullError(QCommitError):
    """The cluster rejected the write until the timeout. `retry_after` is its suggested delay in seconds."""

    retry_after: float = 0.0


class UnavailableError(QCommitError):
    """No leader answered within the timeout, it is overloaded, or the client is closed. The request had no effect."""


class StoreUnavailableError(QCommitError):
    """The request needs the object store, and the cluster cannot reach it."""


class DataLossError(QCommitError):
    """The messages are damaged or missing in the bucket, so a retry does not help."""


class OutcomeUnknownError(QCommitError):
    """The write may have taken effect. Repeat it with `commit_id` to resolve the outcome.

    If `is_expired`, the ID is older than the deduplication window and only a read can resolve it.
    If `is_fenced`, the writer's epoch has ended meanwhile, and the same holds.
    """

    commit_id: str = ""
    is_expired: bool = False
    is_fenced: bool = False


class IncompleteDeleteError(OutcomeUnknownError):
    """`delete_prefix` may have deleted some of the sessions. Call it with `cursor` to continue."""

    cursor: str = ""


class HistoryChangedError(QCommitError):
    """The session was deleted or truncated, or unread messages were trimmed, between two pages."""


ACCESS_ERROR_CODES = frozenset({pb.ERROR_CODE_UNAUTHENTICATED, pb.ERROR_CODE_PERMISSION_DENIED})
# These mean that the node cannot serve the partition now.
LEADER_ERROR_CODES = frozenset({pb.ERROR_CODE_NOT_LEADER, pb.ERROR_CODE_UNAVAILABLE, pb.ERROR_CODE_OUTCOME_UNKNOWN})

_EXCEPTION_TYPES: dict[int, type[QCommitError]] = {
    pb.ERROR_CODE_INVALID_ARGUMENT: InvalidArgumentError,
    pb.ERROR_CODE_TOO_LARGE: TooLargeError,
    pb.ERROR_CODE_UNAUTHENTICATED: UnauthenticatedError,
    pb.ERROR_CODE_PERMISSION_DENIED: PermissionDeniedError,
    pb.ERROR_CODE_NOT_FOUND: NotFoundError,
    pb.ERROR_CODE_VERSION_CONFLICT: VersionConflictError,
    pb.ERROR_CODE_COMMIT_ID_REUSED: CommitIDReusedError,
    pb.ERROR_CODE_WRITER_FENCED: WriterFencedError,
    pb.ERROR_CODE_SESSION_CLOSED: SessionClosedError,
    pb.ERROR_CODE_SEQUENCE_GAP: SequenceGapError,
    pb.ERROR_CODE_BUFFER_FULL: BufferFullError,
    pb.ERROR_CODE_STORE_UNAVAILABLE: StoreUnavailableError,
    pb.ERROR_CODE_DATA_LOSS: DataLossError,
    **dict.fromkeys(LEADER_ERROR_CODES, UnavailableError),
}


def create_exception(error: pb.Error) -> QCommitError:
    """Return the exception for a request that had no effect."""
    exception = _EXCEPTION_TYPES.get(error.code, QCommitError)(error.message)
    if isinstance(exception, VersionConflictError):
        exception.current_version = error.current_version
    elif isinstance(exception, SequenceGapError):
        exception.expected_sequence = error.expected_sequence
    elif isinstance(exception, BufferFullError):
        exception.retry_after = error.retry_after_ms / 1000
    return exception


def is_overload(error: pb.Error) -> bool:
    """Report whether a node has refused a request, without effect, because it has too much work."""
    return error.code == pb.ERROR_CODE_UNAVAILABLE and error.retry_after_ms > 0


def is_leader_error(error: pb.Error) -> bool:
    """Report whether another replica should be tried."""
    return error.code in LEADER_ERROR_CODES and not (is_overload(error) or error.is_expired or error.is_fenced)


def is_backpressure(error: pb.Error) -> bool:
    return error.code == pb.ERROR_CODE_BUFFER_FULL or is_overload(error)


def create_unavailable_error(message: str) -> pb.Error:
    return pb.Error(code=pb.ERROR_CODE_UNAVAILABLE, message=message)
