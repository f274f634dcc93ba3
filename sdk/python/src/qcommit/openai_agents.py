"""A `Session` for the OpenAI Agents SDK. It needs the `openai-agents` package."""

import asyncio
import logging
import weakref
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from agents import TResponseInputItem
from agents.memory import SessionABC, SessionSettings

from ._agent_items import decode_items, encode_items
from ._async_client import AsyncClient
from ._blocking_client import Client
from ._conflicts import wait_before_retry
from ._errors import HistoryChangedError, NotFoundError, VersionConflictError
from ._process import get_process
from ._results import ReadPage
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

    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        """Return the last `limit` items in chronological order. The default is `session_settings.limit`, or all."""
        if limit is None and self.session_settings is not None:
            limit = self.session_settings.limit
        if limit is None:
            return self._decode_pages(await self._read_pages(None))
        last_count = limit = check_unsigned("limit", limit)
        if limit == 0:
            return []
        while True:
            pages = await self._read_pages(last_count)
            items = self._decode_pages(pages)
            if len(items) >= limit or sum(len(page.messages) for page in pages) < last_count:
                return items[-limit:]
            last_count *= 2

    async def get_items_with_version(self) -> tuple[list[TResponseInputItem], int]:
        """Return all items, and the version to pass to `replace_items`."""
        pages = await self._read_pages(None)
        return self._decode_pages(pages), pages[-1].version if pages else 0

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        """Append `items` in one atomic commit."""
        if messages := encode_items(items):
            await self._run_write(lambda: self._client.commit(self.session_id, messages))

    async def replace_items(self, items: Sequence[TResponseInputItem], *, expected_version: int | None = None) -> None:
        """Replace the history in one atomic commit. Raise `VersionConflictError` if it has another version."""
        messages = encode_items(items)
        await self._run_write(
            lambda: self._client.commit(self.session_id, messages, truncate_from=0, expected_version=expected_version)
        )

    async def pop_item(self) -> TResponseInputItem | None:
        """Remove the last message atomically, and return its item, or None if it is not a JSON object."""
        # The second lock, on the background loop, keeps the pops of different loops from conflicting.
        loop_thread = get_process().get_loop_thread()
        return await self._run_write(lambda: loop_thread.await_coroutine(self._run_write(self._remove_last_item)))

    async def clear_session(self) -> None:
        """Delete the session."""
        await self._run_write(lambda: self._client.delete(self.session_id))

    async def _run_write(self, write: Callable[[], Awaitable[_T]]) -> _T:
        """Serialize the running loop's writes to the session, so that none overtakes a pop."""
        key = asyncio.get_running_loop(), self._client, self.session_id
        async with _write_locks.setdefault(key, asyncio.Lock()):
            return await write()

    async def _remove_last_item(self) -> TResponseInputItem | None:
        attempt_count = 0
        while True:
            try:
                page = await self._client.read(self.session_id, last_count=1)
                if not page.messages:
                    return None
                await self._client.commit(
                    self.session_id, truncate_from=page.first_index, expected_version=page.version
                )
                return next(iter(self._decode_pages([page])), None)
            except NotFoundError:
                return None
            except VersionConflictError as error:
                attempt_count += 1
                await wait_before_retry(attempt_count, error)

    async def _read_pages(self, last_count: int | None) -> list[ReadPage]:
        attempt_count = 0
        while True:
            try:
                return [page async for page in self._client.read_pages(self.session_id, last_count=last_count)]
            except NotFoundError:
                return []
            except HistoryChangedError as error:
                attempt_count += 1
                await wait_before_retry(attempt_count, error)

    def _decode_pages(self, pages: list[ReadPage]) -> list[TResponseInputItem]:
        """Skip the messages that are not JSON objects, as the Agents SDK's own stores do."""
        items = [item for page in pages for item in decode_items(page.messages)]
        if None in items:
            _LOGGER.warning(
                "session %r: skipped %d messages that are not JSON objects, the first at index %d",
                self.session_id,
                items.count(None),
                pages[0].first_index + items.index(None),
            )
        return [item for item in items if item is not None]
