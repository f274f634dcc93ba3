"""Python SDK for qcommit: `AsyncClient` for asyncio, and `Client` for blocking code."""

from ._async_client import AsyncClient
from ._blocking_client import Client, Writer
from ._call import generate_commit_id
from ._credentials import TLSConfig
from ._cursor import format_cursor
from ._errors import (
    BufferFullError,
    CommitIDReusedError,
    DataLossError,
    HistoryChangedError,
    IncompleteDeleteError,
    InvalidArgumentError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    QCommitError,
    SequenceGapError,
    SessionClosedError,
    StoreUnavailableError,
    TooLargeError,
    UnauthenticatedError,
    UnavailableError,
    VersionConflictError,
    WriterFencedError,
)
from ._results import (
    ChangePage,
    CommitResult,
    DeletePrefixResult,
    ListPage,
    ReadPage,
    SessionChange,
    SessionStat,
    SessionSummary,
)
from ._writer import AsyncWriter

__all__ = [
    "AsyncClient",
    "AsyncWriter",
    "BufferFullError",
    "ChangePage",
    "Client",
    "CommitIDReusedError",
    "CommitResult",
    "DataLossError",
    "DeletePrefixResult",
    "HistoryChangedError",
    "IncompleteDeleteError",
    "InvalidArgumentError",
    "ListPage",
    "NotFoundError",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "QCommitError",
    "ReadPage",
    "SequenceGapError",
    "SessionChange",
    "SessionClosedError",
    "SessionStat",
    "SessionSummary",
    "StoreUnavailableError",
    "TLSConfig",
    "TooLargeError",
    "UnauthenticatedError",
    "UnavailableError",
    "VersionConflictError",
    "Writer",
    "WriterFencedError",
    "format_cursor",
    "generate_commit_id",
]
