"""Limits the retries of calls that a node refused with backpressure, like client/budget.go."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable

from ._errors import is_overload
from ._queue import CallQueue
from .v1 import sessions_pb2 as pb

# A retry costs one token.
_TOKENS_PER_CALL = 0.1
_MAX_SAVED_TOKENS = 10.0
# After each interval the tokens are raised to the grant, which is divided by the factor if the interval
# had a refusal, and otherwise multiplied by it.
_INTERVAL = 0.2
_GRANT_FACTOR = 4
_MAX_GRANT = 1 << 16
# Shedding starts after this many intervals of overload with a growing backlog.
_SHEDDING_INTERVAL_COUNT = 5


class RetryBudget:
    """`resume_queue` is called when a waiting queue can get a token. Without `shed_queue`, nothing is shed."""

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        count_calls: Callable[[], int],
        resume_queue: Callable[[CallQueue], None],
        shed_queue: Callable[[CallQueue, pb.Error], None] | None,
    ) -> None:
        self._loop = loop
        self._count_calls = count_calls
        self._resume_queue = resume_queue
        self._shed_queue = shed_queue
        self.waiting_queues: OrderedDict[CallQueue, None] = OrderedDict()
        self._tokens = _MAX_SAVED_TOKENS
        self._is_tick_scheduled = False
        self._grant = 1
        self._growth_interval_count = 0
        self._highest_call_count = 0
        # The events of the current interval. Each overload also counts as a refusal.
        self._refusal_count = self._overload_count = 0

    def is_shedding(self) -> bool:
        """Report whether a call that is refused for overload fails instead of waiting."""
        return self._growth_interval_count >= _SHEDDING_INTERVAL_COUNT

    def record_call(self) -> None:
        if self._tokens < _MAX_SAVED_TOKENS:
            self._tokens += _TOKENS_PER_CALL
            self._resume_queues()

    def record_refusal(self, error: pb.Error) -> None:
        self._refusal_count += 1
        self._overload_count += is_overload(error)
        self._tokens = min(self._tokens, _MAX_SAVED_TOKENS)

    def record_success(self, last_error: pb.Error | None) -> None:
        """Refund a retry after overload, so that the backlog of a burst or a failover drains at full speed."""
        if last_error is not None and is_overload(last_error):
            self._tokens += 1
            self._resume_queues()

    def take_token(self, queue: CallQueue) -> bool:
        """Return True, or add `queue` to the waiting queues."""
        if self._tokens >= 1:
            self._tokens -= 1
            return True
        self.waiting_queues[queue] = None
        if not self._is_tick_scheduled:
            self._is_tick_scheduled = True
            self._loop.call_later(_INTERVAL, self._handle_tick)
        return False

    def _resume_queues(self) -> None:
        """Spend every token on the waiting queues, so that no later retry overtakes them."""
        while self.waiting_queues and self._tokens >= 1:
            self._resume_queue(self.waiting_queues.popitem(last=False)[0])

    def _handle_tick(self) -> None:
        self._end_interval()
        if not self.waiting_queues and not self.is_shedding():
            self._is_tick_scheduled, self._grant, self._growth_interval_count = False, 1, 0
            self._highest_call_count = 0
            self._tokens = min(self._tokens, _MAX_SAVED_TOKENS)
            return
        self._loop.call_later(_INTERVAL, self._handle_tick)
        if self._shed_queue is not None and self.is_shedding():
            for queue in list(self.waiting_queues):
                if queue.last_error is not None and is_overload(queue.last_error):
                    self._shed_queue(queue, queue.last_error)
        self._resume_queues()

    def _end_interval(self) -> None:
        if self._refusal_count:
            self._grant = max(self._grant // _GRANT_FACTOR, 1)
        else:
            self._grant = min(self._grant * _GRANT_FACTOR, _MAX_GRANT)
        self._tokens = max(self._tokens, self._grant)
        # A caller with bounded concurrency never sheds.
        call_count = self._count_calls()
        is_growing = self._overload_count > 0 and (self.is_shedding() or call_count > self._highest_call_count)
        self._highest_call_count = max(self._highest_call_count, call_count)
        if is_growing and self._shed_queue is not None:
            self._growth_interval_count += 1
        elif self.is_shedding():
            self._growth_interval_count = 0
        else:
            self._growth_interval_count = max(self._growth_interval_count - 1, 0)
        self._refusal_count = self._overload_count = 0
