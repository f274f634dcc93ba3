"""The threads under one prefix: their cached sessions, and the guards through which each write passes.

All of this runs on the background loop.
"""

import itertools
import re
import urllib.parse
from collections.abc import Awaitable, Callable
from typing import NamedTuple, TypeVar

from cachetools import LRUCache
from langgraph.checkpoint.serde.base import CipherProtocol

from .._async_client import AsyncClient
from .._conflicts import MAX_ATTEMPT_COUNT, apply_backoff
from .._errors import HistoryChangedError
from .._process import Process, get_process
from ._chunks import ChunkEncoder, Record
from ._guard import Dependency, ThreadGuard
from ._log import ThreadLog
from ._session import Change, SessionCache, ThreadSession

_LOG_SUFFIX = "/log"
# Far more than the threads that one process uses during one step of a run.
_MAX_GUARD_COUNT = 100_000
_T = TypeVar("_T")


class ThreadWrite(NamedTuple):
    # The checkpoint that the record stores or belongs to.
    checkpoint_id: str
    dependencies: list[Dependency]
    encode_record: Change


class ThreadStore:
    def __init__(self, client: AsyncClient, prefix: str, cache_size: int, cipher: CipherProtocol | None) -> None:
        self._client = client
        self._prefix = prefix
        self._sessions = SessionCache(lambda session_id: ThreadSession(client, session_id, cipher), cache_size)
        self._guards = LRUCache[str, ThreadGuard](_MAX_GUARD_COUNT)

    async def use_session(self, thread_id: str, operation: Callable[[ThreadSession], Awaitable[_T]]) -> _T:
        # A session ID cannot contain a control character.
        escaped_id = re.sub(r"[%\x00-\x1f\x7f-\x9f]", lambda match: urllib.parse.quote(match[0]), thread_id)
        return await self._sessions.use_session(self._prefix + escaped_id + _LOG_SUFFIX, operation)

    async def read_log(self, thread_id: str) -> ThreadLog:
        log = await self.use_session(thread_id, ThreadSession.read_log)
        self._get_guard(thread_id).observe_log(log)
        return log

    async def append_record(self, thread_id: str, write: ThreadWrite) -> None:
        """Raise `HistoryChangedError` if the thread has lost a dependency of `write`."""
        guard = self._get_guard(thread_id)
        previous_checkpoint_count = 0
        # The consecutive attempts in which the thread got no checkpoint.
        idle_attempt_count = 0
        for attempt_count in itertools.count(1):
            log, missing = await self._try_append(thread_id, write, guard)
            if not missing:
                return
            dependency = next(filter(guard.is_lost, missing), missing[0])
            idle_attempt_count = idle_attempt_count + 1 if log.checkpoint_count == previous_checkpoint_count else 0
            previous_checkpoint_count = log.checkpoint_count
            # The first attempt may have used a stale log.
            if (attempt_count > 1 and guard.is_lost(dependency)) or idle_attempt_count == MAX_ATTEMPT_COUNT:
                guard.add_lost_id(write.checkpoint_id)
                raise HistoryChangedError(
                    f"thread {thread_id!r} has no checkpoint {dependency.checkpoint_id}; "
                    "it was deleted or restored to an earlier state during the run"
                )
            await apply_backoff(attempt_count)
            await self.read_log(thread_id)

    async def list_threads(self) -> list[str]:
        names = [session.session_id.removeprefix(self._prefix) async for session in self._client.list_all(self._prefix)]
        return [urllib.parse.unquote(name.removesuffix(_LOG_SUFFIX)) for name in names if name.endswith(_LOG_SUFFIX)]

    def _get_guard(self, thread_id: str) -> ThreadGuard:
        return self._guards.setdefault(thread_id, ThreadGuard())

    async def _try_append(
        self, thread_id: str, write: ThreadWrite, guard: ThreadGuard
    ) -> tuple[ThreadLog, list[Dependency]]:
        """Append the record unless a dependency is missing. The check and the append are one compare-and-swap."""
        missing: list[Dependency] = []

        def encode_if_ready(encoder: ChunkEncoder, log: ThreadLog) -> Record | None:
            missing[:] = guard.find_missing_dependencies(log, write.dependencies)
            return None if missing else write.encode_record(encoder, log)

        log = await self.use_session(thread_id, lambda session: session.append_change(encode_if_ready))
        guard.observe_log(log)
        return log, missing


class StorePool:
    """The stores of a saver and of the copies that LangGraph makes of it, which can have other ciphers."""

    def __init__(self, client: AsyncClient, prefix: str, cache_size: int) -> None:
        self._arguments = client, prefix, cache_size
        # A forked child has its own stores, because the locks of its parent's may be held.
        self._stores: dict[tuple[Process, int], ThreadStore] = {}

    def get_store(self, cipher: CipherProtocol | None) -> ThreadStore:
        """Any thread can call this."""
        key = get_process(), id(cipher)
        return self._stores.get(key) or self._stores.setdefault(key, ThreadStore(*self._arguments, cipher))
