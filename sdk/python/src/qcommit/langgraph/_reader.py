"""Builds LangGraph's objects from the log of a thread."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from langgraph.checkpoint.base import CheckpointTuple, PendingWrite
from langgraph.checkpoint.serde.base import SerializerProtocol

from ._arguments import create_config
from ._chunks import Record
from ._log import TaskWrite, ThreadLog, get_key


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
            for latest in self.log.latest_checkpoints.values()
            for record in [latest, *self._find_delta_ancestors(latest)]
        }
        # A running graph can store writes before their checkpoint.
        writes = [
            record
            for record in self.log.get_records()
            if record["kind"] == "writes"
            and (get_key(record) in checkpoints or not self.log.has_later_checkpoint(*get_key(record)))
        ]
        return [*reversed(checkpoints.values()), *writes]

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
