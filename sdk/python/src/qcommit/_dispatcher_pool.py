"""Makes one client usable from every event loop, thread and forked process."""

import asyncio
import os
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, TypeVar

from ._dispatcher import CLOSED_MESSAGE, Dispatcher
from ._errors import UnavailableError
from ._loop_thread import await_in_background, is_background_loop

_P = ParamSpec("_P")
_T = TypeVar("_T")


class DispatcherPool:
    """Has at most two dispatchers in a process, because a connection belongs to one event loop.

    The first of the callers' loops has its own, and needs no thread switch. All other loops share the
    one on the background loop, so short-lived loops leave no connections behind.
    """

    def __init__(self, create_dispatcher: Callable[[], Dispatcher]) -> None:
        self._create_dispatcher = create_dispatcher
        # Keyed by process ID: a forked child must neither use nor close its parent's connections.
        self._first_loops: dict[int, asyncio.AbstractEventLoop] = {}
        # Keyed by process ID, and by whether the dispatcher belongs to the first loop.
        self._dispatchers: dict[tuple[int, bool], Dispatcher] = {}
        self._is_closed = False

    def run_method(
        self,
        method: Callable[Concatenate[Dispatcher, _P], Coroutine[Any, Any, _T]],
        *args: _P.args,
        **kwargs: _P.kwargs,
    ) -> Coroutine[Any, Any, _T]:
        """Run `method` on the dispatcher that serves the running loop."""
        process_id, loop = os.getpid(), asyncio.get_running_loop()
        is_background = is_background_loop(loop)
        is_first = not is_background and self._first_loops.setdefault(process_id, loop) is loop
        key = process_id, is_first
        dispatcher = self._dispatchers.get(key) or self._dispatchers.setdefault(key, self._create_dispatcher())
        # Checked after the insertion, so that a concurrent close cannot miss a dispatcher that is used.
        if self._is_closed:
            raise UnavailableError(CLOSED_MESSAGE)
        coroutine = method(dispatcher, *args, **kwargs)
        return coroutine if is_first or is_background else await_in_background(coroutine)

    async def close(self) -> None:
        self._is_closed = True
        process_id = os.getpid()
        if dispatcher := self._dispatchers.get((process_id, True)):
            loop = self._first_loops[process_id]
            if loop is asyncio.get_running_loop():
                await dispatcher.close()
            elif not loop.is_closed():
                # That loop may never run again, so this does not wait for it.
                loop.call_soon_threadsafe(_start_close, dispatcher)
        if dispatcher := self._dispatchers.get((process_id, False)):
            await await_in_background(dispatcher.close())


def _start_close(dispatcher: Dispatcher) -> asyncio.Task[None]:
    return asyncio.create_task(dispatcher.close())
