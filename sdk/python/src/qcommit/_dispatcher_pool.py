"""Makes one client usable from every event loop, thread and forked process."""

import asyncio
import sys
import weakref
from collections.abc import Callable

from ._dispatcher import CLOSED_MESSAGE, Dispatcher
from ._errors import UnavailableError
from ._loop_thread import call_unless_closed
from ._process import Process, get_process

_Key = tuple[Process, asyncio.AbstractEventLoop]


class DispatcherPool:
    """Has at most two dispatchers in a process, because a connection belongs to one event loop.

    The first of the callers' loops has its own, and needs no thread switch. All other callers share the
    one on the background loop, so short-lived loops leave no connections behind.
    """

    def __init__(self, create_dispatcher: Callable[[asyncio.AbstractEventLoop], Dispatcher]) -> None:
        self._create_dispatcher = create_dispatcher
        self._first_loops: dict[Process, asyncio.AbstractEventLoop] = {}
        self._dispatchers: dict[_Key, Dispatcher] = {}
        self._is_closed = False
        # Not at exit, because the application's exit handlers may still use the client.
        weakref.finalize(self, _close_dispatchers, self._dispatchers).atexit = False  # type: ignore[misc]

    def get_dispatcher(self, loop: asyncio.AbstractEventLoop) -> Dispatcher:
        """Return the dispatcher for a caller on `loop`. It runs on that loop or on the background loop."""
        process = get_process()
        dispatcher = self._dispatchers.get((process, loop))
        if dispatcher is None:
            loop = self._choose_loop(process, loop)
            dispatcher = self._dispatchers.get((process, loop)) or self._create_dispatcher(loop)
            dispatcher = self._dispatchers.setdefault((process, loop), dispatcher)
        # Checked after the insertion, so that a concurrent close cannot miss a dispatcher that is used.
        if self._is_closed:
            raise UnavailableError(CLOSED_MESSAGE)
        return dispatcher

    def close(self) -> list[asyncio.AbstractEventLoop]:
        """Return the loops that will close a dispatcher in their next iteration."""
        self._is_closed = True
        return _close_dispatchers(self._dispatchers)

    def _choose_loop(self, process: Process, loop: asyncio.AbstractEventLoop) -> asyncio.AbstractEventLoop:
        # The default loop of Windows cannot watch a socket.
        can_watch_sockets = sys.platform != "win32" or isinstance(loop, asyncio.SelectorEventLoop)
        if can_watch_sockets and not process.is_background_loop(loop):
            first_loop = self._first_loops.setdefault(process, loop)
            if first_loop is loop:
                return loop
            if first_loop.is_closed():
                dispatcher = self._dispatchers.pop((process, first_loop), None)
                if dispatcher:
                    dispatcher.close()
        return process.get_loop_thread().loop


def _close_dispatchers(dispatchers: dict[_Key, Dispatcher]) -> list[asyncio.AbstractEventLoop]:
    loops = []
    for process, loop in list(dispatchers):
        if process is not get_process():
            continue
        dispatcher = dispatchers.pop((process, loop), None)
        if dispatcher:
            if loop.is_closed():
                dispatcher.close()
            else:
                call_unless_closed(loop, dispatcher.close)
                loops.append(loop)
    return loops
