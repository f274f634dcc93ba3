"""A `Session` for the OpenAI Agents SDK. It needs the `openai-agents` package."""

import asyncio
import contextlib
import functools
import logging
import weakref
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

from agents import TResponseInputItem
from agents.memory import SessionABC, SessionSettings

from ._agent_history import History, HistoryStore, get_max_attempt_count, is_control
from ._agent_items import decode_items, encode_items
from ._agent_runs import RunView, RunViews, Wrapper, is_agent_call, is_run_call
from ._agent_tool_calls import (
    encode_continuation,
    encode_markers,
    encode_pause,
    find_answered_call_ids,
    find_pending_call_ids,
    inspect_pause,
)
from ._async_client import AsyncClient
from ._blocking_client import Client
from ._cancellation import run_to_completion
from ._conflicts import MAX_ATTEMPT_COUNT, retry_on_conflict
from ._errors import HistoryChangedError, NotFoundError, VersionConflictError
from ._process import get_process
from ._results import CommitResult
from ._validation import check_session_id, check_unsigned, create_type_error
from ._writer_fence import WriterFence

_LOGGER = logging.getLogger("qcommit")
_T = TypeVar("_T")
# Gets its `expected_version`. It returns None for a delete, and the history if it has changed nothing.
_Write = Callable[[int | None], Awaitable[CommitResult | History | None]]

# By event loop, client and session ID.
_session_locks = weakref.WeakValueDictionary[tuple[asyncio.AbstractEventLoop, AsyncClient, str], asyncio.Lock]()


class QCommitSession(SessionABC):
    """Stores each item as one JSON message. Event loops, threads and processes can share a session.

    A write that has started ends before its cancellation propagates. A write of a run raises `HistoryChangedError` if
    another caller has removed items since the run's read, and a removal also if one has added items.
    """

    def __init__(
        self,
        session_id: str,
        client: AsyncClient | Client,
        session_settings: SessionSettings | dict[str, Any] | None = None,
    ) -> None:
        check_session_id(session_id)
        if not isinstance(client, (AsyncClient, Client)):
            raise create_type_error("client", client, "qcommit.AsyncClient or qcommit.Client")
        if isinstance(session_settings, dict):
            if unknown_names := session_settings.keys() - SessionSettings().to_dict().keys():
                raise TypeError(f"session_settings has the unknown fields {sorted(map(str, unknown_names))}")
            session_settings = SessionSettings(**session_settings)
        if session_settings is not None and not isinstance(session_settings, SessionSettings):
            raise create_type_error("session_settings", session_settings, "SessionSettings or dict")
        self.session_id = session_id
        self.session_settings = session_settings
        self._client = client._async_client if isinstance(client, Client) else client
        self._fence = WriterFence(self._client)
        self._views = RunViews()
        # The TTL and metadata of the session that `clear_session` has deleted, until the next append.
        self._deleted_settings: tuple[float | None, bytes | None] | None = None

    @property
    def _store(self) -> HistoryStore:
        return HistoryStore(self._fence, self.session_id)

    async def acquire_writer(self) -> int:
        """Make this object the session's writer, and return the epoch. An object does so only once.

        Once another writer has been acquired, its changes fail with `WriterFencedError`.
        """
        return await self._run_write(lambda: self._fence.acquire_epoch(self.session_id))

    async def get_items(self, limit: int | None = None, *, wrapper: Wrapper = None) -> list[TResponseInputItem]:
        """Return the last `limit` items in chronological order. The default is `session_settings.limit`, or all."""
        if limit is None and self.session_settings is not None:
            limit = self.session_settings.limit
        if limit is None or (isinstance(limit, int) and limit < 0):
            return self._decode_history(await self._read_history(None, wrapper))
        last_count = limit = check_unsigned("limit", limit)
        if limit == 0:
            return []
        while True:
            history = await self._read_history(last_count, wrapper)
            items = self._decode_history(history)
            if (len(items) >= limit and not history.has_missing_parts) or history.stored_count < last_count:
                return items[-limit:]
            last_count *= 2

    async def get_items_with_version(self) -> tuple[list[TResponseInputItem], int]:
        """Return all items, and the version to pass to `replace_items`."""
        history = await self._read_history(None, None)
        return self._decode_history(history), history.version

    async def add_items(self, items: list[TResponseInputItem], *, wrapper: Wrapper = None) -> None:
        """Append `items` atomically."""
        if not (messages := encode_items(items)):
            return
        is_run = is_run_call(wrapper)
        decoded_items = decode_items(messages) if is_run or self._deleted_settings else []
        has_summary = any(item.get("type") == "compaction" for item in decoded_items)
        call_ids = find_answered_call_ids(decoded_items)
        view, is_new_view = self._views.find_append_view(wrapper, bool(call_ids)) if is_run else (None, False)

        async def append_messages() -> None:
            if view and is_new_view:
                await self._start_view(view, call_ids)
            # OpenAIResponsesCompactionSession compacts by clear_session and add_items.
            if has_summary and self._deleted_settings:
                ttl, metadata = self._deleted_settings
                await self._fence.commit(self.session_id, ttl=ttl, metadata=metadata)
            self._deleted_settings = None
            if view is None:
                await self._store.write_messages(messages, "append")
                return
            undecided_ids = view.pending_call_ids - call_ids if call_ids else set()
            view.pending_call_ids = undecided_ids | find_pending_call_ids(decoded_items)
            continuation, view.continuation = view.continuation, []
            if has_summary and view.next_index == 0:
                write = functools.partial(self._prepend_messages, messages + continuation)
            else:
                write = functools.partial(self._append_in_run, view, messages, decoded_items)
            await self._write_in_run(view, write, messages)

        await self._run_write(append_messages)

    async def replace_items(self, items: Sequence[TResponseInputItem], *, expected_version: int | None = None) -> None:
        """Replace the history atomically. Raise `VersionConflictError` if it has another version."""
        messages = encode_items(items)
        write = functools.partial(self._store.write_messages, messages, "replace")
        await self._run_removal(write, None, messages, expected_version)

    async def pop_item(self, *, wrapper: Wrapper = None) -> TResponseInputItem | None:
        """Remove and return the last item atomically. A later message that is not a JSON object stays."""
        item: TResponseInputItem | None = None

        async def remove_item(expected_version: int | None) -> CommitResult | History:
            nonlocal item
            item = None
            for last_count in (1, None):
                history = await self._store.read_history(last_count, expected_version)
                for offset in reversed(range(len(history.messages))):
                    if (item := decode_items([history.messages[offset]])[0]) is not None:
                        return await self._store.remove_message(history, offset)
            return history

        def retry_removal(expected_version: int | None) -> Awaitable[CommitResult | History]:
            attempt_count = MAX_ATTEMPT_COUNT if expected_version is None else 1
            return retry_on_conflict(lambda: remove_item(expected_version), attempt_count)

        await self._run_removal(retry_removal, wrapper)
        return item

    async def clear_session(self, *, wrapper: Wrapper = None) -> None:
        """Delete the session. Only the run that has deleted it can create it again.

        A writer only removes the items, because a delete would end its epoch.
        """

        view = self._views.find_view(wrapper)

        async def delete_session(expected_version: int | None) -> CommitResult | None:
            if view and expected_version is not None:
                history = await self._store.read_history(None, expected_version)
                view.continuation = encode_continuation(history, view.pending_call_ids)
            if self._fence.has_epoch(self.session_id):
                return await self._store.write_messages([], "replace", expected_version)
            self._deleted_settings = None
            with contextlib.suppress(NotFoundError):
                stat = await self._client.stat(self.session_id)
                self._deleted_settings = (stat.ttl, stat.metadata) if stat.ttl or stat.metadata else None
            await self._fence.delete(self.session_id, expected_version)
            return None

        await self._run_removal(delete_session, wrapper)

    def _get_session_lock(self) -> asyncio.Lock:
        return _session_locks.setdefault((asyncio.get_running_loop(), self._client, self.session_id), asyncio.Lock())

    async def _run_write(self, write: Callable[[], Awaitable[_T]]) -> _T:
        """Serialize the client's writes to the session, so that none overtakes a pop or a canceled write."""

        async def write_in_background() -> _T:
            async with self._get_session_lock():
                return await write()

        # The lock of the caller's loop also orders its reads.
        async with contextlib.nullcontext() if get_process().is_loop_thread() else self._get_session_lock():
            return await run_to_completion(write_in_background())

    async def _run_removal(
        self, remove: _Write, wrapper: Wrapper, messages: Sequence[bytes] = (), expected_version: int | None = None
    ) -> None:
        view = self._views.find_view(wrapper)
        is_checked = view and (is_agent_call(wrapper) or view.continues_resumption()) and expected_version is None

        async def remove_read_items(version: int | None) -> CommitResult | History | None:
            if view and view.has_unread_changes:
                raise self._create_error("was changed by another caller during the run, so the run removed no item")
            return await remove(version)

        async def remove_items() -> None:
            if view and is_checked:
                await self._write_in_run(view, remove_read_items, messages)
                return
            result = await remove(expected_version)
            if view:
                view.record_write(result)

        await self._run_write(remove_items)

    async def _write_in_run(self, view: RunView, write: _Write, messages: Sequence[bytes]) -> None:
        """`write` is a compare-and-swap on the version of `view`. The session is read only after a conflict."""
        is_retry = False

        async def attempt_write() -> None:
            nonlocal is_retry
            if is_retry:
                await self._refresh_view(view)
            is_retry = True
            view.record_write(await write(view.version))

        await retry_on_conflict(attempt_write, get_max_attempt_count(messages), (VersionConflictError,))

    async def _refresh_view(self, view: RunView) -> None:
        history = await self._store.read_history(last_count=0)
        if view.is_rewritten(history):
            history = await self._store.read_history()
            origin_version = history.find_origin_version()
            if origin_version is None or origin_version > view.version:
                change = "deleted or truncated" if history.version else "deleted"
                raise self._create_error(f"was {change} during the run; start a new run")
        view.apply_history(history)

    async def _start_view(self, view: RunView, call_ids: set[str]) -> None:
        """The session must still have the tool calls that a resumed run answers. Without any, it has read no item."""
        history = await self._store.read_history(None if call_ids else 0)
        missing_ids, pending_ids, has_unread_items = inspect_pause(history, call_ids)
        if missing_ids:
            raise self._create_error(f"lacks the tool calls {sorted(missing_ids)}, which the resumed run answers")
        view.apply_history(history)
        if call_ids:
            view.pending_call_ids, view.has_unread_changes = pending_ids, has_unread_items

    async def _append_in_run(
        self, view: RunView, messages: list[bytes], items: list[Any], expected_version: int | None
    ) -> CommitResult:
        call_ids = view.pending_call_ids
        markers = encode_markers(call_ids, True) if view.has_unread_changes else encode_pause(call_ids, items)
        return await self._store.write_messages(messages + markers, "append", expected_version)

    async def _prepend_messages(self, messages: list[bytes], expected_version: int | None) -> CommitResult:
        """Keep a summary from hiding the items that others have added since the run has cleared the session."""
        history = await self._store.read_history(None, expected_version)
        return await self._store.write_messages(messages + history.messages, "replace", history.version)

    async def _read_history(self, last_count: int | None, wrapper: Wrapper) -> History:
        async with self._get_session_lock():
            history = await self._store.read_history(last_count)
        self._views.record_read(history, wrapper)
        return history

    def _create_error(self, reason: str) -> HistoryChangedError:
        return HistoryChangedError(f"session {self.session_id!r} {reason}")

    def _decode_history(self, history: History) -> list[TResponseInputItem]:
        """Skip the messages that are not JSON objects, as the Agents SDK's own stores do."""
        messages, indexes = history.messages, history.indexes
        items = decode_items(messages)
        skipped_indexes = [
            indexes[offset] for offset, item in enumerate(items) if item is None and not is_control(messages[offset])
        ]
        if skipped_indexes:
            _LOGGER.warning(
                "session %r: skipped %d messages that are not JSON objects, the first at index %d",
                self.session_id,
                len(skipped_indexes),
                skipped_indexes[0],
            )
        return [item for item in items if item is not None]
