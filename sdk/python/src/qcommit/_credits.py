"""Keeps the excess requests to an overloaded partition in the client, by the rules of docs/sdk-rules.md."""

import math
from collections import OrderedDict
from collections.abc import Callable

from ._call import Call
from ._errors import is_overload
from ._queue import CallQueue
from .v1 import sessions_pb2 as pb

# The sweeps in OVERDUE_DELAY.
_MAX_SILENT_SWEEP_COUNT = 4
# Leaves a client of a low rate alone, to which a node that is merely slow often sends nothing.
_MIN_SILENT_LIMIT = 4
CREDIT_REFUSAL = pb.Error(
    code=pb.ERROR_CODE_UNAVAILABLE,
    message="the partition's leader is overloaded, and has granted no credit for the request",
    retry_after_ms=1000,
)


class CreditWindow:
    """Bounds the writes in flight to one partition, once its leader has withheld credit."""

    write_count = 0
    # These are true from withheld credit, and from the failure of a waiting call, until a sweep finds unused credit.
    is_overloaded = has_refused = False
    # The sweeps since the last response, or since the last one without a write in flight.
    _silent_sweep_count = 0
    _limit = math.inf
    # True while a waiting queue has its turn.
    _is_spending = False

    def __init__(self) -> None:
        self.waiting_queues: OrderedDict[CallQueue, None] = OrderedDict()

    def is_open(self) -> bool:
        return self.write_count < self._limit and (self._is_spending or not self.waiting_queues)

    def add_response(self, response: pb.Response) -> None:
        """End the attempt of a write."""
        if response.withholds_credit or (response.HasField("error") and is_overload(response.error)):
            self._limit = max(1, min(self._limit, self.write_count) - 1)
            self.is_overloaded = True
        else:
            self._limit += 1
        self.write_count -= 1
        self._silent_sweep_count = 0

    def spend_credits(self, advance_queue: Callable[[CallQueue], None]) -> None:
        while self.waiting_queues and self.write_count < self._limit:
            # In a lasting overload, arrival order would send each call just before it is refused.
            queue, _ = self.waiting_queues.popitem(last=self.has_refused)
            self._is_spending = True
            advance_queue(queue)
            self._is_spending = False

    def sweep_credits(self, advance_queue: Callable[[CallQueue], None]) -> None:
        """Take silence for withheld credit, because a node with too little CPU time cannot even say so."""
        self._silent_sweep_count = self._silent_sweep_count + 1 if self.write_count else 0
        if self._silent_sweep_count > _MAX_SILENT_SWEEP_COUNT:
            self._limit = min(self._limit, max(_MIN_SILENT_LIMIT, self.write_count))
        # An attempt that has ended without a response has returned its credit.
        self.spend_credits(advance_queue)
        if self.write_count < self._limit:
            self.is_overloaded = self.has_refused = False


def needs_credit(call: Call) -> bool:
    """A short read waits too, but takes no credit. A write with an unknown outcome can no longer be refused."""
    if call.is_write:
        return call.takes_credit and not call.is_outcome_unknown
    return bool(call.session_id) and not call.get_wait_duration()
