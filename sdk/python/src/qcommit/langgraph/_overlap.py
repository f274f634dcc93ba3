"""Measures which of two checkpoints of overlapping runs was created first, without comparing two workers' clocks.

LangGraph stores the checkpoints of a stopped run in the background, so they can follow those of the next run. Neither
run has then read the other, and their IDs are comparable only within one process. A creation time is the commit time
less the checkpoint's `age`. Times are in milliseconds.
"""

import math
import re
import secrets
import time
from datetime import datetime

from ._chunks import Record

_CLOCK_ID = secrets.token_urlsafe(6)
# 15 October 1582.
_UUID_EPOCH = -12_219_292_800_000


def _parse_local_time(checkpoint_id: str) -> int | None:
    """Return the Unix time of a version 6 UUID, or None for another ID."""
    match = re.match(r"([0-9a-f]{8})-([0-9a-f]{4})-6([0-9a-f]{3})-", checkpoint_id)
    return _UUID_EPOCH + int("".join(match.groups()), 16) // 10_000 if match else None


def _get_local_time() -> int:
    return time.time_ns() // 1_000_000


def _get_monotonic_time() -> int:
    return time.monotonic_ns() // 1_000_000


class Creation:
    """When a checkpoint was created. It is measured as its `put` starts, so that a later clock step is harmless."""

    def __init__(self, checkpoint_id: str) -> None:
        self.checkpoint_id = checkpoint_id
        self._local_time = _parse_local_time(checkpoint_id)
        # None if the ID has no time.
        self.monotonic_time = self._local_time and _get_monotonic_time() - max(0, _get_local_time() - self._local_time)

    def measure_age(self) -> int | None:
        """The wall clock can step back, and the monotonic one stops while the machine is suspended."""
        if self._local_time is None or self.monotonic_time is None:
            return None
        return max(_get_local_time() - self._local_time, _get_monotonic_time() - self.monotonic_time)


class RunClock:
    def __init__(self) -> None:
        # An upper bound of the leader's clock less the monotonic one, and the monotonic time of its measurement.
        self._clock_bound: tuple[int, int] | None = None

    def observe_commit(self, record: Record, creation: Creation) -> None:
        """Keep one slow commit from changing the order of a backlog of checkpoints."""
        if "creationTime" in record and creation.monotonic_time is not None:
            self._clock_bound = record["creationTime"] - creation.monotonic_time, _get_monotonic_time()

    def create_fields(self, creation: Creation, concurrent: Record | None) -> Record:
        fields: Record = {"clockId": _CLOCK_ID}
        estimated_time = math.inf
        if (age := creation.measure_age()) is not None:
            fields["age"] = age
        if self._clock_bound and creation.monotonic_time is not None:
            offset, bound_time = self._clock_bound
            estimated_time = creation.monotonic_time + offset
            if creation.monotonic_time < bound_time:
                fields["creationTime"] = estimated_time
        if concurrent and concurrent.get("clockId") != _CLOCK_ID:
            # If the IDs and the leader's clock of the run's last commit agree, a later step cannot outvote them.
            has_lower_id = creation.checkpoint_id < concurrent["checkpointId"]
            if not (has_lower_id and estimated_time < concurrent.get("creationTime", -math.inf)):
                fields["concurrentId"] = concurrent["checkpointId"]
        return fields


def set_creation_time(record: Record, commit_time: datetime) -> None:
    if "age" in record:
        creation_time = int(commit_time.timestamp() * 1000) - record["age"]
        record["creationTime"] = min(record.get("creationTime", creation_time), creation_time)


def is_created_before(record: Record, other: Record, has_clock_advanced: bool) -> bool:
    """After a leader with a fast clock, the commit times of a session stay constant, and so define no order."""
    return has_clock_advanced and bool(record.get("creationTime", math.inf) < other.get("creationTime", -math.inf))
