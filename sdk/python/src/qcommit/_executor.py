"""Passes a caller's requests to a dispatcher, which may run on another thread, and waits for the results."""

import asyncio
import sys
import threading
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar, TypeVarTuple

from ._call import Call
from ._dispatcher import Dispatcher
from ._dispatcher_pool import DispatcherPool
from ._errors import UnavailableError
from ._loop_thread import LoopThread, WakeupChain, await_coroutine, call_unless_closed
from ._process import get_process
from ._subscription import Subscription
from .v1 import sessions_pb2 as pb

_T = TypeVar("_T")
_Arguments = TypeVarTuple("_Arguments")


class _RemoteFuture:
    """Receives a result on the background thread, and calls `wake_caller` there."""

    __slots__ = ("_result", "_wake_caller")

    def __init__(self, wake_caller: Callable[[], None]) -> None:
        self._wake_caller = wake_caller

    def done(self) -> bool:
        return hasattr(self, "_result")

    def set_result(self, result: pb.Response | BaseException) -> None:
        self._result = result
        self._wake_caller()

    set_exception = set_result

    def get_response(self) -> pb.Response:
        if isinstance(self._result, BaseException):
            raise self._result
        return self._result


class Executor:
    """For callers on an event loop."""

    def __init__(self, dispatchers: DispatcherPool) -> None:
        self.dispatchers = dispatchers

    def execute_call(self, call: Call) -> Awaitable[pb.Response]:
        loop = asyncio.get_running_loop()
        dispatcher = self.dispatchers.get_dispatcher(loop)
        if dispatcher.loop is loop:
            return dispatcher.execute_call(call)
        return self._execute_in_background(dispatcher, call)

    async def run_function(
        self, function: Callable[[Dispatcher, *_Arguments], Coroutine[Any, Any, _T]], *arguments: *_Arguments
    ) -> _T:
        """Run `function` on the loop of the caller's dispatcher."""
        dispatcher = self.get_dispatcher()
        return await self.run_coroutine(function(dispatcher, *arguments), dispatcher.loop)

    def get_dispatcher(self) -> Dispatcher:
        """Return the dispatcher that executes the caller's next call."""
        return self.dispatchers.get_dispatcher(self._get_caller_loop())

    def check_caller(self) -> None:
        """Raise `UnavailableError` if the caller cannot wait for a dispatcher."""

    async def wait_for_push(self, subscription: Subscription) -> None:
        """Return at the latest when `subscription` has a push or has ended."""
        loop = asyncio.get_running_loop()
        future = loop.create_future()

        def wake_caller() -> None:
            if not future.done():
                future.set_result(None)

        is_local = loop is subscription.loop
        if subscription.set_waiter(wake_caller if is_local else lambda: call_unless_closed(loop, wake_caller)):
            await future

    async def close(self) -> None:
        for loop in self.dispatchers.close():
            # Any other loop may never run again.
            if loop is self._get_caller_loop() or get_process().is_background_loop(loop):
                await self.run_coroutine(asyncio.sleep(0), loop)

    def _get_caller_loop(self) -> asyncio.AbstractEventLoop:
        return asyncio.get_running_loop()

    async def run_coroutine(self, coroutine: Coroutine[Any, Any, _T], loop: asyncio.AbstractEventLoop) -> _T:
        if loop is asyncio.get_running_loop():
            return await coroutine
        return await await_coroutine(coroutine, loop)

    async def _execute_in_background(self, dispatcher: Dispatcher, call: Call) -> pb.Response:
        loop, loop_thread = asyncio.get_running_loop(), get_process().get_loop_thread()
        completion = asyncio.Event()
        future = call.future = _RemoteFuture(lambda: call_unless_closed(loop, completion.set))
        loop_thread.post_callback(dispatcher.submit_call, call)
        try:
            await completion.wait()
        except asyncio.CancelledError:
            loop_thread.post_callback(dispatcher.cancel_call, call)
            raise
        return future.get_response()


class BlockingExecutor(Executor):
    """Its coroutines block the thread instead of suspending, so they need no event loop."""

    async def execute_call(self, call: Call) -> pb.Response:
        loop_thread = _get_other_loop_thread()
        dispatcher = self.dispatchers.get_dispatcher(loop_thread.loop)
        completion = threading.Lock()
        completion.acquire()
        chain = loop_thread.wakeup_chain
        post_callback: Callable[..., object]
        if threading.get_ident() == threading.main_thread().ident:
            # A signal handler can suspend this thread at any point, so no other call may depend on it.
            post_callback, future = loop_thread.loop.call_soon_threadsafe, _RemoteFuture(completion.release)
        else:
            post_callback, future = loop_thread.post_callback, _RemoteFuture(lambda: chain.add_lock(completion))
        call.future = future
        try:
            post_callback(dispatcher.submit_call, call)
            completion.acquire()
            chain.release_next_lock()
        except BaseException:
            # After KeyboardInterrupt, this stops the retries.
            post_callback(dispatcher.cancel_call, call)
            post_callback(WakeupChain.release_next_lock, chain)
            raise
        return future.get_response()

    def check_caller(self) -> None:
        _get_other_loop_thread()

    async def wait_for_push(self, subscription: Subscription) -> None:
        self.check_caller()
        arrival = threading.Lock()
        arrival.acquire()
        if subscription.set_waiter(arrival.release):
            arrival.acquire()

    def _get_caller_loop(self) -> asyncio.AbstractEventLoop:
        return _get_other_loop_thread().loop

    async def run_coroutine(self, coroutine: Coroutine[Any, Any, _T], loop: asyncio.AbstractEventLoop) -> _T:
        # A concurrent.futures.Future has a lock, which this thread could hold while a signal handler waits for `loop`.
        completion = threading.Lock()
        completion.acquire()
        tasks: list[asyncio.Task[_T]] = []

        def start_task() -> None:
            tasks.append(loop.create_task(coroutine))
            tasks[0].add_done_callback(lambda _: completion.release())

        def cancel_task() -> None:
            for task in tasks:
                task.cancel()

        try:
            loop.call_soon_threadsafe(start_task)
            completion.acquire()
        except BaseException:
            loop.call_soon_threadsafe(cancel_task)
            raise
        return tasks[0].result()

    async def close(self) -> None:
        if sys.is_finalizing() or get_process().is_loop_thread():
            self.dispatchers.close()
        else:
            await super().close()


def _get_other_loop_thread() -> LoopThread:
    """Return the background thread, unless it would wait for itself, or can no longer run."""
    if sys.is_finalizing():
        raise UnavailableError(
            "the request was not sent: the interpreter is shutting down, and has stopped the SDK's I/O thread; "
            "close the generator or object explicitly"
        )
    loop_thread = get_process().get_loop_thread()
    if loop_thread.is_current_thread():
        raise UnavailableError(
            "the request was not sent: the garbage collector runs this finalizer on the SDK's I/O thread, which "
            "cannot wait for a response; close the generator or object explicitly"
        )
    return loop_thread
