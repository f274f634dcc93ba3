"""The background event loop that all clients of a process share."""

import asyncio
import contextlib
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar, TypeVarTuple

_T = TypeVar("_T")
_Arguments = TypeVarTuple("_Arguments")


class LoopThread:
    def __init__(self) -> None:
        self.loop = asyncio.SelectorEventLoop()
        self._callbacks: deque[tuple[Callable[[Any], None], object]] = deque()
        self._is_wakeup_pending = False
        threading.Thread(target=self.loop.run_forever, name="qcommit", daemon=True).start()

    def post_callback(self, callback: Callable[[_T], None], argument: _T) -> None:
        """Unlike `call_soon_threadsafe`, wake the loop once for all callbacks that arrive together."""
        self._callbacks.append((callback, argument))
        if self._is_wakeup_pending:
            return
        try:
            self._is_wakeup_pending = True
            self.loop.call_soon_threadsafe(self._run_callbacks)
        except BaseException:
            # A signal handler has raised an exception, but other threads rely on the wakeup.
            self.loop.call_soon_threadsafe(self._run_callbacks)
            raise

    async def await_coroutine(self, coroutine: Coroutine[Any, Any, _T]) -> _T:
        """Run `coroutine` on this loop without blocking the caller's loop."""
        return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, self.loop))

    def _run_callbacks(self) -> None:
        self._is_wakeup_pending = False
        while self._callbacks:
            callback, argument = self._callbacks.popleft()
            callback(argument)


def call_unless_closed(
    loop: asyncio.AbstractEventLoop, callback: Callable[[*_Arguments], None], *arguments: *_Arguments
) -> None:
    """Schedule `callback` from any thread."""
    with contextlib.suppress(RuntimeError):
        loop.call_soon_threadsafe(callback, *arguments)
