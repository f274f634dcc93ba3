"""The writer object."""

from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any, Self, TypeVar, TypeVarTuple

from ._errors import OutcomeUnknownError, QCommitError, UnavailableError
from ._executor import Executor
from ._process import get_process
from ._results import CommitResult, convert_commit
from ._validation import check_json_metadata, check_messages
from ._writer_buffer import WriterBuffer, WriterLimits
from ._writes import create_options
from .v1 import sessions_pb2 as pb

_T = TypeVar("_T")
_Arguments = TypeVarTuple("_Arguments")


class AsyncWriter:
    """Appends to one session under a writer epoch. It batches, pipelines and retries, and stores each message once.

    The first commit that fails ends the writer, and every later call raises that error. All earlier commits are stored.
    Unless the error is `OutcomeUnknownError`, no other is or will be.
    """

    def __init__(
        self,
        executor: Executor,
        session_id: str,
        acquisition: CommitResult,
        limits: WriterLimits,
        failure: QCommitError | None = None,
    ) -> None:
        assert acquisition.writer_epoch is not None
        self.epoch = acquisition.writer_epoch
        self.acquisition = acquisition
        """Its `next_index` covers all that earlier writers will ever store."""
        self._executor, self._process = executor, get_process()
        self._buffer = WriterBuffer(executor.get_dispatcher(), session_id, self.epoch, limits, failure)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        """Close the writer. Its failure does not replace an exception that has ended the block."""
        try:
            await self.close()
        except QCommitError:
            if exception_info[0] is None:
                raise

    async def append(self, *messages: bytes) -> None:
        """Buffer `messages`, which one commit will store. Wait only while the buffer is full."""
        checked_messages, size = check_messages(messages)
        if checked_messages:
            await self._run_method(self._buffer.add_messages, checked_messages, size, None)

    async def commit(
        self,
        messages: Sequence[bytes] = (),
        *,
        expected_version: int | None = None,
        truncate_from: int | None = None,
        trim_before: int | None = None,
        metadata: bytes | None = None,
        close: bool = False,
        ttl: float | None = None,
    ) -> CommitResult:
        """Commit after everything that was appended before. A cancellation does not stop a commit in the buffer."""
        messages, size = check_messages(messages)
        options = create_options(expected_version, truncate_from, trim_before, metadata, close, ttl)
        if metadata:
            check_json_metadata(metadata)
        response = await self._run_method(self._buffer.commit_messages, messages, size, options or pb.CommitRequest())
        return convert_commit(response.commit)

    async def flush(self) -> None:
        """Return when everything that was appended before is acknowledged. It does not wait for the bucket."""
        await self._flush_batches(closes=False)

    async def close_session(self, *messages: bytes) -> CommitResult:
        """Close the session atomically with its last `messages`, and then close the writer."""
        result = await self.commit(messages, close=True)
        await self.close()
        return result

    async def close(self) -> None:
        """Refuse further appends and commits, and flush. The session stays open."""
        await self._flush_batches(closes=True)

    async def _flush_batches(self, closes: bool) -> None:
        try:
            flush = self._run_method(self._buffer.flush_batches, closes)
        except UnavailableError as error:
            if self._buffer.has_unacknowledged_batches():
                raise OutcomeUnknownError(f"the last appends may or may not be stored: {error}") from None
            raise
        await flush

    def _run_method(
        self, method: Callable[[*_Arguments], Coroutine[Any, Any, _T]], *arguments: *_Arguments
    ) -> Awaitable[_T]:
        loop = self._buffer.dispatcher.loop
        if self._process is not get_process() or loop.is_closed():
            raise UnavailableError("the writer belongs to another process or to a closed event loop; acquire a new one")
        self._executor.check_caller()
        return self._executor.run_coroutine(method(*arguments), loop)
