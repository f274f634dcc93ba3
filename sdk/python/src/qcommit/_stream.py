"""The batches and attempts on one connection, and the pool of such streams."""

import asyncio
import math
import os
import time
from collections.abc import Callable, Sequence
from typing import Any

from ._call import Call, StreamClass
from ._connection import Connection
from ._credentials import Credentials
from ._dialer import Dialer
from ._errors import ACCESS_ERROR_CODES, create_unavailable_error
from ._interruption import detect_interruption
from ._process import get_process
from ._resolver import Resolver
from ._subscription import Subscription
from .v1 import sessions_pb2 as pb

# A batch of this many requests is sent before the loop iteration ends, so that the node works on it
# while the callers prepare the next one.
_EARLY_BATCH_COUNT = 32
_MAX_BATCH_COUNT = 256
_MAX_BATCH_SIZE = 256 << 10
# The time between the failure of a stream and the next connection that no call needs.
_REDIAL_DELAY = 1.0
# A stream that expects input is pinged after one interval without any, and replaced after another. The interval is a
# quarter of a call's timeout, within these bounds, which leaves the call time for a retry.
_MIN_PING_INTERVAL = 0.25
_MAX_PING_INTERVAL = 1.5
# Does not depend on a call: a handshake takes several round trips, and serves later calls too.
_HANDSHAKE_TIMEOUT = 2 * _MAX_PING_INTERVAL


class Stream:
    """A batch is what one event loop iteration submitted; there is no timer.

    With `on_routes`, the handshake requests the partition map, and that function gets the result.
    """

    def __init__(
        self,
        pool: "StreamPool",
        address: str,
        stream_class: StreamClass,
        on_routes: Callable[["Stream", pb.Routes | pb.Error], None] | None = None,
    ) -> None:
        self.address = address
        self.stream_class = stream_class
        self.failure_time: float | None = None
        # The end of the handshake, or 0 before that.
        self.start_time = 0.0
        # The start of the last handshake, or 0 during the name resolution, which only the resolver limits.
        self.dial_time = 0.0
        self._pool = pool
        self._loop = pool.loop
        self._on_routes = on_routes
        # Each attempt has a new ID, so a response to an abandoned one matches nothing. They are sent in that order.
        self._attempts: dict[int, Call] = {}
        self.subscriptions: dict[int, Subscription] = {}
        self._unsent_canceled_ids: list[int] = []
        self._last_id = 0
        self._last_sent_id = 0
        # The first hash of each route that is in `_unsent_watches`, or sent and not yet announced.
        self._watched_hashes: set[int] = set()
        self._unsent_watches: list[pb.Route] = []
        # When a sweep found the stream waiting for input, or pinged it. The handshake counts as the first ping.
        self._silence_start: float | None = None
        self._is_ping_outstanding = True
        self._is_ping_due = False
        # When a sweep last found new input.
        self._last_input_time = 0.0
        # None until a node has accepted the handshake.
        self._connection: Connection | None = None
        self._dialer = Dialer(pool.loop, pool.resolver, address, self._open_connection, self.fail_connection)

    def handle_interruption(self) -> None:
        self._pool.on_interruption()

    def start_attempt(self, call: Call, callback: Callable[[Call, pb.Response], None], is_urgent: bool = False) -> None:
        """With `is_urgent`, do not wait for the other requests of this loop iteration."""
        call.attempt_id = self._last_id = attempt_id = self._last_id + 1
        call.stream = self
        call.callback = callback
        self._attempts[attempt_id] = call
        unsent_count = attempt_id - self._last_sent_id
        if is_urgent or unsent_count == _EARLY_BATCH_COUNT:
            self._send_batches()
        elif unsent_count == 1:
            self._loop.call_soon(self._send_batches)

    def abandon_attempt(self, call: Call) -> bool:
        """End the attempt without calling its callback. Return whether it may have reached the node."""
        attempt_id, call.attempt_id = call.attempt_id, 0
        del self._attempts[attempt_id]
        return attempt_id <= self._last_sent_id

    def _fail_attempt(self, call: Call, error: pb.Error) -> None:
        """End the attempt with `error`, or with OUTCOME_UNKNOWN if it may have reached the node."""
        if self.abandon_attempt(call):
            error = pb.Error(code=pb.ERROR_CODE_OUTCOME_UNKNOWN, message=error.message)
        call.callback(call, pb.Response(error=error))

    def cancel_subscription(self, attempt_id: int) -> None:
        if subscription := self.subscriptions.pop(attempt_id, None):
            subscription.end()
        self._unsent_canceled_ids.append(attempt_id)
        if len(self._unsent_canceled_ids) == 1:
            self._loop.call_soon(self._send_batches)

    def watch_route(self, first_hash: int, last_hash: int, addresses: Sequence[str]) -> None:
        """Make sure that the node has a watch for the route."""
        if first_hash not in self._watched_hashes:
            self._watched_hashes.add(first_hash)
            self._unsent_watches.append(pb.Route(first_hash=first_hash, last_hash=last_hash, addresses=addresses))
            self._loop.call_soon(self._send_batches)

    def check_liveness(self, now: float) -> None:
        """Close the stream only after an unanswered ping, so that a blocked event loop does not count as silence."""
        if self._has_new_input():
            for connection in self._dialer.connections:
                connection.has_new_input = False
            self._silence_start, self._is_ping_outstanding = None, False
            self._last_input_time = now
        if self.failure_time is not None or not self.dial_time or (self.start_time and not self._expects_input()):
            return
        if self._silence_start is None:
            self._silence_start = now
        silence = now - self._silence_start
        if silence < _MIN_PING_INTERVAL or silence < self._get_ping_interval():
            return
        if self._is_ping_outstanding:
            if self.start_time:
                self._pool.close_idle_streams(self._silence_start)
            message = f"{self.address}: no answer to a ping or handshake within {silence:.1f} s"
            self.fail_connection(create_unavailable_error(message))
        else:
            self._is_ping_due, self._is_ping_outstanding, self._silence_start = True, True, now
            self._send_batches()

    def is_idle_since(self, start_time: float) -> bool:
        """Return whether the stream is open, and has no attempts and no input since `start_time`."""
        if not self.start_time or self.failure_time is not None or self._expects_input():
            return False
        return not self._has_new_input() and self._last_input_time < start_time

    def close_if_abandoned(self) -> None:
        """Close the stream if it is silent and its attempts have moved.

        TCP retransmits their bytes at growing intervals, so it would stay silent for seconds after its node returns.
        """
        if not self._expects_input() and self._silence_start is not None and not self._has_new_input():
            self.fail_connection(create_unavailable_error(f"no response from {self.address}"))

    def fail_connection(self, error: pb.Error) -> None:
        """Close the connection, and end the attempts in the order of their start."""
        self.close()
        self.failure_time = time.monotonic()
        if error.code not in ACCESS_ERROR_CODES:
            # Any other code describes the connection, and must not end the retries of its requests.
            error = create_unavailable_error(error.message)
        for attempt_id in list(self._attempts):
            if call := self._attempts.get(attempt_id):
                self._fail_attempt(call, error)
        self._report_routes(error)

    def close(self) -> None:
        """Close the connection without ending the attempts."""
        self._dialer.close()
        subscriptions, self.subscriptions = self.subscriptions, {}
        for subscription in subscriptions.values():
            subscription.end()

    def _expects_input(self) -> bool:
        return bool(self._attempts or self.subscriptions)

    def _open_connection(self, candidate: Any) -> Connection:
        self.dial_time = self._silence_start = time.monotonic()
        self._is_ping_outstanding = True
        return Connection(
            self._loop,
            self._pool.process,
            self._pool.credentials,
            self.address,
            candidate,
            hello=self._pool.create_hello(self.address, requests_routes=self._on_routes is not None),
            on_batch=self._handle_batch,
            on_writable=self._send_batches,
            on_failure=self._dialer.handle_failure,
            on_interruption=self.handle_interruption,
        )

    def _has_new_input(self) -> bool:
        return any(connection.has_new_input for connection in self._dialer.connections)

    def _get_ping_interval(self) -> float:
        if not self.start_time:
            return _HANDSHAKE_TIMEOUT
        timeout = min((call.timeout - call.get_wait_duration() for call in self._attempts.values()), default=math.inf)
        return min(max(timeout / 4, _MIN_PING_INTERVAL), _MAX_PING_INTERVAL)

    @detect_interruption
    def _send_batches(self) -> None:
        # Requests follow the handshake, so those for an unreachable node are never sent.
        if self._connection is None:
            return
        if self._is_ping_due and self._connection.is_writable():
            self._is_ping_due = False
            self._connection.send_frame(b"")
        if self._unsent_watches and self._connection.is_writable():
            routes = pb.Routes(routes=self._unsent_watches, has_gateways=self._pool.has_gateways)
            self._unsent_watches = []
            self._connection.send_frame(pb.RequestBatch(watched_routes=routes).SerializeToString())
        if self._unsent_canceled_ids and self._connection.is_writable():
            canceled_ids, self._unsent_canceled_ids = self._unsent_canceled_ids, []
            self._connection.send_frame(pb.RequestBatch(canceled_ids=canceled_ids).SerializeToString())
        while self._last_sent_id < self._last_id and self._connection.is_writable():
            self._connection.send_frame(self._encode_batch())

    def _encode_batch(self) -> bytes:
        batch = pb.RequestBatch()
        add_request = batch.requests.add
        attempt_id, size, now = self._last_sent_id, 0, time.monotonic()
        last_id = min(self._last_id, attempt_id + _MAX_BATCH_COUNT)
        while attempt_id < last_id and size < _MAX_BATCH_SIZE:
            attempt_id += 1
            if call := self._attempts.get(attempt_id):
                call.fill_request(add_request(), now)
                size += call.size
        self._last_sent_id = attempt_id
        return batch.SerializeToString()

    def _handle_batch(self, connection: Connection, batch: pb.ResponseBatch) -> None:
        if not self.start_time and not batch.HasField("error"):
            self._dialer.select_connection(connection)
            self._connection, self.start_time = connection, time.monotonic()
            self._report_routes(batch.routes)
            self._send_batches()
        for response in batch.responses:
            call = self._attempts.pop(response.id, None)
            if response.is_subscribed:
                if isinstance(call, Subscription):
                    call.start(response.id)
                else:
                    self.cancel_subscription(response.id)
            if call:
                call.attempt_id = 0
                call.callback(call, response)
        if self.subscriptions:
            self._handle_pushes(batch)
        if self._watched_hashes:
            for route in batch.announced_routes:
                self._watched_hashes.discard(route.first_hash)
                self._pool.on_announcement(self.address, route)

    def _handle_pushes(self, batch: pb.ResponseBatch) -> None:
        for push in batch.pushes:
            for attempt_id in push.ids:
                if subscription := self.subscriptions.get(attempt_id):
                    subscription.add_push(push)
        for attempt_id in batch.ended_ids:
            if subscription := self.subscriptions.pop(attempt_id, None):
                subscription.end()

    def _report_routes(self, result: pb.Routes | pb.Error) -> None:
        on_routes, self._on_routes = self._on_routes, None
        if on_routes is not None:
            on_routes(self, result)


class StreamPool:
    """Opens each stream on first use."""

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        credentials: Credentials,
        on_announcement: Callable[[str, pb.Route], None],
        on_interruption: Callable[[], None],
    ) -> None:
        self.loop = loop
        self.process = get_process()
        self.resolver = Resolver(loop, self.process, on_interruption)
        self.credentials = credentials
        self.on_announcement = on_announcement
        self.on_interruption = on_interruption
        # These describe the cluster to which the client is bound. The IDs are 0 until a partition map has named one.
        self.cluster_id = self.origin_id = 0
        self.has_gateways = False
        self._streams: dict[tuple[str, StreamClass], Stream] = {}
        # The `random` module would give the same gateways to all processes of a program that seeds it.
        self._gateway_seed = int.from_bytes(os.urandom(4), "little") | 1

    def is_foreign(self, routes: pb.Routes) -> bool:
        return self.cluster_id not in (0, routes.cluster_id)

    def bind_cluster(self, routes: pb.Routes) -> None:
        self.has_gateways = routes.has_gateways
        self.cluster_id, self.origin_id = routes.cluster_id, routes.origin_id

    def create_hello(self, address: str, requests_routes: bool) -> pb.Hello:
        """Any cluster may answer a request for the partition map, so that the client can recognize a restore."""
        return pb.Hello(
            token=self.credentials.token,
            requests_routes=requests_routes,
            gateway_seed=self._gateway_seed,
            cluster_id=0 if requests_routes else self.cluster_id,
            address="" if requests_routes else address,
        )

    def get_stream(self, address: str, stream_class: StreamClass) -> Stream:
        """Return a stream that has not failed, and may still be connecting."""
        stream = self._streams.get((address, stream_class))
        if stream is None or stream.failure_time is not None:
            stream = self._streams[address, stream_class] = Stream(self, address, stream_class)
        return stream

    def get_optional_stream(self, address: str, now: float) -> Stream | None:
        """Return a stream for watches, or None if `address` has just failed."""
        stream = self._streams.get((address, StreamClass.SMALL))
        if stream is not None and stream.failure_time is not None and now - stream.failure_time < _REDIAL_DELAY:
            return None
        return self.get_stream(address, StreamClass.SMALL)

    def list_subscriptions(self) -> list[Subscription]:
        return [subscription for stream in self._streams.values() for subscription in stream.subscriptions.values()]

    def remove_streams(self) -> list[Stream]:
        streams, self._streams = self._streams, {}
        return list(streams.values())

    def check_liveness(self, now: float) -> None:
        for stream in list(self._streams.values()):
            stream.check_liveness(now)

    def close_idle_streams(self, ping_time: float) -> None:
        """A firewall that has dropped one connection has often dropped all, and a retry would wait for each in turn."""
        for key, stream in list(self._streams.items()):
            if stream.is_idle_since(ping_time):
                self._streams.pop(key).close()

    def close(self) -> None:
        for stream in self._streams.values():
            stream.close()
