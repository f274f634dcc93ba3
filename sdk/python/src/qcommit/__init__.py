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
    QuotaExceededError,
    SequenceGapError,
    SessionClosedError,
    StoreUnavailableError,
    TooLargeError,
    UnauthenticatedError,
    UnavailableError,
    VersionConflictError,
    WriterFencedError,
)
from ._policies import Policy, Usage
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
from ._tokens import IssuedToken, TokenSummary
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
    "IssuedToken",
    "ListPage",
    "NotFoundError",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "Policy",
    "QCommitError",
    "QuotaExceededError",
    "ReadPage",
    "SequenceGapError",
    "SessionChange",
    "SessionClosedError",
    "SessionStat",
    "SessionSummary",
    "StoreUnavailableError",
    "TLSConfig",
    "TokenSummary",
    "TooLargeError",
    "UnauthenticatedError",
    "UnavailableError",
    "Usage",
    "VersionConflictError",
    "Writer",
    "WriterFencedError",
    "format_cursor",
    "generate_commit_id",
]
