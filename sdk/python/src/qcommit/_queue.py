"""The order of one client's writes to one session."""

from collections import OrderedDict
from collections.abc import Iterator

from ._call import Call, WriterCall
from ._stream import Stream
from .v1 import sessions_pb2 as pb

_MAX_PRECEDING_COMMIT_ID_COUNT = 16
# Without owns_epoch, a session can compare the content of this many sequences, so each can still be retried.
_MAX_PIPELINED_SEQUENCE_COUNT = 8


class CallQueue:
    """The incomplete writes to one session in call order, or a single read.

    The writes take effect and succeed in that order, by these invariants:

    1. An attempt names the incomplete writes before it, and a leader that has not accepted them
       refuses it with OUT_OF_ORDER.
    2. All attempts in flight are on one stream, in call order, so that refusal is rare.
    3. After a refusal, nothing is sent until no attempt is in flight. The queue then starts again
       from its first call.
    4. A write with a sequence has no commit ID, so only the next sequence of its epoch can follow it in flight.
    """

    in_flight_count = 0
    # Carries the attempts in flight.
    stream: Stream | None = None
    # The earliest time of the next attempt, and the reason.
    retry_time = 0.0
    last_error: pb.Error | None = None
    # True while a callback is scheduled to advance the queue.
    is_scheduled = False
    _is_recovering = False
    # Bounds in_flight_count. It restarts at 1 after a refusal and grows with each success, so that a
    # long queue is not resent whole for every refusal.
    _window = float("inf")

    def __init__(self) -> None:
        # Ordered sets with removal in constant time. Every sent call precedes every unsent call.
        self._sent_calls: OrderedDict[Call, None] = OrderedDict()
        self._unsent_calls: OrderedDict[Call, None] = OrderedDict()

    def __iter__(self) -> Iterator[Call]:
        yield from self._sent_calls
        yield from self._unsent_calls

    def get_first_call(self) -> Call | None:
        return next(iter(self._sent_calls or self._unsent_calls), None)

    def add_call(self, call: Call) -> None:
        self._unsent_calls[call] = None

    def remove_call(self, call: Call) -> None:
        self._sent_calls.pop(call, None)
        self._unsent_calls.pop(call, None)

    def prepare_next_call(self) -> Call | None:
        """Return the call that the invariants allow to send now, with its `preceding_commit_ids` set."""
        if self._is_recovering:
            if self.in_flight_count:
                return None
            self._restart_sending()
        while self._unsent_calls and self.in_flight_count < self._window:
            call = next(iter(self._unsent_calls))
            if call.response is None:
                return call if self._set_preceding_commit_ids(call) else None
            self._mark_sent(call)
        return None

    def record_attempt(self, call: Call, stream: Stream) -> None:
        self._mark_sent(call)
        self.stream = stream
        self.in_flight_count += 1

    def record_success(self) -> None:
        self._window += 1
        self.last_error = None

    def record_refusal(self) -> None:
        self._is_recovering, self._window = True, 1

    def _mark_sent(self, call: Call) -> None:
        del self._unsent_calls[call]
        self._sent_calls[call] = None

    def _restart_sending(self) -> None:
        self._is_recovering = False
        while self._sent_calls:
            call, _ = self._sent_calls.popitem()
            self._unsent_calls[call] = None
            self._unsent_calls.move_to_end(call, last=False)

    def _set_preceding_commit_ids(self, call: Call) -> bool:
        """Name the writes whose acceptance proves that of all sent calls. Return False if they are too many."""
        commit_ids: list[str] = []
        call.preceding_commit_ids = commit_ids
        if isinstance(call, WriterCall):
            call.has_incomplete_predecessor = bool(self._sent_calls)
        for preceding in reversed(self._sent_calls):
            if preceding.sequence:
                is_next = (call.writer_epoch, call.sequence) == (preceding.writer_epoch, preceding.sequence + 1)
                is_in_window = call.owns_epoch or len(self._sent_calls) < _MAX_PIPELINED_SEQUENCE_COUNT
                return is_next and is_in_window and not commit_ids
            if len(commit_ids) == _MAX_PRECEDING_COMMIT_ID_COUNT:
                return False
            commit_ids.append(preceding.commit_id)
            # A caller's ID may be a replay, which proves nothing about earlier calls.
            if not preceding.has_caller_commit_id:
                break
        return True
