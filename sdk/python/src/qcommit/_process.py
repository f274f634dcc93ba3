"""The state that belongs to one process, and that a forked child must leave to its parent.

A child inherits every lock that another thread holds during the fork, and deadlocks when it needs that lock. Therefore:

1. No call of the SDK imports a module, because an import holds the module's lock.
2. A fork waits for the calls in which OpenSSL or the C library's resolver hold global locks without the GIL.
3. The SDK's own locks belong to a `Process`, which the child replaces.
"""

import asyncio
import contextlib
import encodings.idna  # noqa: F401 - socket and ssl would import it for the first host name.
import os
import socket
import threading
import weakref
from collections.abc import Iterator

from ._loop_thread import LoopThread


class SharedLock:
    """A readers-writer lock. A waiting writer blocks new readers, so that it does not starve."""

    def __init__(self) -> None:
        self._writer_lock = threading.RLock()
        self._reader_exit = threading.Condition()
        self._reader_count = 0

    @contextlib.contextmanager
    def acquire_shared(self) -> Iterator[None]:
        with self._writer_lock, self._reader_exit:
            self._reader_count += 1
        try:
            yield
        finally:
            with self._reader_exit:
                self._reader_count -= 1
                self._reader_exit.notify_all()

    def acquire_exclusive(self) -> None:
        self._writer_lock.acquire()
        with self._reader_exit:
            self._reader_exit.wait_for(lambda: self._reader_count == 0)

    def release_exclusive(self) -> None:
        self._writer_lock.release()


class Process:
    """After a fork, the child's copy `is_inherited`, and so does no I/O."""

    def __init__(self, parent: "Process | None") -> None:
        self.id = os.getpid()
        self.is_inherited = False
        self.sockets = weakref.WeakSet[socket.socket]()
        # Delays a fork during the creation of a TLS context, and during a handshake with its session tickets.
        self.openssl_lock = threading.RLock()
        # Delays a fork during name resolutions, which must not delay each other.
        self.resolver_lock = SharedLock()
        self._loop_thread: LoopThread | None = None
        self._loop_thread_lock = threading.RLock()
        # Finalizing the parent's event loop would change the epoll instance that both processes share.
        self._parent = parent

    def get_loop_thread(self) -> LoopThread:
        """Start the background loop on first use."""
        if self._loop_thread is None:
            with self._loop_thread_lock:
                self._loop_thread = self._loop_thread or LoopThread()
        return self._loop_thread

    def is_loop_thread(self) -> bool:
        return self._loop_thread is not None and self._loop_thread.is_current_thread()

    def is_background_loop(self, loop: asyncio.AbstractEventLoop) -> bool:
        return self._loop_thread is not None and self._loop_thread.loop is loop


_process = Process(None)


def get_process() -> Process:
    # A server that forks in C, such as uWSGI, may not run the hooks of os.register_at_fork.
    if _process.id != os.getpid():
        _replace_process()
    return _process


def _replace_process() -> None:
    global _process
    _process.is_inherited = True
    _process = Process(_process)


def _acquire_fork_locks() -> None:
    process = get_process()
    # A name resolution can take seconds, during which the event loops must not wait for openssl_lock.
    process.resolver_lock.acquire_exclusive()
    process.openssl_lock.acquire()


def _release_fork_locks() -> None:
    _process.resolver_lock.release_exclusive()
    _process.openssl_lock.release()


def _release_inherited_sockets() -> None:
    """Let a connection end when the parent closes it. Its descriptor stays reserved for the inherited loop."""
    sockets = _process.sockets
    _replace_process()
    with open(os.devnull, "rb") as null_device:
        for inherited_socket in sockets:
            os.dup2(null_device.fileno(), inherited_socket.fileno(), inheritable=False)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_acquire_fork_locks,
        after_in_parent=_release_fork_locks,
        after_in_child=_release_inherited_sockets,
    )
