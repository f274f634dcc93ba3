"""Resolves names without blocking an event loop or one another."""

import asyncio
import socket
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from ._interruption import detect_interruption
from ._loop_thread import call_unless_closed
from ._process import Process

# Exceeds the longest interval between two fetches of the partition map.
_MAX_UNUSED_RESULT_AGE = 10.0


class Resolution(NamedTuple):
    # The results of getaddrinfo.
    candidates: list[Any]
    error_message: str
    end_time: float


class Resolver:
    """Each connection gets a new resolution, which it shares only with those that wait at the same time.

    A lookup continues when its connections are closed, and the next connection gets the result. So a slow resolver
    delays a client with short timeouts, but does not stop it.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop, process: Process, on_interruption: Callable[[], None]) -> None:
        self.handle_interruption = on_interruption
        self._loop = loop
        self._process = process
        # Both are by address. An address has an entry in `_callbacks` while its lookup runs.
        self._callbacks: dict[str, list[Callable[[Resolution], bool]]] = {}
        self._unused_results: dict[str, Resolution] = {}

    @detect_interruption
    def resolve_address(self, address: str, callback: Callable[[Resolution], bool]) -> None:
        """`callback` may run at once. It returns whether it has used the result."""
        result = self._unused_results.pop(address, None)
        if result is None or time.monotonic() - result.end_time > _MAX_UNUSED_RESULT_AGE:
            result = _look_up_address(address, is_numeric=True)
        if result.candidates:
            callback(result)
            return
        if address not in self._callbacks:
            # The loop's executor may be busy with the application's work, and ends with the main thread.
            threading.Thread(target=self._resolve_name, args=[address], name="qcommit-resolver", daemon=True).start()
        self._callbacks.setdefault(address, []).append(callback)

    def _resolve_name(self, address: str) -> None:
        with self._process.resolver_lock.acquire_shared():
            result = _look_up_address(address, is_numeric=False)
        call_unless_closed(self._loop, self._deliver_result, address, result)

    @detect_interruption
    def _deliver_result(self, address: str, result: Resolution) -> None:
        if sum(callback(result) for callback in self._callbacks.pop(address, ())) == 0:
            self._unused_results[address] = result


def _look_up_address(address: str, is_numeric: bool) -> Resolution:
    host, _, port = address.rpartition(":")
    host, flags = host.strip("[]"), socket.AI_NUMERICHOST if is_numeric else 0
    try:
        candidates = socket.getaddrinfo(
            host.encode() if is_numeric else host, port, type=socket.SOCK_STREAM, flags=flags
        )
    except (OSError, UnicodeError) as error:
        return Resolution([], str(error), time.monotonic())
    return Resolution(candidates, "the host has no address", time.monotonic())
