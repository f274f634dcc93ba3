"""Sends calls to partition leaders, retries them, and keeps a session's writes in call order."""

import asyncio
import time
from collections.abc import Sequence

from ._call import Call, StreamClass, generate_commit_ids
from ._credentials import Credentials
from ._errors import LEADER_ERROR_CODES, UnavailableError, create_unavailable_error, is_backpressure, is_overload
from ._queue import CallQueue
from ._retry_budget import RetryBudget
from ._router import Partition, Router
from ._stream import StreamPool
from .v1 import sessions_pb2 as pb

_SWEEP_INTERVAL = 0.025
# The age of a small write at which the replicas are probed, unless a probe has recently confirmed the leader.
_STALL_TIMEOUT = 0.2
_CONFIRMATION_LIFETIME = 1.0
# A rejected write is not retried this close to its deadline, because a timeout in flight would turn
# a definite buffer_full into outcome_unknown.
_MIN_ATTEMPT_DURATION = 0.05
# A node cannot tell when a caller's commit ID has left the deduplication window, so retries after
# an unknown outcome end within this many seconds, whatever the timeout.
_MAX_UNKNOWN_RETRY_DURATION = 30.0
CLOSED_MESSAGE = "the client is closed"


class Dispatcher:
    """All methods run on `loop`."""

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        endpoints: Sequence[str],
        credentials: Credentials,
        wait_on_overload: bool,
    ) -> None:
        self.loop = loop
        self._pool = StreamPool(loop, credentials)
        self.router = Router(endpoints, self._pool, self._handle_route_update, self._fail_parked_calls)
        shed_queue = None if wait_on_overload else self._shed_queue
        self._budget = RetryBudget(loop, self._count_calls, self._advance_queue, shed_queue)
        # The incomplete calls by their `queue_key`. A call needs no queue while it is the only one with
        # its key, and its first attempt is in flight.
        self._queues: dict[object, Call | CallQueue] = {}
        # The queues that wait for a leader.
        self._parked_queues: dict[CallQueue, None] = {}
        self._commit_ids = generate_commit_ids()
        # None while there is no call, so that an idle client never wakes up.
        self._sweep_timer: asyncio.TimerHandle | None = None
        self._is_closed = False

    async def execute_call(self, call: Call) -> pb.Response:
        future: asyncio.Future[pb.Response] = self.loop.create_future()
        call.future = future
        self.submit_call(call)
        try:
            return await future
        except asyncio.CancelledError:
            self.cancel_call(call)
            raise

    def submit_call(self, call: Call) -> None:
        """Start `call`, whose result goes to `call.future`."""
        if self._is_closed:
            call.future.set_exception(UnavailableError(CLOSED_MESSAGE))
            return
        call.is_pending = True
        is_idle = self._sweep_timer is None
        if is_idle:
            # The machine may have been cloned from a snapshot in the meantime.
            self._commit_ids = generate_commit_ids()
        if call.is_write and not call.commit_id:
            call.commit_id = next(self._commit_ids)
        key, leader = call.queue_key, self.router.find_partition(call.session_hash).leader
        if key not in self._queues and (stream := self._pool.get_stream(leader, call.stream_class)):
            self._queues[key] = call
            stream.start_attempt(call, self._handle_response, is_idle)
        else:
            queue = self._get_queue(key)
            queue.add_call(call)
            self._advance_queue(queue)
        if is_idle:
            self._sweep_timer = self.loop.call_later(_SWEEP_INTERVAL, self._sweep_calls)
        self._budget.record_call()

    def cancel_call(self, call: Call) -> None:
        self._fail_call(call, create_unavailable_error("the request was canceled"))

    def close(self) -> None:
        """Any thread may call this once `loop` is closed."""
        self._is_closed = True
        if not self.loop.is_closed():
            for call in self._list_calls():
                self._fail_call(call, create_unavailable_error(CLOSED_MESSAGE))
        self.router.close()
        self._pool.close()

    def _list_calls(self) -> list[Call]:
        calls: list[Call] = []
        for entry in self._queues.values():
            calls += (entry,) if isinstance(entry, Call) else entry
        return calls

    def _get_queue(self, key: object) -> CallQueue:
        """Create the queue if `key` has none."""
        entry = self._queues.get(key)
        if isinstance(entry, CallQueue):
            return entry
        queue = self._queues[key] = CallQueue()
        if entry is not None:
            queue.add_call(entry)
            queue.record_attempt(entry, entry.stream)
        return queue

    def _remove_queue(self, key: object) -> None:
        del self._queues[key]
        if not self._queues and self._sweep_timer is not None:
            self._sweep_timer.cancel()
            self._sweep_timer = None

    def _advance_queue(self, queue: CallQueue) -> None:
        """Send whatever the queue's invariants allow, or make it wait for its retry time or a leader."""
        if (
            queue.is_scheduled
            or queue in self._parked_queues
            or queue in self._budget.waiting_queues
            or self._is_closed
        ):
            return
        while call := queue.prepare_next_call():
            if queue.retry_time and (delay := queue.retry_time - time.monotonic()) > 0:
                queue.is_scheduled = True
                self.loop.call_later(delay, self._end_delay, queue)
                return
            if not self._send_call(queue, call):
                return

    def _end_delay(self, queue: CallQueue) -> None:
        queue.is_scheduled = False
        self._advance_queue(queue)

    def _send_call(self, queue: CallQueue, call: Call) -> bool:
        leader = self.router.find_partition(call.session_hash).leader
        stream = self._pool.get_stream(leader, call.stream_class) if leader else None
        if queue.in_flight_count and stream is not queue.stream:
            return False
        if stream is None:
            self._parked_queues[queue] = None
            self.router.probe_replicas(call)
            return False
        now = time.monotonic()
        if call.needs_retry_token and not (_can_retry_at(call, now) and self._budget.take_token(queue)):
            return False
        call.attempt_time, call.needs_retry_token = now, False
        stream.start_attempt(call, self._handle_response)
        queue.record_attempt(call, stream)
        return True

    def _complete_successes(self, queue: CallQueue) -> None:
        while (call := queue.get_first_call()) and call.response is not None:
            self._remove_call(call)
            if not call.future.done():
                call.future.set_result(call.response)

    def _count_calls(self) -> int:
        return sum(1 if isinstance(entry, Call) else len(list(entry)) for entry in self._queues.values())

    def _resume_queues(self) -> None:
        queues, self._parked_queues = self._parked_queues, {}
        for queue in queues:
            self._advance_queue(queue)

    def _fail_parked_calls(self, error: pb.Error) -> None:
        for call in [call for queue in self._parked_queues for call in queue]:
            self._fail_call(call, error)

    def _handle_response(self, call: Call, response: pb.Response) -> None:
        is_error = response.HasField("error")
        if not is_error and self._queues[call.queue_key] is call:
            call.is_pending = False
            self._remove_queue(call.queue_key)
            if not call.future.done():
                call.future.set_result(response)
            return
        queue = self._get_queue(call.queue_key)
        queue.in_flight_count -= 1
        if is_error:
            self._handle_error(call, queue, response.error)
        else:
            call.response = response
            queue.record_success()
            self._complete_successes(queue)
            self._advance_queue(queue)
            self._budget.record_success(call.last_error)

    def _handle_error(self, call: Call, queue: CallQueue, error: pb.Error) -> None:
        if error.code == pb.ERROR_CODE_OUT_OF_ORDER and queue.last_error and is_backpressure(queue.last_error):
            error = queue.last_error
        if error.code == pb.ERROR_CODE_OUTCOME_UNKNOWN and call.is_write:
            call.is_outcome_unknown = True
            call.deadline = min(call.deadline, time.monotonic() + _MAX_UNKNOWN_RETRY_DURATION)
        if error.code == pb.ERROR_CODE_OUT_OF_ORDER or (error.required_size and call.remove_size_limit()):
            queue.record_refusal()
            self._advance_queue(queue)
        elif is_backpressure(error):
            call.needs_retry_token = True
            self._budget.record_refusal(error)
            self._retry_call(call, queue, error)
            if is_overload(error) and self._budget.is_shedding():
                self._shed_queue(queue, error)
        elif error.code in LEADER_ERROR_CODES and not error.is_expired:
            self.router.report_failure(call.session_hash, call.stream.address, error)
            self._retry_call(call, queue, error)
        else:
            self._fail_call(call, error)

    def _retry_call(self, call: Call, queue: CallQueue, error: pb.Error) -> None:
        retry_time = max(queue.retry_time, time.monotonic() + call.get_retry_delay(error))
        call.last_error = queue.last_error = error
        queue.record_refusal()
        if is_backpressure(error) and not _can_retry_at(call, retry_time):
            self._fail_call(call, error)
            return
        queue.retry_time = retry_time
        self._advance_queue(queue)

    def _shed_queue(self, queue: CallQueue, error: pb.Error) -> None:
        """Fail the calls that cannot have taken effect, once the last attempt in flight is refused."""
        if not queue.in_flight_count:
            for call in [call for call in queue if not call.is_outcome_unknown]:
                self._fail_call(call, error)

    def _fail_call(self, call: Call, error: pb.Error) -> None:
        """Complete `call` at once unless it has a result. An error does not wait for earlier calls."""
        if not call.is_pending or call.response is not None:
            return
        queue = self._get_queue(call.queue_key)
        if call.attempt_id:
            is_sent = call.stream.abandon_attempt(call)
            call.is_outcome_unknown |= is_sent and call.is_write
            queue.in_flight_count -= 1
        self._remove_call(call)
        if not call.future.done():
            call.future.set_exception(call.create_exception(error))
        self._complete_successes(queue)
        if not queue.is_scheduled:
            # Deferred, so that calls that expire together are not sent in between.
            queue.is_scheduled = True
            self.loop.call_soon(self._end_delay, queue)

    def _remove_call(self, call: Call) -> None:
        call.is_pending = False
        queue = self._get_queue(call.queue_key)
        queue.remove_call(call)
        if queue.get_first_call() is None:
            self._parked_queues.pop(queue, None)
            self._budget.waiting_queues.pop(queue, None)
            self._remove_queue(call.queue_key)

    def _sweep_calls(self) -> None:
        """Enforce deadlines and detect stalls. One periodic sweep replaces a timer per call."""
        self._sweep_timer = self.loop.call_later(_SWEEP_INTERVAL, self._sweep_calls)
        now = time.monotonic()
        self._pool.check_liveness(now)
        for call in self._list_calls():
            if now >= call.deadline and call.is_pending:
                call.last_error = self._get_queue(call.queue_key).last_error or call.last_error
                partition = self.router.find_partition(call.session_hash)
                self._fail_call(call, call.create_timeout_error(None if partition.leader else partition.last_error))
        for call in self._move_stalled_calls(now):
            self._check_leader(call, now)
        self._resume_queues()

    def _handle_route_update(self) -> None:
        self._move_stalled_calls(time.monotonic())
        self._resume_queues()

    def _move_stalled_calls(self, now: float) -> list[Call]:
        """Return the stalled calls that stay: unless another node proves to be the leader, theirs may only be slow."""
        calls = self._list_calls()
        timeout = max(_STALL_TIMEOUT, 2 * self._pool.ping_interval.get_seconds(now))
        stalled_calls = [call for call in calls if _is_stalled(call, now, timeout)]
        former_leaders = {
            (partition, address)
            for partition, address in map(self._get_destination, stalled_calls)
            if partition.leader not in ("", address)
        }
        if former_leaders:
            for call in calls:
                if call.attempt_id and self._get_destination(call) in former_leaders:
                    call.stream.fail_attempt(call, _create_stall_error(call))
        return [call for call in stalled_calls if _is_stalled(call, now, timeout)]

    def _get_destination(self, call: Call) -> tuple[Partition, str]:
        return self.router.find_partition(call.session_hash), call.stream.address

    def _check_leader(self, call: Call, now: float) -> None:
        is_silent = call.stream.is_silent(now)
        if is_silent and call.stream_class is StreamClass.SMALL:
            self.router.report_failure(call.session_hash, call.stream.address, _create_stall_error(call))
        if is_silent or now - self.router.find_partition(call.session_hash).confirmation_time > _CONFIRMATION_LIFETIME:
            self.router.probe_replicas(call)


def _can_retry_at(call: Call, retry_time: float) -> bool:
    return call.is_outcome_unknown or call.deadline - retry_time >= _MIN_ATTEMPT_DURATION


def _is_stalled(call: Call, now: float, write_timeout: float) -> bool:
    if not call.attempt_id:
        return False
    is_overdue = now - call.attempt_time > write_timeout and call.is_write and call.stream_class is StreamClass.SMALL
    return is_overdue or call.stream.is_silent(now)


def _create_stall_error(call: Call) -> pb.Error:
    return create_unavailable_error(f"no response from {call.stream.address}")
