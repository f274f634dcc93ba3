"""A `Session` for the OpenAI Agents SDK. It needs the `openai-agents` package."""

import asyncio
import functools
import logging
import weakref
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

from agents import RunContextWrapper, TResponseInputItem
from agents.memory import SessionABC, SessionSettings

from ._agent_history import History, HistoryStore, is_control
from ._agent_items import decode_items, encode_items
from ._async_client import AsyncClient
from ._blocking_client import Client
from ._cancellation import defer_cancellation
from ._conflicts import retry_on_conflict
from ._errors import HistoryChangedError, NotFoundError
from ._loop_thread import await_coroutine
from ._process import get_process
from ._validation import check_session_id, check_unsigned, create_type_error
from ._writer_fence import WriterFence

_LOGGER = logging.getLogger("qcommit")
_T = TypeVar("_T")

# By event loop, client and session ID.
_session_locks = weakref.WeakValueDictionary[tuple[asyncio.AbstractEventLoop, AsyncClient, str], asyncio.Lock]()


class QCommitSession(SessionABC):
    """Stores each item as one JSON message. Event loops, threads and processes can share a session.

    A write that has started ends before its cancellation propagates. The runner passes `wrapper` to identify its run.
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
        # The runs that have seen the session exist, and so must not recreate it.
        self._dependent_runs = weakref.WeakSet[RunContextWrapper[Any]]()

    @property
    def _store(self) -> HistoryStore:
        return HistoryStore(self._fence, self.session_id)

    async def acquire_writer(self) -> int:
        """Make this object the session's writer, and return the epoch. An object does so only once.

        Once another writer has been acquired, its changes fail with `WriterFencedError`.
        """
        return await self._run_write(lambda: self._fence.acquire_epoch(self.session_id))

    async def get_items(
        self, limit: int | None = None, *, wrapper: RunContextWrapper[Any] | None = None
    ) -> list[TResponseInputItem]:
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

    async def add_items(
        self, items: list[TResponseInputItem], *, wrapper: RunContextWrapper[Any] | None = None
    ) -> None:
        """Append `items` atomically. Raise `HistoryChangedError` if the session was deleted during the run."""
        if messages := encode_items(items):
            await self._run_write(lambda: self._append_messages(messages, wrapper))

    async def replace_items(self, items: Sequence[TResponseInputItem], *, expected_version: int | None = None) -> None:
        """Replace the history atomically. Raise `VersionConflictError` if it has another version."""
        messages = encode_items(items)
        await self._run_write(lambda: self._store.write_messages(messages, "replace", expected_version))

    async def pop_item(self, *, wrapper: RunContextWrapper[Any] | None = None) -> TResponseInputItem | None:
        """Remove and return the last item atomically. A later message that is not a JSON object stays."""
        # The second lock, on the background loop, keeps the pops of different loops from conflicting.
        loop = get_process().get_loop_thread().loop
        remove_item = functools.partial(retry_on_conflict, self._remove_last_item)
        return await self._run_write(lambda: await_coroutine(self._run_write(remove_item), loop))

    async def clear_session(self, *, wrapper: RunContextWrapper[Any] | None = None) -> None:
        """Delete the session. The runs of this object can add items afterwards, as a compaction does.

        A writer only removes the items, because a delete would end its epoch.
        """

        async def delete_session() -> None:
            self._dependent_runs.clear()
            if self._fence.has_epoch(self.session_id):
                await self._fence.commit(self.session_id, truncate_from=0)
            else:
                await self._client.delete(self.session_id)

        await self._run_write(delete_session)

    def _get_session_lock(self) -> asyncio.Lock:
        return _session_locks.setdefault((asyncio.get_running_loop(), self._client, self.session_id), asyncio.Lock())

    async def _run_write(self, write: Callable[[], Awaitable[_T]]) -> _T:
        """Serialize the running loop's writes to the session, so that none overtakes a pop or a canceled write."""
        async with self._get_session_lock():
            return await defer_cancellation(write())

    async def _read_history(self, last_count: int | None, wrapper: RunContextWrapper[Any] | None) -> History:
        async with self._get_session_lock():
            history = await self._store.read_history(last_count)
        if wrapper is not None and history.version > 0:
            self._dependent_runs.add(wrapper)
        return history

    async def _append_messages(self, messages: list[bytes], wrapper: RunContextWrapper[Any] | None) -> None:
        if wrapper not in self._dependent_runs:
            await self._store.write_messages(messages, "append")
            if wrapper is not None:
                self._dependent_runs.add(wrapper)
            return
        try:
            await self._store.append_if_exists(messages)
        except NotFoundError:
            raise HistoryChangedError(
                f"session {self.session_id!r} was deleted during the run; start a run with a new RunContextWrapper"
            ) from None

    async def _remove_last_item(self) -> TResponseInputItem | None:
        for last_count in (1, None):
            history = await self._store.read_history(last_count)
            for offset in reversed(range(len(history.messages))):
                item: TResponseInputItem | None = decode_items([history.messages[offset]])[0]
                if item is not None:
                    await self._store.remove_message(history, offset)
                    return item
        return None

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
