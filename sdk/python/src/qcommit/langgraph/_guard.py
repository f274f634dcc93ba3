"""Keeps a write outside a known run, such as that of `update_state`, from storing history that its thread has lost.

Each record depends on checkpoints: pending writes on their own, and a checkpoint on its parent and, in a subgraph,
on that of the root graph. A missing dependency alone does not prove a loss, because other records can overtake a
checkpoint. So once a thread has lost a checkpoint, a record waits for its dependencies, unless it may be a copy.
"""

from typing import NamedTuple

from ._chunks import Record
from ._log import ThreadLog
from ._order import CheckpointKey, Position, is_ahead_of_clock

# A record that depends on a lost ID beyond this count is refused after its wait instead of at once.
_MAX_LOST_ID_COUNT = 100


class Dependency(NamedTuple):
    namespace: str
    checkpoint_id: str
    # The record builds on the checkpoint's values, so it waits even if this saver has seen no loss.
    is_required: bool = False
    # The record may be a copy, which can precede the checkpoint. It is refused only if that is known to be lost.
    is_optional: bool = False


class ThreadGuard:
    """What one saver has seen of one thread. It is small, and outlives the thread's entry in the session cache."""

    def __init__(self) -> None:
        self._last_seen_keys: list[tuple[str, str]] = []
        self._lost_ids: set[str] = set()
        # A `get_tuple` outside a run has named a checkpoint that it did not return.
        self.has_missed_checkpoint = False
        # The position that an `update_state` has read and must follow, by the key of the parent that it will name.
        # It stays empty with synchronized clocks, with which the ID of the update suffices.
        self.update_bounds: dict[CheckpointKey, Position] = {}

    def observe_read(self, log: ThreadLog, namespace: str, checkpoint_id: str | None, record: Record | None) -> None:
        """Record a `get_tuple` outside a run, on any thread. An update is a child of `record`, and a fork a sibling."""
        if checkpoint_id and record is None:
            self.has_missed_checkpoint = True
        if is_ahead_of_clock(log.last_position):
            for parent_id in (record["checkpointId"], record.get("parentId", "")) if record else ("",):
                self.update_bounds[namespace, parent_id] = log.last_position

    def observe_log(self, log: ThreadLog) -> None:
        for namespace, checkpoint_id in self._last_seen_keys:
            if not log.is_known(namespace, checkpoint_id):
                self.add_lost_id(checkpoint_id)
        self._last_seen_keys = log.get_last_keys()

    def add_lost_id(self, checkpoint_id: str) -> None:
        if len(self._lost_ids) < _MAX_LOST_ID_COUNT:
            self._lost_ids.add(checkpoint_id)

    def is_lost(self, dependency: Dependency) -> bool:
        return dependency.checkpoint_id in self._lost_ids

    def find_missing_dependencies(self, log: ThreadLog, dependencies: list[Dependency]) -> list[Dependency]:
        """Return the `dependencies` that must be stored before their record."""
        checked = [
            entry
            for entry in dependencies
            if (self.is_lost(entry) if entry.is_optional else self._lost_ids or entry.is_required)
        ]
        return [entry for entry in checked if not log.is_known(entry.namespace, entry.checkpoint_id)]
