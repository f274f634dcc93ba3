"""A `Session` for the OpenAI Agents SDK. It needs the `openai-agents` package."""

import asyncio
import functools
import logging
import weakref
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from agents import TResponseInputItem
from agents.memory import SessionABC, SessionSettings

from ._agent_history import History, HistoryStore, is_control
from ._agent_items import decode_items, encode_items
from ._async_client import AsyncClient
from ._blocking_client import Client
from ._conflicts import retry_on_conflict
from ._process import get_process
from ._validation import check_session_id, check_unsigned, create_type_error

_LOGGER = logging.getLogger("qcommit")
_T = TypeVar("_T")

# By event loop, client and session ID.
_write_locks = weakref.WeakValueDictionary[tuple[asyncio.AbstractEventLoop, AsyncClient, str], asyncio.Lock]()


class QCommitSession(SessionABC):
    """Stores each item as one JSON message. Event loops, threads and processes can share a session."""

    def __init__(
        self, session_id: str, client: AsyncClient | Client, session_settings: SessionSettings | None = None
    ) -> None:
        check_session_id(session_id)
        if not isinstance(client, (AsyncClient, Client)):
            raise create_type_error("client", client, "qcommit.AsyncClient or qcommit.Client")
        if session_settings is not None and not isinstance(session_settings, SessionSettings):
            raise create_type_error("session_settings", session_settings, "SessionSettings")
        self.session_id = session_id
        self.session_settings = session_settings
        self._client = client._async_client if isinstance(client, Client) else client

    @property
    def _store(self) -> HistoryStore:
        return HistoryStore(self._client, self.session_id)

    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        """Return the last `limit` items in chronological order. The default is `session_settings.limit`, or all."""
        if limit is None and self.session_settings is not None:
            limit = self.session_settings.limit
        if limit is None:
            return self._decode_history(await self._store.read_history())
        last_count = limit = check_unsigned("limit", limit)
        if limit == 0:
            return []
        while True:
            history = await self._store.read_history(last_count)
            items = self._decode_history(history)
            if (len(items) >= limit and not history.has_missing_parts) or history.stored_count < last_count:
                return items[-limit:]
            last_count *= 2

    async def get_items_with_version(self) -> tuple[list[TResponseInputItem], int]:
        """Return all items, and the version to pass to `replace_items`."""
        history = await self._store.read_history()
        return self._decode_history(history), history.version

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        """Append `items` atomically."""
        if messages := encode_items(items):
            await self._run_write(lambda: self._store.write_messages(messages, "append"))

    async def replace_items(self, items: Sequence[TResponseInputItem], *, expected_version: int | None = None) -> None:
        """Replace the history atomically. Raise `VersionConflictError` if it has another version."""
        messages = encode_items(items)
        await self._run_write(lambda: self._store.write_messages(messages, "replace", expected_version))

    async def pop_item(self) -> TResponseInputItem | None:
        """Remove the last message atomically, and return its item, or None if it is not a JSON object."""
        # The second lock, on the background loop, keeps the pops of different loops from conflicting.
        loop_thread = get_process().get_loop_thread()
        remove_item = functools.partial(retry_on_conflict, self._remove_last_item)
        return await self._run_write(lambda: loop_thread.await_coroutine(self._run_write(remove_item)))

    async def clear_session(self) -> None:
        """Delete the session."""
        await self._run_write(lambda: self._client.delete(self.session_id))

    async def _run_write(self, write: Callable[[], Awaitable[_T]]) -> _T:
        """Serialize the running loop's writes to the session, so that none overtakes a pop."""
        key = asyncio.get_running_loop(), self._client, self.session_id
        async with _write_locks.setdefault(key, asyncio.Lock()):
            return await write()

    async def _remove_last_item(self) -> TResponseInputItem | None:
        history = await self._store.read_history(last_count=1)
        if all(map(is_control, history.messages)):
            history = await self._store.read_history()
        offsets = [offset for offset, message in enumerate(history.messages) if not is_control(message)]
        if not offsets:
            return None
        offset = offsets[-1]
        await self._store.remove_message(history, offset)
        return next(iter(self._decode_messages([history.messages[offset]], [history.indexes[offset]])), None)

    def _decode_history(self, history: History) -> list[TResponseInputItem]:
        return self._decode_messages(history.messages, history.indexes)

    def _decode_messages(self, messages: list[bytes], indexes: list[int]) -> list[TResponseInputItem]:
        """Skip the messages that are not JSON objects, as the Agents SDK's own stores do."""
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
