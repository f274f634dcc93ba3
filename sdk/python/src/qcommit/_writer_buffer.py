"""The batches of one writer, by the rules of docs/writers.md. Everything here runs on its dispatcher's loop."""

import asyncio
import copy
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from ._call import MAX_SMALL_SIZE, Call
from ._dispatcher import Dispatcher
from ._errors import UnavailableError
from ._validation import MAX_MESSAGE_COUNT
from ._writes import create_commit_call
from .v1 import sessions_pb2 as pb

# What a message counts toward max_buffered_bytes, beside its size.
_MESSAGE_OVERHEAD = 64


@dataclass(slots=True)
class WriterLimits:
    max_in_flight_count: int
    max_buffered_bytes: int
    timeout: float


class _Batch:
    """One commit. It is the future of its call, and only one without `options` accepts further messages."""

    __slots__ = ("call", "messages", "on_result", "options", "result", "size")

    call: Call

    def __init__(self, options: pb.CommitRequest | None, on_result: Callable[[], object]) -> None:
        self.messages: list[bytes] = []
        self.size = 0
        self.options, self.on_result = options, on_result
        self.result: pb.Response | BaseException | None = None

    def done(self) -> bool:
        return self.result is not None

    def set_result(self, result: pb.Response | BaseException) -> None:
        self.result = result
        self.on_result()

    set_exception = set_result


class WriterBuffer:
    """The first batch that fails, in sequence order, fails all later batches and calls."""

    def __init__(self, dispatcher: Dispatcher, session_id: str, epoch: int, limits: WriterLimits) -> None:
        self.dispatcher = dispatcher
        self._session_id, self._epoch, self._limits = session_id, epoch, limits
        self._sent_batches: deque[_Batch] = deque()
        self._unsent_batches: deque[_Batch] = deque()
        self._acknowledged_count = 0
        self._buffered_size = 0
        # It is fair, so the calls that wait for space enter the buffer in their order.
        self._entry_lock = asyncio.Lock()
        self._progress = asyncio.Event()
        self._failure: BaseException | None = None
        self._is_closed = False

    async def add_messages(self, messages: Sequence[bytes], size: int, options: pb.CommitRequest | None) -> _Batch:
        charge = size + _MESSAGE_OVERHEAD * len(messages)
        async with self._entry_lock:
            self._raise_failure()
            if self._is_closed:
                raise UnavailableError(f"the writer of session {self._session_id!r} is closed")
            while self._buffered_size and self._buffered_size + charge > self._limits.max_buffered_bytes:
                await self._wait_for_progress()
            if options is not None or not self._can_extend_last_batch(len(messages), size):
                self._unsent_batches.append(_Batch(options, self._schedule_completion))
            batch = self._unsent_batches[-1]
            batch.messages += messages
            batch.size += size
            self._buffered_size += charge
            self._send_batches()
            return batch

    async def commit_messages(self, messages: Sequence[bytes], size: int, options: pb.CommitRequest) -> pb.Response:
        batch = await self.add_messages(messages, size, options)
        await self._wait_for_batches(self._count_batches())
        assert isinstance(batch.result, pb.Response)
        return batch.result

    async def flush_batches(self, closes: bool) -> None:
        async with self._entry_lock:
            self._is_closed |= closes
            batch_count = self._count_batches()
        await self._wait_for_batches(batch_count)

    def _count_batches(self) -> int:
        return self._acknowledged_count + len(self._sent_batches) + len(self._unsent_batches)

    def _can_extend_last_batch(self, message_count: int, size: int) -> bool:
        if not self._unsent_batches or (batch := self._unsent_batches[-1]).options is not None:
            return False
        return batch.size + size <= MAX_SMALL_SIZE and len(batch.messages) + message_count <= MAX_MESSAGE_COUNT

    async def _wait_for_batches(self, batch_count: int) -> None:
        """A failed batch stays in `_sent_batches`, so every count that includes it raises the failure."""
        while self._acknowledged_count < batch_count:
            self._raise_failure()
            self._progress.clear()
            await self._progress.wait()

    async def _wait_for_progress(self) -> None:
        await self._wait_for_batches(self._acknowledged_count + 1)
        self._raise_failure()

    def _raise_failure(self) -> None:
        if self._failure:
            # Raising one object again would extend its traceback with each call.
            raise copy.copy(self._failure)

    def _send_batches(self) -> None:
        while self._unsent_batches and len(self._sent_batches) < self._limits.max_in_flight_count:
            batch = self._unsent_batches[0]
            options = batch.options or pb.CommitRequest()
            options.writer_epoch = self._epoch
            options.sequence = self._acknowledged_count + len(self._sent_batches) + 1
            batch.call = create_commit_call(self._session_id, batch.messages, batch.size, options, self._limits.timeout)
            batch.call.future = batch
            self._sent_batches.append(self._unsent_batches.popleft())
            self.dispatcher.submit_call(batch.call)

    def _schedule_completion(self) -> None:
        """The dispatcher reports a result in the middle of a state change, so it cannot accept a call yet."""
        self.dispatcher.loop.call_soon(self._complete_batches)

    def _complete_batches(self) -> None:
        if self._failure:
            return
        self._progress.set()
        while self._sent_batches and (result := self._sent_batches[0].result) is not None:
            if isinstance(result, BaseException):
                self._failure = result
                self._unsent_batches.clear()
                for batch in self._sent_batches:
                    self.dispatcher.cancel_call(batch.call)
                return
            batch = self._sent_batches.popleft()
            self._acknowledged_count += 1
            self._buffered_size -= batch.size + _MESSAGE_OVERHEAD * len(batch.messages)
        self._send_batches()
