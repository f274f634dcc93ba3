"""Result types. Times are timezone-aware, in UTC."""

from dataclasses import dataclass
from datetime import UTC, datetime


@dataclass(slots=True)
class CommitResult:
    """The new messages have the indexes from `first_index` up to, but excluding, `next_index`."""

    version: int
    first_index: int
    next_index: int
    commit_time: datetime


@dataclass(slots=True)
class ReadPage:
    """Messages from one snapshot. Pages with equal `rewrite_version` belong to one history."""

    messages: list[bytes]
    first_index: int
    next_index: int
    version: int
    has_more: bool
    rewrite_version: int
    commit_times: list[datetime] | None = None
    """With `with_commit_times`: the commit time of each message."""
    cursor: str | None = None
    """In a page of `watch`: the position after it."""
    cluster_id: int = 0
    """The cluster that assigned the versions, or 0 if the node does not report it."""


@dataclass(slots=True)
class DeletePrefixResult:
    """The counts of a prefix delete."""

    matched_count: int
    """The sessions that were deleted, or with `dry_run` would be."""
    deleted_count: int
    skipped_count: int
    """The sessions that remain, because they were created or truncated after the operation's start."""
    start_cursor: str
    """As `cursor`, it selects the same sessions again."""


@dataclass(slots=True)
class SessionStat:
    """A session's state. `flushed` is true if all its changes are in the bucket."""

    version: int
    first_index: int
    next_index: int
    update_time: datetime
    flushed: bool
    metadata: bytes | None = None


@dataclass(slots=True)
class SessionSummary:
    """One entry of a listing."""

    session_id: str
    version: int
    update_time: datetime
    metadata: bytes | None = None


@dataclass(slots=True)
class ListPage:
    """Sessions in the requested order. `cursor` is None on the last page. Any other page can be short or empty."""

    sessions: list[SessionSummary]
    cursor: str | None


def convert_time(microseconds: int) -> datetime:
    return datetime.fromtimestamp(microseconds / 1_000_000, UTC)
