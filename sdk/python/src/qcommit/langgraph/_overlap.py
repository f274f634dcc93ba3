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


class RunClock:
    def __init__(self) -> None:
        # An upper bound of the leader's clock less the local one, for the checkpoints created before `_offset_time`.
        self._clock_offset = 0
        self._offset_time = _UUID_EPOCH

    def observe_commit(self, record: Record) -> None:
        """Keep one slow commit from changing the order of a backlog of checkpoints."""
        if "creationTime" in record and (local_time := _parse_local_time(record["checkpointId"])) is not None:
            self._clock_offset, self._offset_time = record["creationTime"] - local_time, _get_local_time()

    def create_fields(self, checkpoint_id: str, concurrent: Record | None) -> Record:
        fields: Record = {"clockId": _CLOCK_ID}
        if (local_time := _parse_local_time(checkpoint_id)) is not None:
            fields["age"] = max(0, _get_local_time() - local_time)
            if local_time < self._offset_time:
                fields["creationTime"] = local_time + self._clock_offset
        if concurrent and concurrent.get("clockId") != _CLOCK_ID:
            fields["concurrentId"] = concurrent["checkpointId"]
        return fields


def set_creation_time(record: Record, commit_time: datetime) -> None:
    if "age" in record:
        creation_time = int(commit_time.timestamp() * 1000) - record["age"]
        record["creationTime"] = min(record.get("creationTime", creation_time), creation_time)


def is_created_before(record: Record, other: Record, has_clock_advanced: bool) -> bool:
    """After a leader with a fast clock, the commit times of a session stay constant, and so define no order."""
    return has_clock_advanced and bool(record.get("creationTime", math.inf) < other.get("creationTime", -math.inf))
