"""The stored history of the OpenAI Agents SDK. An item is a JSON object, and a control message is a JSON array.

A write that exceeds one commit is stored in parts, and takes effect with a last message that names them. Other
writers can append between the parts of an unconditional append, so that they cannot starve it. The parts of a
replacement are consecutive, because its trim would leave the items between them stored but invisible.
"""

import base64
import json
import secrets
import struct
from collections.abc import Iterator, Sequence
from typing import Any, Literal

from ._conflicts import MAX_ATTEMPT_COUNT, retry_on_conflict
from ._errors import HistoryChangedError, NotFoundError, OutcomeUnknownError, VersionConflictError
from ._results import CommitResult, ReadPage
from ._validation import MAX_COMMIT_SIZE, MAX_MESSAGE_COUNT
from ._writer_fence import WriterFence

_FORMAT_VERSION = 1
_CONTROL_PREFIX = b'["qcommit",'
# The ID of the transaction message with which a run marks its compaction.
_ORIGIN_ID = "qcommit.origin"
_PART_SIZE = 3 << 20
# Each failed attempt of a write in parts leaves its parts in the session.
_MAX_PARTS_ATTEMPT_COUNT = 5
_SIZE_FIELD = struct.Struct("<I")

WriteKind = Literal["append", "replace"]


class History:
    """Pages in which the messages of each complete write stand for its parts."""

    def __init__(self, pages: list[ReadPage]) -> None:
        self.version = pages[-1].version if pages else 0
        self.rewrite_version = pages[-1].rewrite_version if pages else 0
        self.next_index = pages[-1].next_index if pages else 0
        self.stored_count = sum(len(page.messages) for page in pages)
        self.messages: list[bytes] = []
        # For each of `messages`, its index in the session, or that of the message that completed its write.
        self.indexes: list[int] = []
        # From this offset on, `messages` are the last messages of the session, and so can be truncated.
        self.plain_offset = 0
        # A write is omitted, because some of its parts precede the pages or were removed before its last message.
        self.has_missing_parts = False
        # Whether each write in parts has taken effect, by its ID.
        self.write_outcomes: dict[str, bool] = {}
        self._parts: dict[str, list[bytes]] = {}
        for page in pages:
            for index, message in enumerate(page.messages, page.first_index):
                if is_control(message):
                    self._apply_control(message, index)
                else:
                    self.messages.append(message)
                    self.indexes.append(index)

    def find_origin_version(self) -> int | None:
        """Return a version at which this conversation already existed, if a run has rewritten it since."""
        controls = (decode_control(message) for message in self.messages if is_control(message))
        return next((int(content) for _, write_id, content in controls if write_id == _ORIGIN_ID), None)

    def encode_origin(self) -> bytes:
        version = self.find_origin_version() or min(self.rewrite_version, self.version)
        return encode_control("transaction", _ORIGIN_ID, str(version))

    def _apply_control(self, message: bytes, index: int) -> None:
        kind, write_id, content = decode_control(message)
        if kind == "replace":
            self.messages, self.indexes = [], []
            # The replacement may have trimmed the parts of an earlier write after that took effect.
            self.write_outcomes = dict.fromkeys(self.write_outcomes, True)
        if kind == "transaction":
            self.messages.append(message)
        elif kind == "part":
            self._parts.setdefault(write_id, []).append(base64.b64decode(content))
        elif len(self._parts.get(write_id, ())) < content:
            self.has_missing_parts = True
            self.write_outcomes[write_id] = False
        else:
            self.write_outcomes[write_id] = True
            self.messages += _split_messages(b"".join(self._parts.pop(write_id)))
        self.indexes += [index] * (len(self.messages) - len(self.indexes))
        if kind != "transaction":
            self.plain_offset = len(self.messages)


class HistoryStore:
    """Reads and writes the messages of one session. Each write is atomic, whatever its size."""

    def __init__(self, fence: WriterFence, session_id: str) -> None:
        self._fence, self._client = fence, fence.client
        self._session_id = session_id

    async def read_history(self, last_count: int | None = None, expected_version: int | None = None) -> History:
        async def read_pages() -> list[ReadPage]:
            try:
                return [page async for page in self._client.read_pages(self._session_id, last_count=last_count)]
            except NotFoundError:
                return []

        history = History(await retry_on_conflict(read_pages))
        if expected_version not in (None, history.version):
            error = VersionConflictError(
                f"expected_version is {expected_version}, but the version is {history.version}"
            )
            error.current_version = history.version
            raise error
        return history

    async def write_messages(
        self, messages: list[bytes], kind: WriteKind, expected_version: int | None = None
    ) -> CommitResult:
        if _fits_in_commit(messages):
            truncate_from = 0 if kind == "replace" else None
            return await self._fence.commit(
                self._session_id, messages, expected_version=expected_version, truncate_from=truncate_from
            )
        content = b"".join(field for message in messages for field in (_SIZE_FIELD.pack(len(message)), message))
        if expected_version is None:
            return await retry_on_conflict(lambda: self._write_parts(content, kind, None), _MAX_PARTS_ATTEMPT_COUNT)
        return await self._write_parts(content, kind, expected_version)

    async def remove_message(self, history: History, offset: int) -> CommitResult:
        """Use a compare-and-swap. `history` must be that of the whole session, unless it is one plain message."""
        suffix = history.messages[offset + 1 :]
        if offset >= history.plain_offset and _fits_in_commit(suffix):
            return await self._fence.commit(
                self._session_id, suffix, expected_version=history.version, truncate_from=history.indexes[offset]
            )
        return await self.write_messages(history.messages[:offset] + suffix, "replace", history.version)

    async def _write_parts(self, content: bytes, kind: WriteKind, expected_version: int | None) -> CommitResult:
        write_id = secrets.token_hex(16)
        initial_history = await self.read_history(last_count=0)
        if kind == "replace" and expected_version is None:
            expected_version = initial_history.version
        parts: list[CommitResult] = []
        for start in range(0, len(content), _PART_SIZE):
            message = encode_control("part", write_id, base64.b64encode(content[start : start + _PART_SIZE]).decode())
            parts.append(await self._fence.commit(self._session_id, [message], expected_version=expected_version))
            if expected_version is not None:
                expected_version = parts[-1].version
        rewrite_version = initial_history.rewrite_version or parts[0].version
        first_index = parts[0].first_index
        result = await self._fence.commit(
            self._session_id,
            [encode_control(kind, write_id, len(parts))],
            expected_version=expected_version,
            trim_before=first_index if kind == "replace" else None,
        )
        # An append without all its parts has no effect, so the check can follow it and no writer can starve it.
        if expected_version is None and not await self._read_write_outcome(write_id, first_index, rewrite_version):
            raise HistoryChangedError(f"session {self._session_id!r} was truncated during a write in parts")
        return result

    async def _read_write_outcome(self, write_id: str, from_index: int, rewrite_version: int) -> bool:
        """Raise only `OutcomeUnknownError`, because any other error would claim that the write had no effect."""
        try:
            if await self._is_intact(from_index, rewrite_version):
                return True
            history = await self.read_history()
            if write_id not in history.write_outcomes:
                raise HistoryChangedError("the session was truncated before a write in parts was confirmed")
            return history.write_outcomes[write_id]
        except Exception as cause:
            error = OutcomeUnknownError(f"a write to session {self._session_id!r} may have taken effect: {cause}")
            error.is_expired = True
            raise error from cause

    async def _is_intact(self, from_index: int, rewrite_version: int) -> bool:
        """Return False if a message from `from_index` on may have been removed."""
        try:
            stat = await self._client.stat(self._session_id)
            page = await self._client.read(self._session_id, last_count=0)
        except NotFoundError:
            return False
        return page.rewrite_version == rewrite_version and stat.first_index <= from_index


def get_max_attempt_count(messages: Sequence[bytes]) -> int:
    return MAX_ATTEMPT_COUNT if _fits_in_commit(messages) else _MAX_PARTS_ATTEMPT_COUNT


def is_control(message: bytes) -> bool:
    return message.startswith(_CONTROL_PREFIX)


def encode_control(kind: str, write_id: str, content: str | int) -> bytes:
    return json.dumps(["qcommit", _FORMAT_VERSION, kind, write_id, content], separators=(",", ":")).encode()


def decode_control(message: bytes) -> list[Any]:
    _, version, *fields = json.loads(message)
    if version != _FORMAT_VERSION or fields[:1] not in (["part"], ["append"], ["replace"], ["transaction"]):
        raise ValueError(f"a control message starts with {message[:40]!r}; a newer SDK wrote it")
    return list(fields)


def _split_messages(content: bytes) -> Iterator[bytes]:
    end = 0
    while end < len(content):
        start = end + _SIZE_FIELD.size
        end = start + _SIZE_FIELD.unpack_from(content, end)[0]
        yield content[start:end]


def _fits_in_commit(messages: Sequence[bytes]) -> bool:
    return len(messages) <= MAX_MESSAGE_COUNT and sum(map(len, messages)) <= MAX_COMMIT_SIZE
