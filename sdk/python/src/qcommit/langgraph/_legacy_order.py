"""Decodes the order of the checkpoints that the SDKs of release 0.4.0 and earlier stored, which have no `follows`.

These rules are part of the stored format: a change would open an existing thread at another checkpoint. The order is
that of the log, with three exceptions:

1. A parent that is stored after its child precedes everything that was stored before it.
2. A checkpoint precedes its `successorId`, or its `concurrentId` if that was created later.
3. A range of checkpoints with `mayBeCopy` is reversed if it was copied newest first.
"""

from datetime import datetime
from typing import NamedTuple

from ._chunks import Record
from ._order import CheckpointKey, Position, create_position
from ._overlap import is_created_before

# Exceeds the record count of a log in memory, and divides exactly.
_SEQUENCE_DENOMINATOR = 1 << 26


class LoggedCheckpoint(NamedTuple):
    record: Record
    # Counts the records of all kinds, from 1.
    record_number: int
    commit_time: datetime


def decode_positions(entries: list[LoggedCheckpoint]) -> dict[CheckpointKey, Position]:
    """Return positions with the stored order in each namespace. They are only the IDs if those have that order."""
    numbers = _decode_sequence_numbers(entries)
    positions: dict[CheckpointKey, Position] = {}
    last_positions: dict[str, Position] = {}
    lower_bound: Position = ()
    for namespace, checkpoint_id in sorted(numbers, key=numbers.__getitem__):
        if create_position(lower_bound, checkpoint_id) < last_positions.get(namespace, ()):
            lower_bound = max(last_positions.values())
        positions[namespace, checkpoint_id] = last_positions[namespace] = create_position(lower_bound, checkpoint_id)
    return positions


def _decode_sequence_numbers(entries: list[LoggedCheckpoint]) -> dict[CheckpointKey, float]:
    # Unlike `checkpoints`, this includes the parents that are not stored.
    numbers: dict[CheckpointKey, float] = {}
    checkpoints: dict[CheckpointKey, Record] = {}
    pruned_ids: set[str] = set()
    copy_order = _CopyOrder()
    previous_commit_time = None
    for record, record_number, commit_time in entries:
        namespace = record["namespace"]
        key, parent_key = (namespace, record["checkpointId"]), (namespace, record.get("parentId", ""))
        is_new = key not in checkpoints
        checkpoints[key] = record
        if key not in numbers:
            concurrent = checkpoints.get((namespace, record.get("concurrentId", "")), {})
            is_earlier = is_created_before(record, concurrent, commit_time != previous_commit_time)
            field = "concurrentId" if is_earlier and commit_time != previous_commit_time else "successorId"
            successor = numbers.get((namespace, record.get(field, "")))
            numbers[key] = record_number if successor is None else successor - 1 + record_number / _SEQUENCE_DENOMINATOR
        elif is_new:
            numbers[key] = -record_number
        previous_commit_time = commit_time
        pruned_ids.update(record.get("prunedIds", ()))
        if "parentId" in record and parent_key[1] not in pruned_ids:
            numbers.setdefault(parent_key, -record_number)
        if is_new and record.get("mayBeCopy"):
            follows_parent = parent_key in checkpoints or parent_key[1] in pruned_ids
            numbers.update(copy_order.add_checkpoint(key, record, follows_parent, record_number))
    return {key: numbers[key] for key in checkpoints}


class _CopiedCheckpoint(NamedTuple):
    key: CheckpointKey
    record_number: int
    is_listed: bool


class _CopyOrder:
    """Reverses the copies from a child to its parent, or from a `listedAfter` to the next. IDs extend such a range."""

    def __init__(self) -> None:
        self._checkpoints: list[_CopiedCheckpoint] = []
        # The index of the first child, by the key of a parent that is not stored.
        self._child_indexes: dict[CheckpointKey, int] = {}
        self._reversed_indexes = range(0)

    def add_checkpoint(
        self, key: CheckpointKey, record: Record, follows_parent: bool, record_number: int
    ) -> dict[CheckpointKey, float]:
        """Return the sequence numbers that change, by checkpoint key."""
        checkpoints, index, previous_range = self._checkpoints, len(self._checkpoints), self._reversed_indexes
        parent_id, is_listed = record.get("parentId"), "listedAfter" in record
        checkpoints.append(_CopiedCheckpoint(key, record_number, is_listed))
        start_index = self._child_indexes.pop(key, index)
        if parent_id is not None and not follows_parent:
            self._child_indexes.setdefault((key[0], parent_id), index)
        if is_listed and index > 0 and tuple(record["listedAfter"]) == checkpoints[index - 1].key:
            start_index = min(start_index, index - 1)
        follows_unlisted_range = index == previous_range.stop and not checkpoints[index - 1].is_listed
        may_extend_range = follows_unlisted_range and key[1] < checkpoints[previous_range.start].key[1]
        if start_index == index and (is_listed or follows_parent or not may_extend_range):
            return {}
        while start_index > 0:
            if previous_range.start < start_index < previous_range.stop or start_index == index:
                start_index = previous_range.start
            elif not checkpoints[start_index].is_listed and checkpoints[start_index - 1].key[1] > key[1]:
                start_index -= 1
            else:
                break
        self._reversed_indexes = range(start_index, index + 1)
        start_number = checkpoints[start_index].record_number
        changed_index = previous_range.stop if start_index == previous_range.start else start_index
        return {
            entry.key: start_number - (entry.record_number - start_number) / _SEQUENCE_DENOMINATOR
            for entry in checkpoints[changed_index:]
        }
