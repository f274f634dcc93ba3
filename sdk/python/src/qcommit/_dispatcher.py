"""Sends calls to partition leaders, retries them, and keeps a session's writes in call order."""

import asyncio
import functools
import time
from collections.abc import Sequence

from google.protobuf.message import Message

from ._call import Call
from ._connector import Connector
from ._errors import LEADER_ERROR_CODES, UnavailableError, create_exception, create_unavailable_error
from ._queue import CallQueue
from ._router import Router
from ._stream import StreamClass, StreamPool
from .v1 import sessions_pb2 as pb

_SWEEP_INTERVAL = 0.025
# The silence of a stream, or the age of a small write, at which the other replicas are probed.
_STALL_TIMEOUT = 0.3
# A rejected write is not retried this close to its deadline, because a timeout in flight would turn
# a definite buffer_full into outcome_unknown.
_MIN_ATTEMPT_DURATION = 0.05
# A node cannot tell when a caller's commit ID has left the deduplication window, so retries after
# an unknown outcome end within this many seconds, whatever the timeout.
_MAX_UNKNOWN_RETRY_DURATION = 30.0
_UNARY_HEDGE_DELAY = 1.0
_UNARY_RETRY_DELAY = 0.1
CLOSED_MESSAGE = "the client is closed"


class Dispatcher:
    """All methods run on one event loop."""

    def __init__(self, endpoints: Sequence[str], connector: Connector) -> None:
        self._connector = connector
        self._pool = StreamPool(connector)
        self._router = Router(endpoints, connector, self._pool, self._resume_queues, self._fail_parked_calls)
        self._calls: dict[Call, CallQueue] = {}
        self._write_queues: dict[str, CallQueue] = {}
        # The queues that wait for a leader.
        self._parked_queues: dict[CallQueue, None] = {}
        self._unary_tasks: set[asyncio.Task[bytes | pb.Error]] = set()
        self._is_sweep_scheduled = False
        self._is_closed = False

    async def execute_call(self, call: Call) -> pb.Response:
        self._check_usable()
        loop = asyncio.get_running_loop()
        call.future = loop.create_future()
        queue = self._write_queues.get(call.session_id) if call.commit_id else None
        if queue is None:
            queue = CallQueue()
            if call.commit_id:
                self._write_queues[call.session_id] = queue
        queue.add_call(call)
        self._calls[call] = queue
        if not self._is_sweep_scheduled:
            self._is_sweep_scheduled = True
            loop.call_later(_SWEEP_INTERVAL, self._sweep_calls)
        self._advance_queue(queue)
        try:
            return await call.future
        except asyncio.CancelledError:
            self._fail_call(call, create_unavailable_error("the request was canceled"))
            raise

    async def execute_unary(self, method: str, request: Message, timeout: float) -> bytes:
        """Call an idempotent method that any node serves, and return its serialized response."""
        deadline = time.monotonic() + timeout
        while True:
            self._check_usable()
            task = asyncio.create_task(
                self._connector.call_any_node(
                    self._router.choose_addresses(), method, request, _UNARY_HEDGE_DELAY, deadline - time.monotonic()
                )
            )
            self._unary_tasks.add(task)
            try:
                result = await task
            except asyncio.CancelledError:
                if self._is_closed:
                    raise UnavailableError(CLOSED_MESSAGE) from None
                raise
            finally:
                self._unary_tasks.discard(task)
            if isinstance(result, bytes):
                return result
            if result.code not in LEADER_ERROR_CODES or deadline - time.monotonic() < 2 * _UNARY_RETRY_DELAY:
                raise create_exception(result)
            await asyncio.sleep(_UNARY_RETRY_DELAY)

    async def close(self) -> None:
        self._is_closed = True
        for call in list(self._calls):
            self._fail_call(call, create_unavailable_error(CLOSED_MESSAGE))
        for task in self._unary_tasks:
            task.cancel()
        await asyncio.gather(*self._unary_tasks, return_exceptions=True)
        await self._router.close()
        await self._pool.close()

    def _check_usable(self) -> None:
        if self._is_closed:
            raise UnavailableError(CLOSED_MESSAGE)

    def _advance_queue(self, queue: CallQueue) -> None:
        """Send whatever the queue's invariants allow, or make it wait for its retry time or a leader."""
        if queue.is_scheduled or queue in self._parked_queues or self._is_closed:
            return
        while call := queue.prepare_next_call():
            if queue.retry_time and (delay := queue.retry_time - time.monotonic()) > 0:
                queue.is_scheduled = True
                asyncio.get_running_loop().call_later(delay, self._end_delay, queue)
                return
            if not self._send_call(queue, call):
                return

    def _end_delay(self, queue: CallQueue) -> None:
        queue.is_scheduled = False
        self._advance_queue(queue)

    def _send_call(self, queue: CallQueue, call: Call) -> bool:
        leader = self._router.find_partition(call.session_hash).leader
        stream = self._pool.get_stream(leader, call.stream_class) if leader else None
        if queue.in_flight_count and stream is not queue.stream:
            return False
        if stream is None:
            self._parked_queues[queue] = None
            self._router.probe_replicas(call.session_hash, call.session_id)
            return False
        call.attempt = stream.start_attempt(call.request, call.size, functools.partial(self._handle_response, call))
        call.attempt_count += 1
        queue.record_attempt(call, stream)
        return True

    def _complete_successes(self, queue: CallQueue) -> None:
        while (call := queue.get_first_call()) and call.response is not None:
            self._remove_call(call)
            if not call.future.done():
                call.future.set_result(call.response)

    def _resume_queues(self) -> None:
        queues, self._parked_queues = self._parked_queues, {}
        for queue in queues:
            self._advance_queue(queue)

    def _fail_parked_calls(self, error: pb.Error) -> None:
        for call in [call for queue in self._parked_queues for call in queue]:
            self._fail_call(call, error)

    def _handle_response(self, call: Call, response: pb.Response) -> None:
        assert call.attempt is not None
        queue, address = self._calls[call], call.attempt.stream.address
        call.attempt = None
        queue.in_flight_count -= 1
        if response.HasField("error"):
            self._handle_error(call, queue, address, response.error)
        else:
            call.response = response
            queue.record_success()
            self._complete_successes(queue)
            self._advance_queue(queue)

    def _handle_error(self, call: Call, queue: CallQueue, address: str, error: pb.Error) -> None:
        if error.code == pb.ERROR_CODE_OUT_OF_ORDER:
            queue.record_refusal()
            self._advance_queue(queue)
            return
        now = time.monotonic()
        if error.code == pb.ERROR_CODE_OUTCOME_UNKNOWN and call.commit_id:
            call.is_outcome_unknown = True
            call.deadline = min(call.deadline, now + _MAX_UNKNOWN_RETRY_DURATION)
        retry_time = max(queue.retry_time, now + call.get_retry_delay(error))
        if error.code == pb.ERROR_CODE_BUFFER_FULL:
            queue.last_error = error
            should_retry = call.is_outcome_unknown or call.deadline - retry_time >= _MIN_ATTEMPT_DURATION
        elif should_retry := error.code in LEADER_ERROR_CODES and not error.is_expired:
            self._router.report_failure(call.session_hash, address, error)
        if should_retry:
            call.last_error, queue.last_error, queue.retry_time = error, error, retry_time
            queue.record_refusal()
            self._advance_queue(queue)
        else:
            self._fail_call(call, error)

    def _fail_call(self, call: Call, error: pb.Error) -> None:
        """Complete `call` at once unless it has a result. An error does not wait for earlier calls."""
        queue = self._calls.get(call)
        if queue is None or call.response is not None:
            return
        if call.attempt is not None:
            call.attempt.abandon()
            if call.attempt.is_sent and call.commit_id:
                call.is_outcome_unknown = True
            call.attempt = None
            queue.in_flight_count -= 1
        self._remove_call(call)
        if not call.future.done():
            call.future.set_exception(call.create_exception(error))
        self._complete_successes(queue)
        if not queue.is_scheduled:
            # Deferred, so that calls that expire together are not sent in between.
            queue.is_scheduled = True
            asyncio.get_running_loop().call_soon(self._end_delay, queue)

    def _remove_call(self, call: Call) -> None:
        queue = self._calls.pop(call)
        queue.remove_call(call)
        if queue.get_first_call() is None:
            self._parked_queues.pop(queue, None)
            if call.commit_id:
                del self._write_queues[call.session_id]

    def _sweep_calls(self) -> None:
        """Enforce deadlines and detect stalls. One periodic sweep replaces a timer per call."""
        self._is_sweep_scheduled = bool(self._calls)
        if not self._calls:
            return
        asyncio.get_running_loop().call_later(_SWEEP_INTERVAL, self._sweep_calls)
        now = time.monotonic()
        self._pool.check_liveness(now)
        for call, queue in list(self._calls.items()):
            if now >= call.deadline:
                call.last_error = queue.last_error or call.last_error
                partition = self._router.find_partition(call.session_hash)
                self._fail_call(call, call.create_timeout_error(None if partition.leader else partition.last_error))
            elif call.attempt is not None and now - call.attempt.start_time > _STALL_TIMEOUT:
                self._check_stall(call, now)
        self._resume_queues()

    def _check_stall(self, call: Call, now: float) -> None:
        """Move `call` only if another node proves to be the leader, because this one may only be slow."""
        assert call.attempt is not None
        stream = call.attempt.stream
        leader = self._router.find_partition(call.session_hash).leader
        is_silent = stream.is_silent(now, _STALL_TIMEOUT)
        if not is_silent and call.stream_class is not StreamClass.SMALL_WRITES:
            return
        error = create_unavailable_error(f"no response from {stream.address}")
        if leader and leader != stream.address:
            call.attempt.fail(error)
            return
        if is_silent and call.stream_class is StreamClass.SMALL_WRITES:
            self._router.report_failure(call.session_hash, stream.address, error)
        self._router.probe_replicas(call.session_hash, call.session_id)
