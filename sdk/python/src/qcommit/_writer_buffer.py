"""The batches of one writer, by the rules of docs/writers.md. Everything here runs on its dispatcher's loop."""

import asyncio
import copy
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from ._call import MAX_SMALL_SIZE, Call
from ._dispatcher import Dispatcher
from ._errors import InvalidArgumentError, OutcomeUnknownError, QCommitError
from ._interruption import detect_interruption
from ._validation import MAX_MESSAGE_COUNT
from ._writes import create_commit_call
from .v1 import sessions_pb2 as pb

# What a message counts toward max_buffered_bytes, beside its size.
_MESSAGE_OVERHEAD = 64
# A signal handler can raise at the start of a loop's callback, where no `try` protects it. A waiting call therefore
# also does the work of `_complete_batches` at this interval.
_RECHECK_INTERVAL = 1.0


@dataclass(slots=True)
class WriterLimits:
    max_in_flight_count: int
    max_buffered_bytes: int
    timeout: float


class _Batch:
    """One commit. It is the future of its call, and only one without `options` accepts further messages."""

    __slots__ = ("call", "messages", "on_result", "options", "result", "sequence", "size")

    call: Call

    def __init__(self, sequence: int, options: pb.CommitRequest | None, on_result: Callable[[], object]) -> None:
        self.sequence = sequence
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
    """The first batch that fails, in sequence order, fails all later batches and calls.

    So does an exception in the middle of a state change, after which a batch could be lost or reuse a sequence.
    """

    def __init__(
        self, dispatcher: Dispatcher, session_id: str, epoch: int, limits: WriterLimits, failure: QCommitError | None
    ) -> None:
        self.dispatcher = dispatcher
        self._session_id, self._epoch, self._limits = session_id, epoch, limits
        self._sent_batches: deque[_Batch] = deque()
        self._unsent_batches: deque[_Batch] = deque()
        # The sequences of the last batch that was created, and of the last that was acknowledged.
        self._batch_count = self._acknowledged_count = 0
        self._buffered_size = 0
        # The calls that wait for space enter the buffer in this order.
        self._entry_queue: deque[asyncio.Event] = deque()
        self._progress = asyncio.Event()
        self._failure: BaseException | None = failure
        self._is_closed = False

    def has_unacknowledged_batches(self) -> bool:
        """Any thread may call this."""
        return self._acknowledged_count < self._batch_count

    async def add_messages(self, messages: Sequence[bytes], size: int, options: pb.CommitRequest | None) -> _Batch:
        await self._wait_for_space(size + _MESSAGE_OVERHEAD * len(messages))
        if self._is_closed:
            raise InvalidArgumentError(f"the writer of session {self._session_id!r} is closed")
        self._add_to_batch(messages, size, options)
        return (self._unsent_batches or self._sent_batches)[-1]

    async def commit_messages(self, messages: Sequence[bytes], size: int, options: pb.CommitRequest) -> pb.Response:
        batch = await self.add_messages(messages, size, options)
        await self._wait_for_batches()
        assert isinstance(batch.result, pb.Response)
        return batch.result

    async def flush_batches(self, closes: bool) -> None:
        await self._wait_for_space(0)
        self._is_closed |= closes
        await self._wait_for_batches()

    def handle_interruption(self) -> None:
        message = f"an exception, such as KeyboardInterrupt, has interrupted the writer of session {self._session_id!r}"
        self._fail_batches(OutcomeUnknownError(f"{message}; its last appends may not be stored"))

    def _has_space(self, charge: int) -> bool:
        return not (charge and self._buffered_size) or self._buffered_size + charge <= self._limits.max_buffered_bytes

    async def _wait_for_space(self, charge: int) -> None:
        """Return after all earlier calls have entered the buffer."""
        self._raise_failure()
        if not self._entry_queue and self._has_space(charge):
            return
        wakeup = asyncio.Event()
        try:
            self._entry_queue.append(wakeup)
            try:
                await self._wait_until(lambda: self._entry_queue[0] is wakeup and self._has_space(charge), wakeup)
            finally:
                self._entry_queue.remove(wakeup)
                self._wake_first_entry()
        except (asyncio.CancelledError, GeneratorExit, QCommitError):
            raise
        except BaseException:
            self.handle_interruption()
            raise
        self._raise_failure()

    async def _wait_for_batches(self) -> None:
        batch_count = self._batch_count
        await self._wait_until(lambda: self._acknowledged_count >= batch_count, self._progress)

    async def _wait_until(self, condition: Callable[[], bool], wakeup: asyncio.Event) -> None:
        self._complete_batches()
        while not condition():
            self._raise_failure()
            wakeup.clear()
            timer = self.dispatcher.loop.call_later(_RECHECK_INTERVAL, wakeup.set)
            try:
                await wakeup.wait()
            finally:
                timer.cancel()
            self._complete_batches()

    def _wake_first_entry(self) -> None:
        if self._entry_queue:
            self._entry_queue[0].set()

    def _raise_failure(self) -> None:
        if self._failure:
            # Raising one object again would extend its traceback with each call.
            raise copy.copy(self._failure)

    @detect_interruption
    def _add_to_batch(self, messages: Sequence[bytes], size: int, options: pb.CommitRequest | None) -> None:
        if options is not None or not self._can_extend_last_batch(len(messages), size):
            self._batch_count += 1
            self._unsent_batches.append(_Batch(self._batch_count, options, self._schedule_completion))
        batch = self._unsent_batches[-1]
        batch.messages += messages
        batch.size += size
        self._buffered_size += size + _MESSAGE_OVERHEAD * len(messages)
        self._send_batches()

    def _can_extend_last_batch(self, message_count: int, size: int) -> bool:
        if not self._unsent_batches or (batch := self._unsent_batches[-1]).options is not None:
            return False
        return batch.size + size <= MAX_SMALL_SIZE and len(batch.messages) + message_count <= MAX_MESSAGE_COUNT

    def _send_batches(self) -> None:
        while self._unsent_batches and len(self._sent_batches) < self._limits.max_in_flight_count:
            batch = self._unsent_batches[0]
            options = batch.options or pb.CommitRequest()
            options.writer_epoch, options.sequence, options.owns_epoch = self._epoch, batch.sequence, True
            batch.call = create_commit_call(self._session_id, batch.messages, batch.size, options, self._limits.timeout)
            batch.call.future = batch
            self._sent_batches.append(self._unsent_batches.popleft())
            self.dispatcher.submit_call(batch.call)

    def _schedule_completion(self) -> None:
        """The dispatcher reports a result in the middle of a state change, so it cannot accept a call yet."""
        self.dispatcher.loop.call_soon(self._complete_batches)

    @detect_interruption
    def _complete_batches(self) -> None:
        while not self._failure and self._sent_batches and (result := self._sent_batches[0].result) is not None:
            if isinstance(result, BaseException):
                self._fail_batches(result)
                return
            batch = self._sent_batches.popleft()
            self._acknowledged_count = batch.sequence
            self._buffered_size -= batch.size + _MESSAGE_OVERHEAD * len(batch.messages)
            self._progress.set()
            self._wake_first_entry()
        self._send_batches()

    def _fail_batches(self, error: BaseException) -> None:
        self._failure = self._failure or error
        self._unsent_batches.clear()
        for wakeup in (self._progress, *self._entry_queue):
            wakeup.set()
        for batch in self._sent_batches:
            self.dispatcher.cancel_call(batch.call)
