"""Python SDK for qcommit: `AsyncClient` for asyncio, and `Client` for blocking code."""

from ._async_client import AsyncClient
from ._blocking_client import Client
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
    StoreUnavailableError,
    TooLargeError,
    UnauthenticatedError,
    UnavailableError,
    VersionConflictError,
)
from ._results import CommitResult, DeletePrefixResult, ListPage, ReadPage, SessionStat, SessionSummary

__all__ = [
    "AsyncClient",
    "BufferFullError",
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
    "SessionStat",
    "SessionSummary",
    "StoreUnavailableError",
    "TLSConfig",
    "TooLargeError",
    "UnauthenticatedError",
    "UnavailableError",
    "VersionConflictError",
    "format_cursor",
    "generate_commit_id",
]
