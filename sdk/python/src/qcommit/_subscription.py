"""The pushes that follow a response, by the rules of docs/subscriptions.md."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING

from ._call import Call, StreamClass
from ._loop_thread import call_unless_closed
from ._process import get_process
from .v1 import sessions_pb2 as pb

if TYPE_CHECKING:
    from ._failover import Failover
    from ._router import Partition, Router
    from ._stream import Stream, StreamPool

_CHECK_INTERVAL = 0.5


class Subscription(Call):
    """A request with `push_credit`, which bounds `pushes`. One consumer, on any thread, takes them."""

    def __init__(self, monitor: "SubscriptionMonitor", request: pb.Request, session_id: str, timeout: float) -> None:
        super().__init__(request, session_id, timeout, StreamClass.LARGE_READS)
        self.loop = monitor.loop
        self.pushes: deque[pb.Push] = deque()
        # False until the node has subscribed, and after the last push.
        self.is_active = False
        self._monitor, self._process = monitor, get_process()
        self._subscribed_id = 0
        # Whichever thread removes the consumer's function is responsible for the wakeup.
        self._waiters: deque[Callable[[], None]] = deque(maxlen=1)

    def start(self, subscribed_id: int) -> None:
        self._subscribed_id, self.is_active = subscribed_id, True
        self.stream.subscriptions[subscribed_id] = self
        self._monitor.add_subscription(self)

    def add_push(self, push: pb.Push) -> None:
        self.pushes.append(push)
        self._wake_consumer()

    def end(self) -> None:
        self.is_active = False
        self._wake_consumer()

    def cancel(self) -> None:
        if self.is_active:
            self.stream.cancel_subscription(self._subscribed_id)

    def set_waiter(self, wake_consumer: Callable[[], None]) -> bool:
        """Return whether the consumer must wait for a call of `wake_consumer`."""
        self._waiters.append(wake_consumer)
        return self.is_active and not self.pushes

    def release(self) -> None:
        """Cancel from any thread. A forked child leaves the subscription to its parent."""
        if self._process is get_process() and (self.is_active or self.is_pending):
            call_unless_closed(self.loop, self.cancel)

    def _wake_consumer(self) -> None:
        if self._waiters:
            # A consumer's event loop may be closed.
            with contextlib.suppress(RuntimeError):
                self._waiters.pop()()


class SubscriptionMonitor:
    """Keeps a silent or replaced leader from holding a subscription. It has a timer only while there is one."""

    def __init__(self, pool: "StreamPool", router: "Router", failover: "Failover") -> None:
        self.loop = pool.loop
        self._pool, self._router, self._failover = pool, router, failover
        self._timer: asyncio.TimerHandle | None = None

    def add_subscription(self, subscription: Subscription) -> None:
        self._watch_followers(subscription.stream, subscription.session_hash, time.monotonic())
        self._timer = self._timer or self.loop.call_later(_CHECK_INTERVAL, self._check_leaders)

    def end_at_former_leaders(self, partition: "Partition") -> None:
        for subscription in self._pool.list_subscriptions():
            is_in_partition = partition.first_hash <= subscription.session_hash <= partition.last_hash
            if is_in_partition and subscription.stream.address != partition.leader:
                subscription.cancel()

    def _watch_followers(self, stream: "Stream", session_hash: int, now: float) -> None:
        self._failover.watch_followers(self._router.find_partition(session_hash), stream.address, now)

    def _check_leaders(self) -> None:
        now, subscriptions = time.monotonic(), self._pool.list_subscriptions()
        self._timer = self.loop.call_later(_CHECK_INTERVAL, self._check_leaders) if subscriptions else None
        for subscription in subscriptions:
            self._watch_followers(subscription.stream, subscription.session_hash, now)
        self._pool.check_liveness(now)
