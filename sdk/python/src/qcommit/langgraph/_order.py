"""Orders the checkpoints of overlapping runs by their creation, without comparing the clocks of two workers.

LangGraph stores the checkpoints of a stopped run in the background, so they can follow those of the next run.
docs/langgraph.md describes the fields. Times are in milliseconds.
"""

import re
import secrets
import time

from ._chunks import Record
from ._log import CheckpointKey, ThreadLog

_CLOCK_ID = secrets.token_urlsafe(6)
# 15 October 1582.
_UUID_EPOCH = -12_219_292_800_000


def _parse_local_time(checkpoint_id: str) -> int | None:
    """Return the Unix time of a version 6 UUID, or None for another ID."""
    match = re.match(r"([0-9a-f]{8})-([0-9a-f]{4})-6([0-9a-f]{3})-", checkpoint_id)
    return _UUID_EPOCH + int("".join(match.groups()), 16) // 10_000 if match else None


def _get_local_time() -> int:
    return time.time_ns() // 1_000_000


class RunOrder:
    """The position of one run among the others of its thread."""

    def __init__(self) -> None:
        # None before the first read, and outside a run.
        self._generation: int | None = None
        # An upper bound of the leader's clock less the local one, for the checkpoints created before `_offset_time`.
        self._clock_offset = 0
        self._offset_time = _UUID_EPOCH

    def observe_log(self, log: ThreadLog) -> None:
        self._generation = self._generation or log.next_generation

    def observe_commit(self, log: ThreadLog, key: CheckpointKey) -> None:
        """Keep one slow commit from changing the order of a backlog of checkpoints."""
        creation_time = (log.get_checkpoint(*key) or {}).get("creationTime")
        local_time = _parse_local_time(key[1])
        if creation_time is not None and local_time is not None:
            self._clock_offset, self._offset_time = creation_time - local_time, _get_local_time()

    def create_fields(self, log: ThreadLog, key: CheckpointKey, parent_id: str | None) -> Record:
        namespace, checkpoint_id = key
        fields: Record = {"generation": self._generation or log.next_generation, "clockId": _CLOCK_ID}
        if (local_time := _parse_local_time(checkpoint_id)) is not None:
            fields["age"] = max(0, _get_local_time() - local_time)
            if local_time < self._offset_time:
                fields["creationTime"] = local_time + self._clock_offset
        latest = log.latest_checkpoints.get(namespace)
        if latest is None or latest["checkpointId"] in (parent_id, checkpoint_id):
            return fields
        if self._generation is None or latest.get("generation", 0) < self._generation:
            return fields
        if latest.get("clockId") != _CLOCK_ID:
            fields["concurrentId"] = latest["checkpointId"]
        elif latest["checkpointId"] > checkpoint_id:
            fields["successorId"] = latest["checkpointId"]
        return fields
