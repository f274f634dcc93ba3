"""The batches and attempts on one connection, and the pool of such streams."""

import asyncio
import os
import time
from collections.abc import Callable

from ._call import Call, StreamClass
from ._connection import Connection
from ._credentials import Credentials
from ._errors import create_unavailable_error
from ._process import get_process
from .v1 import sessions_pb2 as pb

# A batch of this many requests is sent before the loop iteration ends, so that the node works on it
# while the callers prepare the next one.
_EARLY_BATCH_COUNT = 32
_MAX_BATCH_COUNT = 256
_MAX_BATCH_SIZE = 256 << 10
_RECONNECT_DELAY = 0.1
# A handshake may take this much longer than a ping.
_HANDSHAKE_ALLOWANCE = 0.1
# A stream with attempts in flight is pinged after an interval without a response.
_MIN_PING_INTERVAL = 0.06
_MAX_PING_INTERVAL = 1.0
_RAISED_PING_INTERVAL_LIFETIME = 5.0
# For the streams that are not SMALL, so that a long poll needs fewer pings.
_MIN_LARGE_PING_INTERVAL = 0.15
# A connection is replaced after this many seconds of silence. The longer timeout allows 16 MiB at 5 Mbit/s.
_SMALL_CLOSE_TIMEOUT = 3.0
_LARGE_CLOSE_TIMEOUT = 30.0


class PingInterval:
    """Follows slow pings, so that an overloaded or distant client does not suspect healthy nodes."""

    _raised_interval = 0.0
    _expiry_time = float("-inf")

    def get_seconds(self, now: float) -> float:
        return self._raised_interval if now < self._expiry_time else _MIN_PING_INTERVAL

    def record_round_trip(self, duration: float, now: float) -> None:
        interval = min(2 * duration, _MAX_PING_INTERVAL)
        if interval >= self.get_seconds(now):
            self._raised_interval, self._expiry_time = interval, now + _RAISED_PING_INTERVAL_LIFETIME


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
        self._loop = pool.loop
        self._on_routes = on_routes
        # Each attempt has a new ID, so a response to an abandoned one matches nothing. They are sent in that order.
        self._attempts: dict[int, Call] = {}
        self._last_id = 0
        self._last_sent_id = 0
        self._is_small = stream_class is StreamClass.SMALL
        self._ping_interval = pool.ping_interval
        self._close_timeout = _SMALL_CLOSE_TIMEOUT if self._is_small else _LARGE_CLOSE_TIMEOUT
        self._activity_time = time.monotonic()
        # The handshake counts as the first ping.
        self._ping_time: float | None = self._activity_time + _HANDSHAKE_ALLOWANCE
        self._is_ping_due = False
        self._connection = Connection(
            pool.loop,
            pool.process,
            pool.credentials,
            address,
            hello=pool.create_hello(requests_routes=on_routes is not None),
            on_batch=self._handle_batch,
            on_writable=self._send_batches,
            on_failure=self._handle_failure,
        )

    def start_attempt(self, call: Call, callback: Callable[[Call, pb.Response], None], is_urgent: bool = False) -> None:
        """With `is_urgent`, do not wait for the other requests of this loop iteration."""
        call.attempt_id = self._last_id = attempt_id = self._last_id + 1
        call.attempt_count += 1
        call.stream = self
        call.callback = callback
        if not self._attempts:
            self._activity_time = call.attempt_time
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

    def fail_attempt(self, call: Call, error: pb.Error) -> None:
        """End the attempt with `error`, or with OUTCOME_UNKNOWN if it may have reached the node."""
        if self.abandon_attempt(call):
            error = pb.Error(code=pb.ERROR_CODE_OUTCOME_UNKNOWN, message=error.message)
        call.callback(call, pb.Response(error=error))

    def is_silent(self, now: float) -> bool:
        """Silence requires an unanswered ping, so that a blocked event loop does not count."""
        return self._ping_time is not None and now - self._ping_time > self._get_ping_interval(now)

    def check_liveness(self, now: float) -> None:
        if self._ping_time is not None and now - self._ping_time > self._close_timeout:
            self.close()
            message = f"{self.address}: nothing received for {self._close_timeout} s"
            self._handle_failure(create_unavailable_error(message))
        elif self._attempts and self._ping_time is None and now - self._activity_time > self._get_ping_interval(now):
            self._ping_time, self._is_ping_due = now, True
            self._send_batches()

    def close(self) -> None:
        """Close the connection without ending the attempts."""
        self._connection.close()

    def _get_ping_interval(self, now: float) -> float:
        interval = self._ping_interval.get_seconds(now)
        return interval if self._is_small else max(interval, _MIN_LARGE_PING_INTERVAL)

    def _send_batches(self) -> None:
        # Requests follow the handshake, so those for an unreachable node are never sent.
        if self._is_ping_due and self._connection.is_writable():
            self._is_ping_due = False
            self._connection.send_frame(b"")
        while self._last_sent_id < self._last_id and self._connection.is_writable():
            self._connection.send_frame(self._encode_batch())

    def _encode_batch(self) -> bytes:
        batch = pb.RequestBatch()
        add_request = batch.requests.add
        attempt_id, size = self._last_sent_id, 0
        last_id = min(self._last_id, attempt_id + _MAX_BATCH_COUNT)
        while attempt_id < last_id and size < _MAX_BATCH_SIZE:
            attempt_id += 1
            if call := self._attempts.get(attempt_id):
                call.fill_request(add_request())
                size += call.size
        self._last_sent_id = attempt_id
        return batch.SerializeToString()

    def _handle_batch(self, batch: pb.ResponseBatch) -> None:
        now = time.monotonic()
        if self._ping_time is not None and self._is_small and self._last_sent_id and self._attempts:
            self._ping_interval.record_round_trip(now - self._ping_time, now)
        self._activity_time, self._ping_time = now, None
        for response in batch.responses:
            if call := self._attempts.pop(response.id, None):
                call.attempt_id = 0
                call.callback(call, response)
        if not self._last_sent_id and not batch.HasField("error"):
            self._report_routes(batch.routes)
            self._send_batches()

    def _handle_failure(self, error: pb.Error) -> None:
        self.failure_time, self._ping_time = time.monotonic(), None
        for attempt_id in list(self._attempts):
            if call := self._attempts.get(attempt_id):
                self.fail_attempt(call, error)
        self._report_routes(error)

    def _report_routes(self, result: pb.Routes | pb.Error) -> None:
        on_routes, self._on_routes = self._on_routes, None
        if on_routes is not None:
            on_routes(self, result)


class StreamPool:
    """Opens each stream on first use."""

    def __init__(self, loop: asyncio.AbstractEventLoop, credentials: Credentials) -> None:
        self.loop = loop
        self.process = get_process()
        self.credentials = credentials
        self.ping_interval = PingInterval()
        self._streams: dict[tuple[str, StreamClass], Stream] = {}
        # The `random` module would give the same gateways to all processes of a program that seeds it.
        self._gateway_seed = int.from_bytes(os.urandom(4), "little") | 1

    def create_hello(self, requests_routes: bool) -> pb.Hello:
        return pb.Hello(token=self.credentials.token, requests_routes=requests_routes, gateway_seed=self._gateway_seed)

    def get_stream(self, address: str, stream_class: StreamClass) -> Stream | None:
        """Return None if `address` is empty, and for a short time after the previous stream to it failed."""
        stream = self._streams.get((address, stream_class))
        if stream is not None:
            if stream.failure_time is None:
                return stream
            if time.monotonic() - stream.failure_time < _RECONNECT_DELAY:
                return None
        if not address:
            return None
        stream = self._streams[address, stream_class] = Stream(self, address, stream_class)
        return stream

    def add_stream(self, stream: Stream) -> None:
        """Close `stream` if the pool already has one like it."""
        if self._streams.setdefault((stream.address, stream.stream_class), stream) is not stream:
            stream.close()

    def check_liveness(self, now: float) -> None:
        for stream in list(self._streams.values()):
            stream.check_liveness(now)

    def close(self) -> None:
        for stream in self._streams.values():
            stream.close()
