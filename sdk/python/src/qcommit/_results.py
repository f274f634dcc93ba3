"""Result types. Times are timezone-aware, in UTC."""

from dataclasses import dataclass
from datetime import UTC, datetime

from .v1 import sessions_pb2 as pb


@dataclass(slots=True)
class CommitResult:
    """The new messages have the indexes from `first_index` up to, but excluding, `next_index`."""

    version: int
    first_index: int
    next_index: int
    commit_time: datetime
    writer_epoch: int | None = None
    """With `acquire_writer`: the new epoch."""
    duplicate: bool = False
    """The `sequence` was applied earlier, and the other fields describe the session now."""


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
    closed: bool = False
    """The session is closed, so a page without `has_more` has its last messages."""
    metadata: bytes | None = None
    """In a watch `with_metadata`: the session's metadata if it has changed, which is b"" if it has none."""
    truncated: bool = False
    """In a watch `with_truncations`: discard the messages from `first_index` on, and then add those of this page."""
    known_version: int = 0


@dataclass(slots=True)
class SessionChange:
    """The state of a session after one or more changes. The fields after `deleted` are 0 or false for a deleted one."""

    session_id: str
    version: int
    update_time: datetime
    deleted: bool
    first_index: int
    next_index: int
    rewrite_version: int
    closed: bool


@dataclass(slots=True)
class ChangePage:
    """Changes of the sessions with a prefix. `cursor` resumes after them."""

    changes: list[SessionChange]
    cursor: str
    deletes_missing: bool
    """Some deletes are no longer known, or a restore has undone changes. Compare what you have with a list."""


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
    closed: bool = False
    ttl: float | None = None
    writer_epoch: int | None = None
    sequence: int = 0
    """The last applied sequence of `writer_epoch`."""
    size_bytes: int | None = None
    """The uncompressed size of the messages, if it is known."""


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


def convert_commit(commit: pb.CommitResponse) -> CommitResult:
    commit_time, writer_epoch = convert_time(commit.commit_time), commit.writer_epoch or None
    return CommitResult(
        commit.version, commit.first_index, commit.next_index, commit_time, writer_epoch, commit.duplicate
    )


def convert_page(page: pb.ReadResponse, with_commit_times: bool) -> ReadPage:
    result = ReadPage(
        page.messages[:], page.first_index, page.next_index, page.version, page.has_more, page.rewrite_version
    )
    result.cluster_id, result.closed = page.cluster_id, page.closed
    if with_commit_times:
        result.commit_times = [convert_time(commit_time) for commit_time in page.commit_times]
    return result


def convert_stat(stat: pb.StatResponse) -> SessionStat:
    return SessionStat(
        stat.version,
        stat.first_index,
        stat.next_index,
        convert_time(stat.update_time),
        stat.flushed,
        stat.metadata or None,
        stat.closed,
        stat.ttl_ms / 1000 or None,
        stat.writer_epoch or None,
        stat.sequence,
        stat.size_bytes if stat.HasField("size_bytes") else None,
    )


def convert_changes(page: pb.WatchPrefixResponse) -> ChangePage:
    changes = [
        SessionChange(
            change.session_id,
            change.version,
            convert_time(change.update_time),
            change.deleted,
            change.first_index,
            change.next_index,
            change.rewrite_version,
            change.closed,
        )
        for change in page.changes
    ]
    return ChangePage(changes, page.cursor, page.deletes_missing)
