"""The threads under one prefix: their cached sessions, and the guards through which each write passes.

All of this runs on the background loop.
"""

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
from .._writer_fence import WriterFence
from ._chunks import ChunkEncoder, Record
from ._guard import Dependency, ThreadGuard
from ._log import ThreadLog
from ._owner import ThreadOwner
from ._run import GraphRun
from ._session import LOG_SUFFIX, SessionCache, ThreadSession

# Far more than the threads that one process uses during one step of a run.
_MAX_GUARD_COUNT = 100_000
_T = TypeVar("_T")


class ThreadWrite(NamedTuple):
    # The checkpoint that the record stores or belongs to.
    checkpoint_id: str
    run: GraphRun | None
    get_dependencies: Callable[[ThreadLog, ThreadGuard], list[Dependency]]
    encode_record: Callable[[ChunkEncoder, ThreadLog, ThreadGuard], Record | None]
    # Describes what else the record needs and the log lacks, if anything.
    find_missing_history: Callable[[ThreadLog, ThreadGuard], str | None] | None = None


class _Refusal(NamedTuple):
    reason: str
    # Another caller may still store what is missing.
    is_transient: bool = False


class ThreadStore:
    def __init__(self, fence: WriterFence, prefix: str, cache_size: int, cipher: CipherProtocol | None) -> None:
        self._client = fence.client
        self._prefix = prefix
        self._sessions = SessionCache(lambda key: ThreadSession(fence, ThreadOwner(prefix, key), cipher), cache_size)
        self._guards = LRUCache[str, ThreadGuard](_MAX_GUARD_COUNT)

    async def use_session(self, thread_id: str, operation: Callable[[ThreadSession], Awaitable[_T]]) -> _T:
        # A session ID cannot contain a control character.
        escaped_id = re.sub(r"[%\x00-\x1f\x7f-\x9f]", lambda match: urllib.parse.quote(match[0]), thread_id)
        return await self._sessions.use_session(escaped_id, operation)

    async def read_log(self, thread_id: str, run: GraphRun | None) -> tuple[ThreadLog, ThreadGuard]:
        log = await self.use_session(thread_id, ThreadSession.read_log)
        guard = self._get_guard(thread_id)
        guard.observe_log(log)
        if run:
            run.observe_log(log)
        return log, guard

    async def append_record(self, thread_id: str, write: ThreadWrite) -> ThreadLog:
        """Raise `HistoryChangedError` if the thread has lost a dependency of `write`."""
        guard = self._get_guard(thread_id)
        previous_checkpoint_count = 0
        # The consecutive attempts in which the thread got no checkpoint.
        idle_attempt_count = 0
        attempt_count = 0
        while True:
            attempt_count += 1
            log, refusal = await self._try_append(thread_id, write, guard, needs_read=attempt_count > 1)
            if refusal is None:
                return log
            idle_attempt_count = idle_attempt_count + 1 if log.checkpoint_count == previous_checkpoint_count else 0
            previous_checkpoint_count = log.checkpoint_count
            # The first attempt may have used a stale log.
            if (attempt_count > 1 and not refusal.is_transient) or idle_attempt_count == MAX_ATTEMPT_COUNT:
                if write.run:
                    write.run.refusal_reason = refusal.reason
                else:
                    guard.add_lost_id(write.checkpoint_id)
                raise HistoryChangedError(f"thread {thread_id!r}: {refusal.reason}")
            await apply_backoff(attempt_count)

    async def list_threads(self) -> list[str]:
        names = [session.session_id.removeprefix(self._prefix) async for session in self._client.list_all(self._prefix)]
        return [urllib.parse.unquote(name.removesuffix(LOG_SUFFIX)) for name in names if name.endswith(LOG_SUFFIX)]

    def _get_guard(self, thread_id: str) -> ThreadGuard:
        return self._guards.setdefault(thread_id, ThreadGuard())

    async def _try_append(
        self, thread_id: str, write: ThreadWrite, guard: ThreadGuard, needs_read: bool
    ) -> tuple[ThreadLog, _Refusal | None]:
        """Append the record unless a dependency is missing. The check and the append are one compare-and-swap."""
        refusal: _Refusal | None = None

        def encode_if_ready(encoder: ChunkEncoder, log: ThreadLog) -> Record | None:
            nonlocal refusal
            refusal = _find_refusal(log, write, guard)
            return None if refusal else write.encode_record(encoder, log, guard)

        async def append_change(session: ThreadSession) -> ThreadLog:
            if needs_read:
                await session.read_log()
            return await session.append_change(encode_if_ready)

        log = await self.use_session(thread_id, append_change)
        guard.observe_log(log)
        if write.run:
            write.run.observe_log(log)
        return log, refusal


def _find_refusal(log: ThreadLog, write: ThreadWrite, guard: ThreadGuard) -> _Refusal | None:
    run = write.run
    if run and run.refusal_reason:
        return _Refusal(run.refusal_reason)
    guard.observe_log(log)
    missing = guard.find_missing_dependencies(log, write.get_dependencies(log, guard))
    if run:
        # A run stores its checkpoints in order, so it does not wait for a parent.
        lost_id = run.find_lost_id(log) or next((entry.checkpoint_id for entry in missing if entry.is_required), None)
        missing_id = lost_id
    else:
        lost_id = next((entry.checkpoint_id for entry in missing if guard.is_lost(entry)), None)
        missing_id = lost_id or next((entry.checkpoint_id for entry in missing), None)
    if missing_id is not None:
        reason = f"checkpoint {missing_id} is missing; the thread was deleted or restored to an earlier state"
        return _Refusal(reason, is_transient=lost_id is None)
    missing_history = write.find_missing_history(log, guard) if write.find_missing_history else None
    return _Refusal(missing_history) if missing_history else None


class StorePool:
    """The stores of a saver and of the copies that LangGraph makes of it, which can have other ciphers."""

    def __init__(self, client: AsyncClient, prefix: str, cache_size: int) -> None:
        self._arguments = WriterFence(client), prefix, cache_size
        # A forked child has its own stores, because the locks of its parent's may be held.
        self._stores: dict[tuple[Process, int], ThreadStore] = {}

    def get_store(self, cipher: CipherProtocol | None) -> ThreadStore:
        """Any thread can call this."""
        key = get_process(), id(cipher)
        return self._stores.get(key) or self._stores.setdefault(key, ThreadStore(*self._arguments, cipher))
