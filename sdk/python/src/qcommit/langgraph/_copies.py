"""Restores the order of a thread that is copied newest first.

That direction needs proof: a checkpoint is stored after its child, or directly after its newer neighbor in a listing.
The copied checkpoints between the two are then reversed. IDs only extend such a range, by checkpoints whose listing is
unknown.
"""

from typing import Any, NamedTuple

from ._chunks import Record

# Exceeds the record count of a log in memory, and divides exactly.
SEQUENCE_DENOMINATOR = 1 << 26


class ListedCheckpoint(dict[str, Any]):
    """A checkpoint that passes its position from `list` to `put`."""

    # The key of the next newer checkpoint in the listing, or () for the first one.
    listed_after: tuple[str, ...] | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        """Keep a pickle independent of this class."""
        return dict, (dict(self),)


class _CopiedCheckpoint(NamedTuple):
    key: tuple[str, str]
    log_position: int
    is_listed: bool


class CopyOrder:
    def __init__(self) -> None:
        self._checkpoints: list[_CopiedCheckpoint] = []
        # The index of the first child, by the key of a parent that is not stored.
        self._child_indexes: dict[tuple[str, str], int] = {}
        self._reversed_indexes = range(0)

    def add_checkpoint(
        self, key: tuple[str, str], record: Record, follows_parent: bool, log_position: int
    ) -> dict[tuple[str, str], float]:
        """Return the sequence numbers that change, by checkpoint key."""
        checkpoints, index, previous_range = self._checkpoints, len(self._checkpoints), self._reversed_indexes
        parent_id, is_listed = record.get("parentId"), "listedAfter" in record
        checkpoints.append(_CopiedCheckpoint(key, log_position, is_listed))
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
        start_position = checkpoints[start_index].log_position
        changed_index = previous_range.stop if start_index == previous_range.start else start_index
        return {
            entry.key: start_position - (entry.log_position - start_position) / SEQUENCE_DENOMINATOR
            for entry in checkpoints[changed_index:]
        }
