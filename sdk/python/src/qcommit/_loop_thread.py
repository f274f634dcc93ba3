"""The background event loop that all clients of a process share."""

import asyncio
import os
import threading
from collections import deque
from collections.abc import Coroutine
from typing import Any, Generic, TypeVar

_T = TypeVar("_T")


class _Job(Generic[_T]):
    """A coroutine whose caller blocks on `completion_lock` until `task` is done."""

    task: asyncio.Task[_T]

    def __init__(self, coroutine: Coroutine[Any, Any, _T]) -> None:
        self.coroutine = coroutine
        self.completion_lock = threading.Lock()
        self.completion_lock.acquire()


class _LoopThread:
    """Unlike asyncio.run_coroutine_threadsafe, wakes the loop once for all calls that arrive together."""

    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        self._jobs: deque[_Job[Any]] = deque()
        self._is_wakeup_pending = False

    def run_coroutine(self, coroutine: Coroutine[Any, Any, _T]) -> _T:
        job = _Job(coroutine)
        try:
            self._jobs.append(job)
            if not self._is_wakeup_pending:
                self._is_wakeup_pending = True
                self.loop.call_soon_threadsafe(self._start_jobs)
            job.completion_lock.acquire()
        except BaseException:
            # After KeyboardInterrupt, this stops the retries.
            self.loop.call_soon_threadsafe(self._cancel_job, job)
            raise
        return job.task.result()

    def _start_jobs(self) -> None:
        self._is_wakeup_pending = False
        while self._jobs:
            self._start_job(self._jobs.popleft())

    def _start_job(self, job: _Job[Any]) -> None:
        lock = job.completion_lock
        job.task = self.loop.create_task(job.coroutine)
        job.task.add_done_callback(lambda _: lock.release())

    def _cancel_job(self, job: _Job[Any]) -> None:
        self._start_jobs()
        job.task.cancel()


# By process ID. A forked child keeps its parent's entry referenced and unused, because closing
# that loop would also affect the parent's connections.
_loop_threads: dict[int, _LoopThread] = {}


def run_coroutine(coroutine: Coroutine[Any, Any, _T]) -> _T:
    """Run `coroutine` on this process's background loop, and block until it has a result."""
    return _get_loop_thread().run_coroutine(coroutine)


def is_background_loop(loop: asyncio.AbstractEventLoop) -> bool:
    loop_thread = _loop_threads.get(os.getpid())
    return loop_thread is not None and loop_thread.loop is loop


async def await_in_background(coroutine: Coroutine[Any, Any, _T]) -> _T:
    """Run `coroutine` on this process's background loop without blocking the caller's loop."""
    return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, _get_loop_thread().loop))


def _get_loop_thread() -> _LoopThread:
    process_id = os.getpid()
    if process_id not in _loop_threads:
        loop_thread = _LoopThread()
        if _loop_threads.setdefault(process_id, loop_thread) is loop_thread:
            threading.Thread(target=loop_thread.loop.run_forever, name="qcommit", daemon=True).start()
        else:
            loop_thread.loop.close()
    return _loop_threads[process_id]
