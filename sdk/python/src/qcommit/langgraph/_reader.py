"""Builds LangGraph's objects from the log of a thread."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

from langgraph.checkpoint.base import CheckpointTuple, PendingWrite
from langgraph.checkpoint.serde.base import SerializerProtocol

from ._arguments import create_config
from ._chunks import Record
from ._log import TaskWrite, ThreadLog, get_key, get_stored_values


@dataclass(slots=True)
class _StoredHistory:
    """A delta channel's last snapshot and later writes, from the nearest `ancestor_count` ancestors."""

    seed: Record | None
    writes: list[TaskWrite]
    ancestor_count: int


class ThreadReader:
    def __init__(self, log: ThreadLog, serde: SerializerProtocol) -> None:
        self.log = log
        self._serde = serde

    def load_value(self, value: Record) -> Any:
        return self._serde.loads_typed((value["type"], self.log.chunks.decode_value(value)))

    def find_checkpoint(self, namespace: str, checkpoint_id: str | None = None) -> Record | None:
        """A `checkpoint_id` of None selects the latest complete checkpoint."""
        if checkpoint_id is not None:
            return self.log.get_checkpoint(namespace, checkpoint_id)
        latest = self.log.latest_checkpoints.get(namespace)
        if latest is None or self._check_completeness(latest, set()):
            return latest
        return next(self.list_checkpoints(namespace, None, None), None)

    def list_checkpoints(
        self, namespace: str | None, checkpoint_id: str | None, before_id: str | None
    ) -> Iterator[Record]:
        """Yield the complete checkpoints, newest first. None matches every checkpoint."""
        bounds = [] if before_id is None else self.log.find_checkpoints(None, before_id)
        damaged_channels: set[str] = set()
        for record in self.log.find_checkpoints(namespace, checkpoint_id):
            if before_id is not None:
                # Only its ID relates a checkpoint of another thread, or a pruned one, to this log.
                is_before = self._is_before(record, bounds[0]) if bounds else record["checkpointId"] < before_id
                if not is_before:
                    continue
            is_complete = self._check_completeness(record, damaged_channels)
            if is_complete:
                yield record

    def load_tuple(self, thread_id: str, record: Record) -> CheckpointTuple:
        checkpoint = self.load_value(record["checkpoint"])
        entries = self.log.get_values(record, checkpoint["channel_versions"])
        checkpoint["channel_values"] = {channel: self.load_value(entry["value"]) for channel, entry in entries.items()}
        parent_id = record.get("parentId")
        return CheckpointTuple(
            config=create_config(thread_id, *get_key(record)),
            checkpoint=checkpoint,
            metadata=self.load_value(record["metadata"]),
            parent_config=create_config(thread_id, record["namespace"], parent_id) if parent_id else None,
            pending_writes=self._load_writes(self.log.get_writes(record)),
        )

    def load_delta_history(self, ancestors: list[Record], channel: str) -> dict[str, Any]:
        history = self._find_history(ancestors, channel)
        seed_field = {"seed": self.load_value(history.seed["value"])} if history.seed else {}
        return {"writes": self._load_writes(history.writes), **seed_field}

    def select_latest_records(self) -> list[Record]:
        """Return each namespace's latest checkpoint, the ancestors that its delta channels need, and their writes."""
        checkpoints = {
            get_key(record): record | {"values": list(self._find_values(record).values())}
            for latest in filter(None, map(self.find_checkpoint, self.log.latest_checkpoints))
            for record in [latest, *self._find_delta_ancestors(latest)]
        }
        records = []
        namespaces_past_latest = set()
        for record in self.log.get_records():
            namespace = record["namespace"]
            if record is self.log.latest_checkpoints.get(namespace):
                namespaces_past_latest.add(namespace)
            if get_key(record) in checkpoints:
                records.append(record if record["kind"] == "writes" else checkpoints[get_key(record)])
            elif self._may_get_checkpoint(record, namespace in namespaces_past_latest):
                records.append(record)
        return records

    def _may_get_checkpoint(self, writes: Record, follows_latest: bool) -> bool:
        """A running graph can store writes before their checkpoint.

        They are those of a crashed run only if the latest checkpoint is later both in the log and by its ID.
        """
        if self.log.is_known(*get_key(writes)) or not self._has_chunks(get_stored_values(writes)):
            return False
        latest = self.log.latest_checkpoints.get(writes["namespace"])
        return follows_latest or latest is None or writes["checkpointId"] > latest["checkpointId"]

    def _is_before(self, record: Record, bound: Record) -> bool:
        bound = self.log.get_checkpoint(record["namespace"], bound["checkpointId"]) or bound
        if bound["namespace"] != record["namespace"]:
            # A subgraph's checkpoint can overtake that of the enclosing graph under which it ran, so that is compared.
            parents = self.load_value(record["metadata"]).get("parents") or {}
            record = self.log.get_checkpoint(bound["namespace"], parents.get(bound["namespace"], "")) or record
        return self.log.get_sequence_number(record) < self.log.get_sequence_number(bound)

    def _check_completeness(self, record: Record, damaged_channels: set[str]) -> bool:
        """Report whether the log has all that `record` refers to. SDK 0.1.0 could refer to what a restore had lost.

        A lost value looks like an empty channel. So this adds the channels that lack a chunk to `damaged_channels`,
        and an earlier checkpoint after the same gap in the log is incomplete if it has no value for one of them.
        """
        if not self._has_chunks([record["checkpoint"], record["metadata"]]):
            return False
        versions = self.load_value(record["checkpoint"])["channel_versions"]
        entries = self.log.get_values(record, versions)
        own_damaged_channels = {channel for channel, entry in entries.items() if not self._has_chunks([entry["value"]])}
        damaged_channels |= own_damaged_channels
        if own_damaged_channels or not self._has_complete_writes(record):
            return False
        if not self.log.is_detached(record):
            return True
        if damaged_channels & (versions.keys() - entries.keys()):
            return False
        has_deltas = bool(get_delta_channels(self.load_value(record["metadata"])))
        return not has_deltas or all(map(self._has_complete_writes, self._find_delta_ancestors(record)))

    def _has_complete_writes(self, checkpoint: Record) -> bool:
        return self._has_chunks(write.value for write in self.log.get_writes(checkpoint))

    def _has_chunks(self, values: Iterable[Record]) -> bool:
        return all(map(self.log.chunks.has_chunks, values))

    def _find_delta_ancestors(self, record: Record) -> list[Record]:
        ancestors = self.log.get_ancestors(record)
        channels: set[str] = set()
        for checkpoint in [record, *ancestors]:
            channels.update(get_delta_channels(self.load_value(checkpoint["metadata"])))
        channels.difference_update(self._find_values(record))
        counts = [self._find_history(ancestors, channel).ancestor_count for channel in channels]
        return ancestors[: max(counts, default=0)]

    def _find_history(self, ancestors: list[Record], channel: str) -> _StoredHistory:
        history = _StoredHistory(None, [], 0)
        for ancestor_count, record in enumerate(ancestors, 1):
            writes = [write for write in self.log.get_writes(record) if write.channel == channel]
            history.writes.extend(reversed(writes))
            history.seed = self._find_values(record).get(channel)
            if writes or history.seed:
                history.ancestor_count = ancestor_count
            if history.seed:
                break
        history.writes.reverse()
        return history

    def _find_values(self, record: Record) -> dict[str, Record]:
        return self.log.get_values(record, self.load_value(record["checkpoint"])["channel_versions"])

    def _load_writes(self, writes: list[TaskWrite]) -> list[PendingWrite]:
        return [(write.task_id, write.channel, self.load_value(write.value)) for write in writes]


def get_delta_channels(metadata: Mapping[str, Any]) -> list[str]:
    """Return the channels that LangGraph rebuilds from the ancestors of a checkpoint."""
    return list(metadata.get("counters_since_delta_snapshot") or ())
