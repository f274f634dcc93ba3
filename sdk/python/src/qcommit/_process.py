"""The state that belongs to one process, and that a forked child must leave to its parent."""

import asyncio
import os
import socket
import threading
import weakref

from ._loop_thread import LoopThread


class Process:
    """After a fork, the child's copy `is_inherited`, and so does no I/O."""

    def __init__(self, parent: "Process | None") -> None:
        self.id = os.getpid()
        self.is_inherited = False
        self.sockets = weakref.WeakSet[socket.socket]()
        # Delays a fork during a TLS handshake, in which OpenSSL holds global locks without the GIL.
        self.handshake_lock = threading.RLock()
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


def _release_inherited_sockets() -> None:
    """Let a connection end when the parent closes it. Its descriptor stays reserved for the inherited loop."""
    sockets = _process.sockets
    _replace_process()
    with open(os.devnull, "rb") as null_device:
        for inherited_socket in sockets:
            os.dup2(null_device.fileno(), inherited_socket.fileno(), inheritable=False)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=lambda: get_process().handshake_lock.acquire(),
        after_in_parent=lambda: _process.handshake_lock.release(),
        after_in_child=_release_inherited_sockets,
    )
