"""One request with all its attempts, and the rules that decide its outcome."""

import asyncio
import os
import random
import time

import xxhash

from ._errors import OutcomeUnknownError, QCommitError, create_exception, create_unavailable_error
from ._stream import Attempt, StreamClass
from .v1 import sessions_pb2 as pb

_LARGE_WRITE_SIZE = 64 << 10
_MIN_RETRY_DELAY = 0.002
_MAX_RETRY_DELAY = 0.1
_MAX_BUFFER_FULL_RETRY_DELAY = 1.0


def generate_commit_id() -> str:
    """Return a unique ID with its creation time. A node refuses it after the deduplication window."""
    return f"qc1-{time.time_ns() // 1000:014x}-{os.urandom(12).hex()}"


class Call:
    """`commit_id` is empty for a read. `response` holds a success until it can complete in call order."""

    # Set by the dispatcher, on its event loop.
    future: asyncio.Future[pb.Response]
    attempt: Attempt | None = None
    attempt_count = 0
    response: pb.Response | None = None
    last_error: pb.Error | None = None
    # Set once an attempt of a write has ended without a definite result.
    is_outcome_unknown = False
    has_caller_commit_id = False

    def __init__(self, request: pb.Request, session_id: str, timeout: float, commit_id: str, size: int) -> None:
        self.request = request
        self.session_id = session_id
        self.session_hash = xxhash.xxh64_intdigest(session_id.encode())
        self.commit_id = commit_id
        self.size = size
        self.timeout = timeout
        self.deadline = time.monotonic() + timeout
        if not commit_id:
            self.stream_class = StreamClass.READS
        else:
            self.stream_class = StreamClass.SMALL_WRITES if size < _LARGE_WRITE_SIZE else StreamClass.LARGE_WRITES

    def get_retry_delay(self, error: pb.Error) -> float:
        """Back off exponentially, with jitter. The first retry after a leader change has no delay."""
        is_buffer_full = error.code == pb.ERROR_CODE_BUFFER_FULL
        if self.attempt_count == 1 and not is_buffer_full:
            return 0.0
        limit = _MAX_BUFFER_FULL_RETRY_DELAY if is_buffer_full else _MAX_RETRY_DELAY
        delay = min(_MIN_RETRY_DELAY * (1 << min(self.attempt_count, 10)), limit)
        return max(delay, error.retry_after_ms / 1000) * random.uniform(1, 1.25)

    def create_exception(self, error: pb.Error) -> QCommitError:
        """Return the exception for a call that ends with `error`."""
        if not self.is_outcome_unknown or self._is_conclusive(error):
            return create_exception(error)
        advice = "read the session to resolve" if error.is_expired else "retry with"
        exception = OutcomeUnknownError(
            f"the change may have taken effect; {advice} commit_id {self.commit_id!r}: {error.message}"
        )
        exception.commit_id, exception.is_expired = self.commit_id, error.is_expired
        return exception

    def create_timeout_error(self, partition_error: pb.Error | None) -> pb.Error:
        error = self.last_error
        if error is not None and error.code == pb.ERROR_CODE_BUFFER_FULL:
            return error
        error = partition_error or error
        if self.attempt is not None:
            reason = f"no response from {self.attempt.stream.address}"
        else:
            reason = error.message if error else "no node responded, or an earlier write to the session is incomplete"
        return create_unavailable_error(f"timeout of {self.timeout:g} s exceeded: {reason}")

    def _is_conclusive(self, error: pb.Error) -> bool:
        """Report whether no attempt has taken effect and none still can, however long it is delayed."""
        if error.code == pb.ERROR_CODE_VERSION_CONFLICT:
            expected_version = max(self.request.commit.expected_version, self.request.delete.expected_version)
            return expected_version > 0 and (error.current_version > expected_version or error.current_version == 0)
        return error.code == pb.ERROR_CODE_COMMIT_ID_REUSED
