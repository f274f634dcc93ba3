"""The session of a thread, whose records stay in memory. All of this runs on the background loop.

A read fetches only the new messages, and every write is a compare-and-swap on the cached version, so a stale cache
costs a retry and never a wrong result. A write that exceeds one commit is enclosed in a begin and an end marker.
Readers ignore the messages after an unmatched begin marker, and the next writer truncates them. A record that exceeds
one commit is divided into parts.
"""

import asyncio
import json
import secrets
from collections.abc import Awaitable, Callable, Iterator
from datetime import datetime
from typing import TypeVar
from weakref import WeakValueDictionary

from cachetools import LRUCache
from langgraph.checkpoint.serde.base import CipherProtocol

from .._conflicts import retry_on_conflict
from .._errors import DataLossError, NotFoundError, PermissionDeniedError, StoreUnavailableError, UnavailableError
from .._results import ReadPage
from .._validation import MAX_COMMIT_SIZE, MAX_MESSAGE_COUNT
from .._writer_fence import WriterFence
from ._chunks import ChunkEncoder, Record
from ._log import ThreadLog
from ._owner import METADATA_START, ThreadOwner

LOG_SUFFIX = "/log"
_BEGIN_MARKER = b'{"formatVersion":2,"kind":"begin"}'
_END_MARKER = b'{"formatVersion":2,"kind":"end"}'
_EMPTY_SESSION_SIZE = 2048
# A character of JSON text takes at most 4 bytes in a part, so a part fits in a commit.
_PART_LENGTH = 2 << 20
_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))
_UNREADABLE_ERRORS = DataLossError, StoreUnavailableError, UnavailableError, PermissionDeniedError
_T = TypeVar("_T")

# Returns the record to append to the log, if any. It is called again after a conflict.
Change = Callable[[ChunkEncoder, ThreadLog], Record | None]


class ThreadSession:
    def __init__(self, fence: WriterFence, owner: ThreadOwner, cipher: CipherProtocol | None) -> None:
        self._fence, self._client = fence, fence.client
        self._owner = owner
        self._session_id = "".join(owner) + LOG_SUFFIX
        self._cipher = cipher
        self._lock = asyncio.Lock()
        self._queued_batch: tuple[list[Change], asyncio.Task[ThreadLog]] | None = None
        self._version = 0
        self._has_incomplete_write = False
        self._reset_log()

    async def read_log(self) -> ThreadLog:
        """Return a log with every write that was acknowledged before the call. Later appends modify it."""
        async with self._lock:
            await self._refresh_log()
            return self._log

    async def append_change(self, change: Change) -> ThreadLog:
        """Concurrent calls share one compare-and-swap, which the cancellation of a caller does not end."""
        if self._queued_batch is None:
            changes: list[Change] = []
            self._queued_batch = changes, asyncio.create_task(self._append_batch(changes))
        changes, task = self._queued_batch
        changes.append(change)
        return await asyncio.shield(task)

    async def retain_records(self, select: Callable[[ThreadLog], list[Record]], owns_unmarked: bool) -> None:
        """Replace the records atomically with those that `select` returns."""

        async def replace_records() -> None:
            records = select(self._log)
            if len(records) < len(self._log.get_records()) or self._has_incomplete_write:
                records = self._log.export_records(records)
                if self._has_owner:
                    records = self._owner.mark_records(records)
                else:
                    await self._check_stored_owner(owns_unmarked)
                await self._replace_messages(_encode_records(records))

        async with self._lock:
            await self._refresh_log()
            await self._retry_write(replace_records)

    async def acquire_writer(self) -> int:
        async def acquire_epoch() -> int:
            # The read refuses the session of another prefix, and a new session names its owner.
            await self._refresh_log()
            if self._version > 0:
                return await self._fence.acquire_epoch(self._session_id)
            return await self._fence.acquire_epoch(self._session_id, 0, self._owner.encode_metadata())

        async with self._lock:
            return await retry_on_conflict(acquire_epoch)

    async def delete_session(self, owns_unmarked: bool) -> None:
        async with self._lock:
            self._reset_log()
            await self._check_stored_owner(owns_unmarked)
            await self._fence.delete(self._session_id)

    async def _check_stored_owner(self, owns_unmarked: bool) -> None:
        stat, metadata = None, b""
        try:
            stat = await self._client.stat(self._session_id)
            metadata = stat.metadata or b""
            if metadata == self._owner.encode_metadata():
                return
            # Only the first record, which may follow a begin marker, identifies a copied session.
            records = list(map(_decode_record, (await self._client.read(self._session_id, limit=2)).messages))
        except NotFoundError:
            return
        except _UNREADABLE_ERRORS as error:
            # A deletion must also work for a thread that cannot be read, unless it may belong to another prefix.
            if metadata.startswith(METADATA_START) or (stat is None and isinstance(error, UnavailableError)):
                raise
            records = []
        else:
            # Only a commit without messages, such as that of a TTL, has created the session.
            if not records:
                return
        for record in records:
            self._owner.check_record(record)
        if not any("owner" in record for record in records):
            self._owner.check_unmarked_removal(owns_unmarked)

    def _reset_log(self) -> None:
        self._log = ThreadLog(self._cipher)
        self.size = 0
        self._has_owner = False
        # The index after the last complete write.
        self._next_index = 0
        # None before the first read.
        self._rewrite_version: int | None = None

    async def _refresh_log(self) -> None:
        pages = await retry_on_conflict(self._read_new_pages)
        continues_log = pages[-1].rewrite_version == self._rewrite_version and pages[-1].version >= self._version
        if self._next_index > 0 and not continues_log:
            self._reset_log()
            pages = await retry_on_conflict(self._read_new_pages)
        messages = [message for page in pages for message in page.messages]
        marker_offsets = [offset for offset, message in enumerate(messages) if message in (_BEGIN_MARKER, _END_MARKER)]
        self._has_incomplete_write = bool(marker_offsets) and messages[marker_offsets[-1]] == _BEGIN_MARKER
        if self._has_incomplete_write:
            del messages[marker_offsets[-1] :]
        commit_times = [commit_time for page in pages for commit_time in page.commit_times or ()]
        self._apply_messages(messages, pages[0].first_index, commit_times)
        self._version = pages[-1].version
        self._rewrite_version = pages[-1].rewrite_version

    async def _read_new_pages(self) -> list[ReadPage]:
        try:
            pages = self._client.read_pages(self._session_id, from_index=self._next_index, with_commit_times=True)
            return [page async for page in pages]
        except NotFoundError:
            return [ReadPage([], first_index=0, next_index=0, version=0, has_more=False, rewrite_version=0)]

    async def _retry_write(self, write: Callable[[], Awaitable[None]]) -> None:
        is_retry = False

        async def attempt_write() -> None:
            nonlocal is_retry
            if is_retry:
                await self._refresh_log()
            is_retry = True
            await write()

        await retry_on_conflict(attempt_write)

    async def _append_batch(self, changes: list[Change]) -> ThreadLog:
        async with self._lock:
            self._queued_batch = None
            if self._rewrite_version is None:
                await self._refresh_log()
            await self._retry_write(lambda: self._append_changes(changes))
            return self._log

    async def _append_changes(self, changes: list[Change]) -> None:
        encoder = ChunkEncoder(self._log.chunks)
        records = [record for change in changes if (record := change(encoder, self._log))]
        if not records:
            return
        records = encoder.get_records() + records
        messages = _encode_records(self._owner.mark_records(records) if self._next_index == 0 else records)
        if len(_split_commits(messages)) > 1:
            messages = [_BEGIN_MARKER, *messages, _END_MARKER]
        commit_times = await self._commit_in_parts(messages)
        self._apply_messages(messages, self._next_index, commit_times)

    async def _replace_messages(self, messages: list[bytes]) -> None:
        if len(_split_commits(messages)) == 1:
            await self._commit_messages(messages, truncate_from=0)
            self._reset_log()
            return
        # The truncation of the padding message changes rewrite_version, which a trim alone would not.
        await self._commit_in_parts([_BEGIN_MARKER, *messages, b"{}"])
        first_index = self._next_index + 1
        self._reset_log()
        await self._commit_messages([], truncate_from=first_index + len(messages), trim_before=first_index)

    async def _commit_in_parts(self, messages: list[bytes]) -> list[datetime]:
        """Return the commit time of each message."""
        commit_times: list[datetime] = []
        for index, commit in enumerate(_split_commits(messages)):
            truncate_from = self._next_index if self._has_incomplete_write else None
            try:
                commit_times += [await self._commit_messages(commit, truncate_from)] * len(commit)
            except BaseException:
                self._has_incomplete_write |= index > 0
                raise
        return commit_times

    async def _commit_messages(
        self, messages: list[bytes], truncate_from: int | None, trim_before: int | None = None
    ) -> datetime:
        result = await self._fence.commit(
            self._session_id,
            messages,
            expected_version=self._version,
            truncate_from=truncate_from,
            trim_before=trim_before,
            metadata=self._owner.encode_metadata() if self._version == 0 else None,
        )
        if self._version == 0:
            self._rewrite_version = result.version
        self._version = result.version
        self._has_incomplete_write = False
        return result.commit_time

    def _apply_messages(self, messages: list[bytes], first_index: int, commit_times: list[datetime]) -> None:
        try:
            for offset, record in _decode_records(messages):
                self._apply_record(record, first_index + offset, commit_times[offset])
            self._log.finish_batch()
        except BaseException:
            self._reset_log()
            raise
        self.size += sum(map(len, messages))
        self._next_index = first_index + len(messages)

    def _apply_record(self, record: Record, index: int, commit_time: datetime) -> None:
        self._owner.check_record(record)
        self._has_owner |= record.pop("owner", None) is not None
        if not self._log.apply_record(record, commit_time):
            raise ValueError(
                f"message {index} of session {self._session_id!r} has formatVersion {record.get('formatVersion')} "
                f"and kind {record.get('kind')}; another SDK version or application wrote it"
            )


class SessionCache:
    """Keeps the recently used sessions, up to a total `size` of `max_size`."""

    def __init__(self, create_session: Callable[[str], ThreadSession], max_size: int) -> None:
        self._create_session = create_session
        # An oversized session stays cached, because each of its writes would otherwise read it whole.
        self._sessions = LRUCache[str, ThreadSession](
            max_size, lambda session: min(_EMPTY_SESSION_SIZE + session.size, (max_size + 1) // 2)
        )
        # A session in use survives its eviction, because a second object for its ID would have an older log.
        self._live_sessions = WeakValueDictionary[str, ThreadSession]()

    async def use_session(self, key: str, operation: Callable[[ThreadSession], Awaitable[_T]]) -> _T:
        session = self._live_sessions.get(key) or self._create_session(key)
        self._sessions[key] = self._live_sessions[key] = session
        try:
            return await operation(session)
        finally:
            # The assignment updates the size.
            self._sessions[key] = session


def _encode_records(records: list[Record]) -> list[bytes]:
    return [message for record in records for message in _split_message(_encode_record(record))]


def _encode_record(record: Record) -> bytes:
    # backslashreplace turns a lone surrogate, which UTF-8 cannot encode, into its JSON escape.
    return _ENCODER.encode(record).encode(errors="backslashreplace")


def _split_message(message: bytes) -> Iterator[bytes]:
    """Yield `message`, or parts whose concatenated `text` it is, and then a reference to them."""
    if len(message) <= MAX_COMMIT_SIZE:
        yield message
        return
    text = message.decode()
    reference = {"formatVersion": 2, "kind": "reference", "id": secrets.token_hex(16)}
    for start in range(0, len(text), _PART_LENGTH):
        yield _encode_record(reference | {"kind": "part", "text": text[start : start + _PART_LENGTH]})
    yield _encode_record(reference)


def _decode_records(messages: list[bytes]) -> Iterator[tuple[int, Record]]:
    """Yield each record of complete writes, with the offset of its last message."""
    texts_by_id: dict[str, list[str]] = {}
    for offset, message in enumerate(messages):
        if message in (_BEGIN_MARKER, _END_MARKER):
            continue
        match _decode_record(message):
            case {"formatVersion": 2, "kind": "part", "id": record_id, "text": text}:
                texts_by_id.setdefault(record_id, []).append(text)
            case {"formatVersion": 2, "kind": "reference", "id": record_id} if record_id in texts_by_id:
                yield offset, _decode_record("".join(texts_by_id.pop(record_id)))
            case record:
                yield offset, record


def _decode_record(message: bytes | str) -> Record:
    """Return an empty record unless `message` is a JSON object."""
    try:
        record = json.loads(message)
    except ValueError:
        return {}
    return record if isinstance(record, dict) else {}


def _split_commits(messages: list[bytes]) -> list[list[bytes]]:
    """Divide `messages` into the fewest commits, and at least one."""
    commits: list[list[bytes]] = [[]]
    commit_size = 0
    for message in messages:
        if len(commits[-1]) == MAX_MESSAGE_COUNT or (commits[-1] and commit_size + len(message) > MAX_COMMIT_SIZE):
            commits.append([])
            commit_size = 0
        commits[-1].append(message)
        commit_size += len(message)
    return commits
