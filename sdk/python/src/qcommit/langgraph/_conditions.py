"""The records that a new checkpoint needs. They are checked within the compare-and-swap that stores it."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from langgraph.checkpoint.base import ChannelVersions

from ._chunks import Record
from ._guard import Dependency, ThreadGuard
from ._log import UNORDERED_FORMAT_VERSION, ThreadLog
from ._order import Position, create_position
from ._overlap import Creation, RunClock
from ._reader import ThreadReader, get_delta_channels, get_enclosing_ids, get_written_channels
from ._run import GraphRun


@dataclass(slots=True)
class NewCheckpoint:
    namespace: str
    checkpoint_id: str
    parent_id: str | None
    metadata: Mapping[str, Any]
    versions: ChannelVersions
    # The channels whose values an earlier checkpoint has stored.
    inherited_channels: list[str]
    belongs_to_run: bool
    # The `FOLLOWS_FIELD` of a copied checkpoint.
    follows: Position
    creation: Creation

    def create_order_fields(self, log: ThreadLog, run: GraphRun | None, guard: ThreadGuard, clock: RunClock) -> Record:
        """With `generation`, `successorId` and `formatVersion`, release 0.4.0 reads this order or fails."""
        position, concurrent = self._find_position(log, run, guard), self._find_concurrent(log, run)
        fields = clock.create_fields(self.creation, concurrent)
        fields.update(follows=position[:-1], generation=(run and run.generation) or log.next_generation)
        if "concurrentId" in fields or log.get_checkpoint(self.namespace, self.checkpoint_id):
            return fields
        if concurrent and position < log.get_position(concurrent):
            fields["successorId"] = concurrent["checkpointId"]
        elif not self.belongs_to_run and (
            position < log.last_position or log.is_referenced(self.namespace, self.checkpoint_id)
        ):
            fields["formatVersion"] = UNORDERED_FORMAT_VERSION
        return fields

    def _find_position(self, log: ThreadLog, run: GraphRun | None, guard: ThreadGuard) -> Position:
        """A checkpoint follows its parent, and all that its run or update has read. A repeated `put` moves nothing."""
        if stored := log.get_checkpoint(self.namespace, self.checkpoint_id):
            return log.get_position(stored)
        parent_key = self.namespace, self.parent_id or ""
        bounds = [self.follows]
        if parent := log.get_checkpoint(*parent_key):
            bounds.append(log.get_position(parent))
        if run:
            bounds.append(run.start_position or ())
        elif self.belongs_to_run:
            bounds.append(log.last_position)
        elif self.metadata.get("source") in ("update", "fork"):
            bounds.append(guard.update_bounds.get(parent_key, ()))
        return create_position(max(bounds), self.checkpoint_id)

    def _find_concurrent(self, log: ThreadLog, run: GraphRun | None) -> Record | None:
        """Return the latest checkpoint if another writer has stored it since the start of `run`."""
        latest = log.latest_checkpoints.get(self.namespace)
        if run is None or latest is None or latest["checkpointId"] in (self.parent_id, self.checkpoint_id):
            return None
        return latest if log.get_position(latest) > (run.start_position or ()) else None

    def has_inherited_values(self, log: ThreadLog) -> bool:
        return all(self._has_value(log, channel) for channel in self.inherited_channels)

    def get_dependencies(self, log: ThreadLog, guard: ThreadGuard) -> list[Dependency]:
        source = self.metadata.get("source")
        if self._can_precede_parent(guard):
            # Unlike a late write to a deleted thread, a repeated copy stores a checkpoint that was lost or has a child.
            key = self.namespace, self.checkpoint_id
            if self.parent_id is None or guard.is_lost(Dependency(*key)) or log.is_referenced(*key):
                return []
            return [Dependency(self.namespace, self.parent_id, is_optional=True)]
        root_id = get_enclosing_ids(self.metadata).get("")
        dependencies = [Dependency("", root_id)] if self.namespace and root_id is not None else []
        if self.parent_id is None:
            return dependencies
        # A copy has the values and the parent of its original, whose parent `prunedIds` may no longer list.
        is_copy = source == "fork" and self.inherited_channels and self.has_inherited_values(log)
        if is_copy and log.is_referenced(self.namespace, self.parent_id):
            return dependencies
        updates_state = source == "update" and self.namespace in log.latest_checkpoints
        is_required = bool(self.inherited_channels or updates_state or get_delta_channels(self.metadata))
        return [*dependencies, Dependency(self.namespace, self.parent_id, is_required)]

    def find_missing_history(self, reader: ThreadReader, run: GraphRun | None, guard: ThreadGuard) -> str | None:
        """Describe what the thread lacks for the checkpoint to be read as it was written, if anything."""
        reason = self._describe_missing_history(reader, run)
        return None if reason and self._can_precede_parent(guard) and self._has_unknown_ancestor(reader.log) else reason

    def _has_unknown_ancestor(self, log: ThreadLog) -> bool:
        """Report whether the ancestors end at one that is neither stored nor pruned, as in an unfinished copy."""
        parent = log.get_checkpoint(self.namespace, self.parent_id or "")
        missing_id = [parent, *log.get_ancestors(parent)][-1].get("parentId") if parent else self.parent_id
        return missing_id is not None and not log.is_known(self.namespace, missing_id)

    def _describe_missing_history(self, reader: ThreadReader, run: GraphRun | None) -> str | None:
        log, parent_id = reader.log, self.parent_id
        if run and run.has_lost_writes(log, (self.namespace, self.checkpoint_id)):
            return f"pending writes of checkpoint {self.checkpoint_id} were removed during the run"
        if parent_id is None:
            return None
        parent_key = self.namespace, parent_id
        channels = get_written_channels(self.versions, self.metadata).intersection(get_delta_channels(self.metadata))
        if rebuilt_channels := [channel for channel in channels if not self._has_value(log, channel)]:
            parent = log.get_checkpoint(*parent_key)
            if parent is None or reader.find_truncated_channels(parent, rebuilt_channels):
                return f"checkpoint {parent_id} was pruned, and the delta channels of its child need it"
            if run and run.has_lost_writes(log, parent_key):
                return (
                    f"pending writes of checkpoint {parent_id} were removed, and its child's delta channels need them"
                )
        # LangGraph applies an update to an empty state if it does not find the checkpoint.
        is_update = self.metadata.get("source") == "update"
        if is_update and log.is_known(*parent_key) and not reader.find_checkpoint(*parent_key):
            return f"checkpoint {parent_id} was pruned, and an update of its state needs it"
        return None

    def _can_precede_parent(self, guard: ThreadGuard) -> bool:
        """A `put` outside a run that has all its values can precede its parent, as in the copy of a listing.

        LangGraph gives a `step` of 0 or less to the update of a checkpoint that it did not find.
        """
        is_first_update = self.metadata.get("source") == "update" and self.metadata.get("step", 0) <= 0
        lacks_state = is_first_update and guard.has_missed_checkpoint
        return not (self.belongs_to_run or self.inherited_channels or lacks_state)

    def _has_value(self, log: ThreadLog, channel: str) -> bool:
        return log.has_value(self.namespace, channel, self.versions.get(channel))
