"""The background event loop that all clients of a process share."""

import asyncio
import contextlib
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar, TypeVarTuple

_T = TypeVar("_T")
_Arguments = TypeVarTuple("_Arguments")


class WakeupChain:
    """Wakes blocked threads one after another. Woken together, each would block again on the GIL."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._locks: deque[threading.Lock] = deque()
        self._is_start_scheduled = False

    def add_lock(self, lock: threading.Lock) -> None:
        """Call this on the loop. Afterwards, one call of `release_next_lock` is due for `lock`."""
        self._locks.append(lock)
        if not self._is_start_scheduled:
            self._is_start_scheduled = True
            self._loop.call_soon(self._start_chain)

    def release_next_lock(self) -> None:
        try:
            lock = self._locks.popleft()
        except IndexError:
            return
        lock.release()

    def _start_chain(self) -> None:
        self._is_start_scheduled = False
        self.release_next_lock()


class LoopThread:
    def __init__(self) -> None:
        self.loop = asyncio.SelectorEventLoop()
        self.wakeup_chain = WakeupChain(self.loop)
        self._callbacks: deque[tuple[Callable[[Any], None], object]] = deque()
        self._is_wakeup_pending = False
        # The threads that are about to wake the loop. A finalizer that interrupts one must not rely on that.
        self._waking_thread_ids: set[int] = set()
        self._thread = threading.Thread(target=self.loop.run_forever, name="qcommit", daemon=True)
        self._thread.start()

    def is_current_thread(self) -> bool:
        return threading.get_ident() == self._thread.ident

    def post_callback(self, callback: Callable[[_T], None], argument: _T) -> None:
        """Unlike `call_soon_threadsafe`, wake the loop once for all callbacks that arrive together."""
        self._callbacks.append((callback, argument))
        thread_id = threading.get_ident()
        if self._is_wakeup_pending and thread_id not in self._waking_thread_ids:
            return
        try:
            self._waking_thread_ids.add(thread_id)
            self._is_wakeup_pending = True
            self.loop.call_soon_threadsafe(self._run_callbacks)
        except BaseException:
            # Other threads rely on the wakeup, also if this one gets an asynchronous exception.
            self.loop.call_soon_threadsafe(self._run_callbacks)
            raise
        finally:
            self._waking_thread_ids.discard(thread_id)

    def _run_callbacks(self) -> None:
        self._is_wakeup_pending = False
        while self._callbacks:
            callback, argument = self._callbacks.popleft()
            callback(argument)


async def await_coroutine(coroutine: Coroutine[Any, Any, _T], loop: asyncio.AbstractEventLoop) -> _T:
    """Run `coroutine` on `loop` without blocking the caller's loop."""
    return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, loop))


def call_unless_closed(
    loop: asyncio.AbstractEventLoop, callback: Callable[[*_Arguments], None], *arguments: *_Arguments
) -> None:
    """Schedule `callback` from any thread."""
    with contextlib.suppress(RuntimeError):
        loop.call_soon_threadsafe(callback, *arguments)
