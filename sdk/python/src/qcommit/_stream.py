"""The batched gRPC Stream to one node, and the pool of such streams."""

import asyncio
import contextlib
import enum
import functools
import itertools
import time
from collections import deque
from collections.abc import Callable

import grpclib.client
from grpclib.const import Cardinality

from ._connector import SERVICE_PATH, TRANSPORT_EXCEPTIONS, Connector, convert_exception
from ._errors import create_unavailable_error
from .v1 import sessions_pb2 as pb

_MAX_BATCH_COUNT = 256
_MAX_BATCH_SIZE = 256 << 10
# A stream with attempts in flight is pinged after this many seconds without a response.
_PING_INTERVAL = 0.15
_RECONNECT_DELAY = 0.1
# A connection is replaced after this many seconds of silence. The longer timeout allows 16 MiB at 5 Mbit/s.
_SMALL_WRITES_CLOSE_TIMEOUT = 3.0
_BULK_CLOSE_TIMEOUT = 30.0


@functools.lru_cache(maxsize=4096)
def _encode_request_header(size: int) -> bytes:
    """Return the tag of RequestBatch.requests and `size` as a varint."""
    header = bytearray(b"\x0a")
    while size >= 0x80:
        header.append(size & 0x7F | 0x80)
        size >>= 7
    header.append(size)
    return bytes(header)


class StreamClass(enum.IntEnum):
    """Each class has its own connection, so that large transfers do not delay small commits."""

    SMALL_WRITES = enum.auto()
    LARGE_WRITES = enum.auto()
    READS = enum.auto()


class Attempt:
    """One transmission of a request. Its ID is new, so a response to an abandoned attempt matches nothing."""

    __slots__ = ("callback", "id", "is_sent", "request", "size", "start_time", "stream")

    def __init__(
        self, stream: "Stream", attempt_id: int, request: pb.Request, size: int, callback: Callable[[pb.Response], None]
    ) -> None:
        self.stream = stream
        self.id = attempt_id
        self.request = request
        self.size = size
        self.callback = callback
        self.is_sent = False
        self.start_time = time.monotonic()

    def abandon(self) -> None:
        """End the attempt without calling its callback."""
        self.stream.attempts.pop(self.id, None)

    def fail(self, error: pb.Error) -> None:
        """End the attempt with `error`, or with OUTCOME_UNKNOWN if it may have reached the node."""
        self.abandon()
        if self.is_sent:
            error = pb.Error(code=pb.ERROR_CODE_OUTCOME_UNKNOWN, message=error.message)
        self.callback(pb.Response(error=error))


class Stream:
    """One connection. A batch is what one event loop iteration submitted; there is no timer."""

    def __init__(self, connector: Connector, address: str, stream_class: StreamClass) -> None:
        self.address = address
        self.stream_class = stream_class
        self.attempts: dict[int, Attempt] = {}
        self.failure_time: float | None = None
        self._attempt_ids = itertools.count(1)
        self._unsent_ids: deque[int] = deque()
        self._has_work = asyncio.Event()
        self._activity_time = time.monotonic()
        self._is_ping_due = False
        # The stream starts with a ping.
        self._ping_time: float | None = self._activity_time
        self.task = asyncio.create_task(self._run_connection(connector))

    def start_attempt(self, request: pb.Request, size: int, callback: Callable[[pb.Response], None]) -> Attempt:
        attempt = Attempt(self, next(self._attempt_ids), request, size, callback)
        if not self.attempts:
            self._activity_time = attempt.start_time
        self.attempts[attempt.id] = attempt
        self._unsent_ids.append(attempt.id)
        self._has_work.set()
        return attempt

    def is_silent(self, now: float, timeout: float) -> bool:
        """Silence requires an unanswered ping, so that a blocked event loop does not count."""
        return self._ping_time is not None and now - self._ping_time + _PING_INTERVAL > timeout

    def check_liveness(self, now: float) -> None:
        is_small = self.stream_class is StreamClass.SMALL_WRITES
        timeout = _SMALL_WRITES_CLOSE_TIMEOUT if is_small else _BULK_CLOSE_TIMEOUT
        if self.is_silent(now, timeout):
            self.task.cancel()
            self._fail_attempts(create_unavailable_error(f"{self.address}: nothing received for {timeout} s"))
        elif self.attempts and self._ping_time is None and now - self._activity_time > _PING_INTERVAL:
            self._ping_time, self._is_ping_due = now, True
            self._has_work.set()

    async def _run_connection(self, connector: Connector) -> None:
        error = create_unavailable_error(f"{self.address}: the stream was closed")
        channel = connector.open_channel(self.address)
        try:
            async with channel.request(
                SERVICE_PATH + "Stream", Cardinality.STREAM_STREAM, bytes, bytes, metadata=connector.metadata
            ) as call:
                await self._exchange_batches(call)
        except TRANSPORT_EXCEPTIONS as exception:
            error = convert_exception(self.address, exception)
        finally:
            channel.close()
            self._fail_attempts(error)

    async def _exchange_batches(self, call: grpclib.client.Stream[bytes, bytes]) -> None:
        # Requests follow the first ping's response, so those for an unreachable node are never sent.
        await call.send_message(b"")
        data = await call.recv_message()
        writer = asyncio.create_task(self._write_batches(call))
        try:
            while data is not None:
                self._handle_batch(pb.ResponseBatch.FromString(data))
                data = await call.recv_message()
        finally:
            writer.cancel()
        raise ConnectionError("the node closed the stream")

    async def _write_batches(self, call: grpclib.client.Stream[bytes, bytes]) -> None:
        # The reader reports why the call has ended.
        with contextlib.suppress(*TRANSPORT_EXCEPTIONS):
            while True:
                if not self._unsent_ids and not self._is_ping_due:
                    self._has_work.clear()
                    await self._has_work.wait()
                is_ping, self._is_ping_due = self._is_ping_due, False
                await call.send_message(b"" if is_ping else self._encode_batch())

    def _encode_batch(self) -> bytes:
        """Frame the RequestBatch directly, because appending to a message would copy each request again."""
        parts: list[bytes] = []
        count, size = 0, 0
        while self._unsent_ids and count < _MAX_BATCH_COUNT and size < _MAX_BATCH_SIZE:
            if attempt := self.attempts.get(self._unsent_ids.popleft()):
                attempt.is_sent, attempt.request.id = True, attempt.id
                data = attempt.request.SerializeToString()
                parts += _encode_request_header(len(data)), data
                count, size = count + 1, size + attempt.size
        return b"".join(parts)

    def _handle_batch(self, batch: pb.ResponseBatch) -> None:
        self._activity_time, self._ping_time = time.monotonic(), None
        for response in batch.responses:
            if attempt := self.attempts.pop(response.id, None):
                attempt.callback(response)

    def _fail_attempts(self, error: pb.Error) -> None:
        self.failure_time, self._ping_time = time.monotonic(), None
        for attempt_id in list(self.attempts):
            if attempt := self.attempts.get(attempt_id):
                attempt.fail(error)


class StreamPool:
    """Opens each stream on first use."""

    def __init__(self, connector: Connector) -> None:
        self._connector = connector
        self._streams: dict[tuple[str, StreamClass], Stream] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def get_stream(self, address: str, stream_class: StreamClass) -> Stream | None:
        """Return None for a short time after the previous stream to `address` failed."""
        stream = self._streams.get((address, stream_class))
        if stream is None:
            stream = self._streams[address, stream_class] = Stream(self._connector, address, stream_class)
            self._tasks.add(stream.task)
            stream.task.add_done_callback(self._tasks.discard)
        elif stream.failure_time is not None:
            if time.monotonic() - stream.failure_time < _RECONNECT_DELAY:
                return None
            del self._streams[address, stream_class]
            return self.get_stream(address, stream_class)
        return stream

    def check_liveness(self, now: float) -> None:
        for stream in list(self._streams.values()):
            stream.check_liveness(now)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
