"""One request with all its attempts, and the rules that decide its outcome."""

import enum
import math
import os
import random
import time
from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING, Protocol

from xxhash import xxh64_intdigest

from ._errors import OutcomeUnknownError, QCommitError, create_exception, create_unavailable_error, is_backpressure
from .v1 import sessions_pb2 as pb

if TYPE_CHECKING:
    from ._credits import CreditWindow
    from ._stream import Stream

# The largest commit or page on a stream of the class SMALL.
MAX_SMALL_SIZE = 64 << 10
# Below the time in which followers replace a silent leader, so that the route watches are there before that.
OVERDUE_DELAY = 0.1
_MIN_BACKOFF = 0.05
_MAX_BACKOFF = 1.0
_MAX_FIELD_SECONDS = (2**32 - 1) // 1000


def get_backoff(failure_count: int) -> float:
    """Return the delay after `failure_count` consecutive failures, which is 0 for none."""
    return add_jitter(min(_MIN_BACKOFF * (1 << min(failure_count - 1, 10)), _MAX_BACKOFF)) if failure_count else 0.0


def add_jitter(delay: float) -> float:
    return delay * random.uniform(1, 1.25)


def _convert_to_milliseconds(seconds: float) -> int:
    """Round up, and return at least 1, because the protocol takes 0 for an absent value."""
    return math.ceil(min(seconds, _MAX_FIELD_SECONDS) * 1000) if seconds > 0 else 1


def generate_commit_id() -> str:
    """Return a unique ID with its creation time. A node refuses it after the deduplication window."""
    return next(generate_commit_ids())


def generate_commit_ids() -> Iterator[str]:
    """Yield IDs with consecutive suffixes. The iterator must not be used on both sides of a fork."""
    suffix = int.from_bytes(os.urandom(12))
    while True:
        suffix += 1
        yield f"qc1-{time.time_ns() // 1000:014x}-{suffix:x}"


def hash_session_id(session_id: str) -> int:
    return xxh64_intdigest(session_id.encode())


class StreamClass(enum.IntEnum):
    """Each class has its own connection, so that large transfers do not delay small commits."""

    SMALL = enum.auto()
    LARGE_WRITES = enum.auto()
    # Also for the requests that a node holds for a long time.
    LARGE_READS = enum.auto()


class ResponseFuture(Protocol):
    """The part of `asyncio.Future` through which a dispatcher completes a call."""

    def done(self) -> bool: ...
    def set_result(self, response: pb.Response, /) -> None: ...
    def set_exception(self, exception: BaseException, /) -> None: ...


class Call:
    """A commit has `messages`, and its `request` holds only its options, so that a plain one needs none."""

    __slots__ = (
        "attempt_id",
        "attempt_time",
        "callback",
        "commit_id",
        "credits",
        "deadline",
        "failure_count",
        "first_send_time",
        "first_send_wall_time",
        "future",
        "has_caller_commit_id",
        "is_leader_unconfirmed",
        "is_outcome_unknown",
        "is_pending",
        "is_write",
        "last_error",
        "messages",
        "preceding_commit_ids",
        "queue_key",
        "request",
        "response",
        "session_hash",
        "session_id",
        "size",
        "start_time",
        "stream",
        "stream_class",
        "takes_credit",
        "timeout",
    )

    future: ResponseFuture
    # When the first attempt that may have taken effect was sent. It needs `has_caller_commit_id`.
    first_send_time: float
    first_send_wall_time: float
    # These describe the last attempt. `attempt_id` is 0 unless it is in flight.
    stream: "Stream"
    callback: Callable[["Call", pb.Response], None]
    # Counts the attempt of a write.
    credits: "CreditWindow"
    # True if the partition had had no response since a failure.
    is_leader_unconfirmed: bool
    # Only a WriterCall changes these.
    writer_epoch = 0
    sequence = 0
    owns_epoch = False

    def __init__(
        self,
        request: pb.Request | None,
        session_id: str,
        timeout: float,
        stream_class: StreamClass = StreamClass.SMALL,
        is_write: bool = False,
        commit_id: str | None = None,
        messages: Sequence[bytes] | None = None,
        size: int = 0,
    ) -> None:
        self.request = request
        self.session_id = session_id
        self.session_hash = hash_session_id(session_id)
        self.timeout = timeout
        self.stream_class = stream_class
        self.is_write = is_write
        # A large write would keep the small ones waiting for its transfer.
        self.takes_credit = is_write and stream_class is StreamClass.SMALL
        self.commit_id = commit_id or ""
        self.has_caller_commit_id = commit_id is not None
        self.messages = messages
        self.size = size
        # Calls with equal keys take effect in call order.
        self.queue_key = session_id if is_write else object()
        self.preceding_commit_ids: Sequence[str] = ()
        self.start_time = self.attempt_time = time.monotonic()
        self.deadline = self.attempt_time + timeout
        # Determines the backoff. It omits redirects and unsent attempts.
        self.failure_count = 0
        self.attempt_id = 0
        # Holds a success until it can complete in call order.
        self.response: pb.Response | None = None
        self.last_error: pb.Error | None = None
        # Set once an attempt of a write has ended without a definite result.
        self.is_outcome_unknown = False
        # True from the submission until the completion.
        self.is_pending = False

    def fill_request(self, request: pb.Request, now: float) -> None:
        """Write the current attempt into an element of a batch."""
        request.id = self.attempt_id
        request.timeout_ms = _convert_to_milliseconds(self.deadline - now)
        if self.request is not None:
            request.MergeFrom(self.request)
            if wait := self.get_wait_duration():
                request.read.wait_ms = _convert_to_milliseconds(wait - (now - self.start_time))
        if self.has_caller_commit_id:
            wall_time = time.time()
            if not self.is_outcome_unknown:
                self.first_send_time, self.first_send_wall_time = now, wall_time
            # The monotonic clock omits a suspension of the machine.
            request.age.call_ms = int(max(now - self.first_send_time, wall_time - self.first_send_wall_time) * 1000)
            request.age.connection_ms = int((now - self.stream.start_time) * 1000)
        if self.messages is not None:
            commit = self._get_commit(request)
            commit.session_id = self.session_id
            commit.commit_id = self.commit_id
            commit.messages.extend(self.messages)
        elif self.is_write:
            self._get_delete(request).commit_id = self.commit_id
        if self.preceding_commit_ids:
            request.preceding_commit_ids.extend(self.preceding_commit_ids)

    def _get_commit(self, request: pb.Request) -> pb.CommitRequest:
        return request.commit

    def _get_delete(self, request: pb.Request) -> pb.DeleteRequest:
        return request.delete

    def remove_size_limit(self) -> bool:
        """Turn a small read into a large one. Return False for any other call."""
        if self.request is None or not self.request.read.size_limit:
            return False
        self.request.read.size_limit, self.stream_class = 0, StreamClass.LARGE_READS
        return True

    def get_wait_duration(self) -> float:
        """Return 0 unless the call is a long poll."""
        return 0.0 if self.request is None else self.request.read.wait_ms / 1000

    def get_overload_deadline(self) -> float:
        """Return the last time to send to an overloaded node. The rest of the timeout is for the node's queue."""
        return self.start_time + self.timeout / 2

    def is_overdue(self, now: float) -> bool:
        return self.attempt_id != 0 and now - self.attempt_time > OVERDUE_DELAY

    def create_exception(self, error: pb.Error) -> QCommitError:
        """Return the exception for a call that ends with `error`."""
        if not self.is_outcome_unknown or self._is_conclusive(error):
            return create_exception(error)
        is_fenced = error.is_fenced or error.code == pb.ERROR_CODE_WRITER_FENCED
        advice = "read the session to resolve" if error.is_expired or is_fenced else "retry with"
        name = f"sequence {self.sequence}" if self.sequence else f"commit_id {self.commit_id!r}"
        exception = OutcomeUnknownError(f"the change may have taken effect; {advice} {name}: {error.message}")
        exception.commit_id, exception.is_expired, exception.is_fenced = self.commit_id, error.is_expired, is_fenced
        return exception

    def create_timeout_error(self, partition_error: pb.Error | None) -> pb.Error:
        error = self.last_error
        if error is not None and is_backpressure(error):
            return error
        error = partition_error or error
        if self.attempt_id:
            reason = f"no response from {self.stream.address}"
        else:
            reason = error.message if error else "no node responded, or an earlier write to the session is incomplete"
        return create_unavailable_error(f"timeout of {self.timeout:g} s exceeded: {reason}")

    def _is_conclusive(self, error: pb.Error) -> bool:
        """Report whether no attempt has taken effect and none still can, however long it is delayed."""
        if error.code == pb.ERROR_CODE_SESSION_CLOSED:
            return self.writer_epoch > 0
        if error.code == pb.ERROR_CODE_WRITER_FENCED:
            return self.sequence == 0
        if error.code == pb.ERROR_CODE_VERSION_CONFLICT and (request := self.request) is not None:
            expected_version = max(
                self._get_commit(request).expected_version, self._get_delete(request).expected_version
            )
            return expected_version > 0 and (error.current_version > expected_version or error.current_version == 0)
        # Without `is_expired`, the refusal lasts only until the other request leaves the deduplication window.
        return error.code == pb.ERROR_CODE_COMMIT_ID_REUSED and error.is_expired


class WriterCall(Call):
    """A write with a field of docs/writers.md. A node of 0.4.0 would ignore that, but refuses these operations."""

    # Describes the last attempt of a call with a sequence.
    has_incomplete_predecessor = False

    def _get_commit(self, request: pb.Request) -> pb.CommitRequest:
        return request.commit_v3

    def _get_delete(self, request: pb.Request) -> pb.DeleteRequest:
        return request.delete_v2
