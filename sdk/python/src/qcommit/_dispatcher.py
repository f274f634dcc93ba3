"""Sends calls to partition leaders, retries them, and keeps a session's writes in call order."""

import asyncio
import time
from collections.abc import Sequence

from ._call import Call, WriterCall, add_jitter, generate_commit_ids, get_backoff
from ._credentials import Credentials
from ._credits import CREDIT_REFUSAL, CreditWindow, needs_credit
from ._errors import UnavailableError, create_unavailable_error, is_backpressure, is_leader_error, is_overload
from ._failover import Failover
from ._interruption import detect_interruption
from ._queue import CallQueue
from ._router import Partition, Router
from ._stream import StreamPool
from ._subscription import SubscriptionMonitor
from .v1 import sessions_pb2 as pb

_SWEEP_INTERVAL = 0.025
# A rejected write is not retried this close to its deadline, because a timeout in flight would turn
# a definite buffer_full into outcome_unknown.
_MIN_ATTEMPT_DURATION = 0.05
CLOSED_MESSAGE = "the client is closed"


class Dispatcher:
    """All methods run on `loop`."""

    def __init__(self, loop: asyncio.AbstractEventLoop, endpoints: Sequence[str], credentials: Credentials) -> None:
        self.loop = loop
        self._pool = StreamPool(loop, credentials, self._handle_announcement, self.handle_interruption)
        self.router = Router(endpoints, self._pool, self._resume_queues, self._fail_waiting_calls)
        self._failover = Failover(self.router, self._pool, self._resume_queues)
        self.subscription_monitor = SubscriptionMonitor(self._pool, self.router, self._failover)
        # The incomplete calls by their `queue_key`. A call needs no queue while it is the only one with
        # its key, and its first attempt is in flight.
        self._queues: dict[object, Call | CallQueue] = {}
        self._commit_ids = generate_commit_ids()
        # None while there is no call, so that an idle client never wakes up.
        self._sweep_timer: asyncio.TimerHandle | None = None
        self._is_closed = False

    async def execute_call(self, call: Call) -> pb.Response:
        future: asyncio.Future[pb.Response] = self.loop.create_future()
        call.future = future
        try:
            self.submit_call(call)
        except BaseException:
            # The caller gets the interruption itself, so asyncio must not log the future's error as unretrieved.
            future.cancel()
            raise
        try:
            return await future
        except asyncio.CancelledError:
            self.cancel_call(call)
            raise

    @detect_interruption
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
        if call.is_write and not call.commit_id and not call.sequence:
            call.commit_id = next(self._commit_ids)
        key, partition = call.queue_key, self.router.find_partition(call.session_hash)
        if key not in self._queues and partition.leader and not partition.failure_count and partition.credits.is_open():
            self._queues[key], call.is_leader_unconfirmed, call.credits = call, False, partition.credits
            call.credits.write_count += call.takes_credit
            stream = self._pool.get_stream(partition.leader, call.stream_class)
            stream.start_attempt(call, self._handle_response, is_idle)
        else:
            queue = self._get_queue(key)
            queue.add_call(call)
            self._advance_queue(queue)
        if is_idle:
            self._sweep_timer = self.loop.call_later(_SWEEP_INTERVAL, self._sweep_calls)

    @detect_interruption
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

    def handle_interruption(self) -> None:
        """Fail all calls and close all streams, because their state may be inconsistent."""
        calls, queues, self._queues = self._list_calls(), self._queues, {}
        for queue in queues.values():
            if isinstance(queue, CallQueue):
                # A timer or a partition may still advance it.
                for call in list(queue):
                    queue.remove_call(call)
        for partition in self.router.partitions:
            partition.credits = CreditWindow()
        if self._sweep_timer is not None:
            self._sweep_timer.cancel()
            self._sweep_timer = None
        for stream in self._pool.remove_streams():
            stream.close()
        error = create_unavailable_error("an exception, such as KeyboardInterrupt, has interrupted the client")
        for call in calls:
            call.is_pending, call.is_outcome_unknown = False, call.is_write
            if not call.future.done():
                call.future.set_exception(call.create_exception(error))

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

    @detect_interruption
    def _advance_queue(self, queue: CallQueue) -> None:
        """Send whatever the queue's invariants allow, or make it wait for its retry time or a leader."""
        if queue.is_scheduled or self._is_closed:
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
        partition = self.router.find_partition(call.session_hash)
        if not partition.send_allowance:
            partition.waiting_queues[queue] = None
            if not partition.leader:
                self.router.refresh_routes()
            return False
        stream = self._pool.get_stream(partition.leader, call.stream_class)
        if queue.in_flight_count and stream is not queue.stream:
            return False
        if not partition.credits.is_open() and needs_credit(call):
            partition.credits.waiting_queues[queue] = None
            return False
        call.credits = partition.credits
        call.credits.write_count += call.takes_credit
        partition.send_allowance -= 1
        call.attempt_time, call.is_leader_unconfirmed = time.monotonic(), partition.failure_count > 0
        stream.start_attempt(call, self._handle_response)
        queue.record_attempt(call, stream)
        return True

    def _complete_successes(self, queue: CallQueue) -> None:
        while (call := queue.get_first_call()) and call.response is not None:
            # The removal is last here and below, so that `handle_interruption` finds every call without a result.
            if not call.future.done():
                call.future.set_result(call.response)
            self._remove_call(call)

    def _resume_queues(self, partition: Partition) -> None:
        queues, partition.waiting_queues = partition.waiting_queues, {}
        for queue in queues:
            self._advance_queue(queue)

    def _fail_waiting_calls(self, partition: Partition, error: pb.Error) -> None:
        for call in [call for queue in partition.waiting_queues for call in queue]:
            self._fail_call(call, error)

    def _handle_response(self, call: Call, response: pb.Response) -> None:
        credits = call.credits
        if call.takes_credit:
            credits.add_response(response)
        self._apply_response(call, response)
        if credits.waiting_queues:
            credits.spend_credits(self._advance_queue)

    def _apply_response(self, call: Call, response: pb.Response) -> None:
        if call.is_leader_unconfirmed and not is_leader_error(response.error):
            self._failover.report_response(self.router.find_partition(call.session_hash), call.stream.address)
        is_error = response.HasField("error")
        if not is_error and self._queues[call.queue_key] is call:
            call.is_pending = False
            if not call.future.done():
                call.future.set_result(response)
            self._remove_queue(call.queue_key)
            return
        queue = self._get_queue(call.queue_key)
        if is_error and is_leader_error(response.error):
            self._failover.report_failure(call.session_hash, call.stream.address, response.error)
        queue.in_flight_count -= 1
        if is_error:
            self._handle_error(call, queue, response.error)
        else:
            call.response = response
            queue.record_success()
            self._complete_successes(queue)
            self._advance_queue(queue)

    def _handle_error(self, call: Call, queue: CallQueue, error: pb.Error) -> None:
        if (
            error.code == pb.ERROR_CODE_SEQUENCE_GAP
            and isinstance(call, WriterCall)
            and call.has_incomplete_predecessor
        ):
            error = pb.Error(code=pb.ERROR_CODE_OUT_OF_ORDER)
        # A commit would be refused like its predecessor. A node with a full buffer still admits a delete.
        is_blocked_commit = error.code == pb.ERROR_CODE_OUT_OF_ORDER and call.messages is not None
        if is_blocked_commit and queue.last_error and is_backpressure(queue.last_error):
            error = queue.last_error
        if error.code == pb.ERROR_CODE_OUTCOME_UNKNOWN and call.is_write:
            call.is_outcome_unknown = True
        if error.code == pb.ERROR_CODE_OUT_OF_ORDER or (error.required_size and call.remove_size_limit()):
            queue.record_refusal()
            self._advance_queue(queue)
        elif is_backpressure(error):
            self._handle_backpressure(call, queue, error)
        elif not is_leader_error(error):
            self._fail_call(call, error)
        elif error.code == pb.ERROR_CODE_NOT_LEADER or _is_unsent(call, error):
            self._retry_call(call, queue, error, 0.0)
        else:
            # The first failure has no delay. The later ones are for a request that fails while others succeed.
            call.failure_count += 1
            self._retry_call(call, queue, error, get_backoff(call.failure_count - 1))

    def _handle_backpressure(self, call: Call, queue: CallQueue, error: pb.Error) -> None:
        call.failure_count += 1
        queue.last_error = error
        delay = max(get_backoff(call.failure_count), add_jitter(error.retry_after_ms / 1000))
        last_send_time = call.get_overload_deadline() if is_overload(error) else call.deadline - _MIN_ATTEMPT_DURATION
        if call.is_outcome_unknown or time.monotonic() + delay <= last_send_time:
            self._retry_call(call, queue, error, delay)
        else:
            self._fail_call(call, error)

    def _retry_call(self, call: Call, queue: CallQueue, error: pb.Error, delay: float) -> None:
        call.last_error = queue.last_error = error
        queue.retry_time = max(queue.retry_time, time.monotonic() + delay)
        queue.record_refusal()
        self._advance_queue(queue)

    def _abandon_attempt(self, call: Call, queue: CallQueue) -> None:
        is_sent = call.stream.abandon_attempt(call)
        call.is_outcome_unknown |= is_sent and call.is_write
        call.credits.write_count -= call.takes_credit
        queue.in_flight_count -= 1

    def _fail_call(self, call: Call, error: pb.Error) -> None:
        """Complete `call` at once unless it has a result. An error does not wait for earlier calls."""
        if not call.is_pending or call.response is not None:
            return
        queue = self._get_queue(call.queue_key)
        if call.attempt_id:
            self._abandon_attempt(call, queue)
        if not call.future.done():
            call.future.set_exception(call.create_exception(error))
        self._remove_call(call)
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
            partition = self.router.find_partition(call.session_hash)
            partition.waiting_queues.pop(queue, None)
            partition.credits.waiting_queues.pop(queue, None)
            self._remove_queue(call.queue_key)

    @detect_interruption
    def _sweep_calls(self) -> None:
        """Enforce deadlines, and detect overdue attempts. One periodic sweep replaces a timer per call."""
        self._sweep_timer = self.loop.call_later(_SWEEP_INTERVAL, self._sweep_calls)
        now = time.monotonic()
        self._pool.check_liveness(now)
        for call in self._list_calls():
            partition = self.router.find_partition(call.session_hash)
            if partition.credits.is_overloaded and self._is_credit_overdue(call, partition.credits, now):
                partition.credits.has_refused = True
                self._fail_call(call, CREDIT_REFUSAL)
            elif now >= call.deadline and call.is_pending:
                call.last_error = self._get_queue(call.queue_key).last_error or call.last_error
                self._fail_call(call, call.create_timeout_error(partition.last_error))
            elif not partition.leader:
                self.router.refresh_routes()
            elif call.is_overdue(now):
                if partition.leader == call.stream.address or partition.is_leader_guessed:
                    self._failover.watch_followers(partition, call.stream.address, now)
                else:
                    self._move_overdue_calls(partition, now)
        for partition in self.router.partitions:
            partition.credits.sweep_credits(self._advance_queue)

    def _is_credit_overdue(self, call: Call, credits: CreditWindow, now: float) -> bool:
        is_late = not call.attempt_id and now >= call.get_overload_deadline() and call.response is None
        return is_late and self._queues.get(call.queue_key) in credits.waiting_queues and needs_credit(call)

    def _handle_announcement(self, address: str, route: pb.Route) -> None:
        self.router.apply_routes([route])
        if route.is_sender_leading:
            for partition in self.router.find_partitions(route):
                self._failover.confirm_leader(partition, address)
                self._move_overdue_calls(partition, time.monotonic())
                self.subscription_monitor.end_at_former_leaders(partition)

    def _move_overdue_calls(self, partition: Partition, now: float) -> None:
        """Send the attempts at former leaders to the confirmed leader, if one of them is overdue.

        Until then the former leader may still answer, as after a planned transfer, which leaves no outcome unknown.
        """
        calls = [call for call in self._list_calls() if _is_at_former_leader(call, partition)]
        if not any(call.is_overdue(now) for call in calls):
            return
        for call in calls:
            if _is_at_former_leader(call, partition):
                queue = self._get_queue(call.queue_key)
                self._abandon_attempt(call, queue)
                call.stream.close_if_abandoned()
                self._retry_call(call, queue, create_unavailable_error(f"no response from {call.stream.address}"), 0.0)


def _is_at_former_leader(call: Call, partition: Partition) -> bool:
    is_in_partition = partition.first_hash <= call.session_hash <= partition.last_hash
    return is_in_partition and call.attempt_id != 0 and call.stream.address != partition.leader


def _is_unsent(call: Call, error: pb.Error) -> bool:
    """A failed stream reports OUTCOME_UNKNOWN for every attempt that it has sent."""
    return call.stream.failure_time is not None and error.code != pb.ERROR_CODE_OUTCOME_UNKNOWN
