"""The index of a thread's records."""

import math
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from langgraph.checkpoint.base import ChannelVersions
from langgraph.checkpoint.serde.base import CipherProtocol

from ._chunks import FORMAT_VERSION, ChunkIndex, Record
from ._copies import SEQUENCE_DENOMINATOR, CopyOrder

# A run that continues from a pruned checkpoint beyond this count fails as after a deletion.
_MAX_PRUNED_ID_COUNT = 1000

# A namespace and a checkpoint ID.
CheckpointKey = tuple[str, str]


@dataclass(slots=True)
class TaskWrite:
    task_path: str
    task_id: str
    write_index: int
    channel: str
    value: Record


class ThreadLog:
    """Only the background loop applies records. Other threads may query it, because a query iterates over a copy."""

    def __init__(self, cipher: CipherProtocol | None) -> None:
        self.chunks = ChunkIndex(cipher)
        # Exceeds the `generation` of every checkpoint.
        self.next_generation = 1
        # The checkpoint with the greatest sequence number, by namespace.
        self.latest_checkpoints: dict[str, Record] = {}
        # The cache of `ThreadReader.find_truncated_channels`. It is replaced when a missing parent is stored.
        self.truncated_channels: dict[CheckpointKey, set[str]] = {}
        self._checkpoints: dict[tuple[str, str], Record] = {}
        self._writes: dict[tuple[str, str], list[Record]] = {}
        self._values: dict[tuple[str, str, Any], Record] = {}
        # The checkpoints and writes by their sequence numbers, which follow the order of the log.
        self._records: dict[float, Record] = {}
        # The sequence numbers of the checkpoints and their parents. Checkpoint IDs come from the workers' clocks, so
        # they define no order. A parent that is stored after its child has a negative one, or one from `_copy_order`.
        self._sequence_numbers: dict[tuple[str, str], float] = {}
        self._copy_order = CopyOrder()
        self._keys_by_namespace: dict[str, list[CheckpointKey]] = {}
        # An ordered set. It distinguishes pruned checkpoints from lost ones.
        self._pruned_ids: dict[str, None] = {}
        self._detached_keys: set[tuple[str, str]] = set()
        self._last_sequence_number = 0
        # Of the last checkpoint.
        self._commit_time: datetime | None = None
        self._last_checkpoint: Record | None = None

    @property
    def checkpoint_count(self) -> int:
        return len(self._checkpoints)

    def apply_record(self, record: Record, commit_time: datetime | None = None) -> bool:
        """Return False if the `formatVersion` or `kind` of `record` is unknown."""
        if record.get("formatVersion") != FORMAT_VERSION:
            return False
        self._last_sequence_number += 1
        match record.get("kind"):
            case "chunks":
                self.chunks.add_record(record)
            case "writes":
                self._writes.setdefault(get_key(record), []).append(record)
                self._records[self._last_sequence_number] = record
            case "checkpoint":
                self._add_checkpoint(record, commit_time)
            case _:
                return False
        return True

    def get_records(self) -> list[Record]:
        """Return the oldest record first."""
        records = self._records.copy()
        return [records[sequence_number] for sequence_number in sorted(records)]

    def export_records(self, records: list[Record]) -> list[Record]:
        """Return a self-contained log: `records`, after the chunks that they use. Other checkpoints become pruned."""
        exported = [{name: value for name, value in record.items() if name != "prunedIds"} for record in records]
        checkpoints = [record for record in exported if record["kind"] == "checkpoint"]
        removed_ids = self._pruned_ids | dict.fromkeys(checkpoint_id for _, checkpoint_id in self._checkpoints)
        for checkpoint in checkpoints:
            removed_ids.pop(checkpoint["checkpointId"], None)
        if checkpoints:
            checkpoints[0]["prunedIds"] = list(removed_ids)[-_MAX_PRUNED_ID_COUNT:]
        values = [value for record in records for value in get_stored_values(record)]
        return self.chunks.export_chunks(values) + exported

    def get_checkpoint(self, namespace: str, checkpoint_id: str) -> Record | None:
        return self._checkpoints.get((namespace, checkpoint_id))

    def get_last_keys(self) -> list[tuple[str, str]]:
        """Return the keys of the root graph's latest checkpoint, and of the last one in any namespace."""
        return [get_key(record) for record in (self.latest_checkpoints.get(""), self._last_checkpoint) if record]

    def get_sequence_number(self, checkpoint: Record) -> float:
        return self._sequence_numbers[get_key(checkpoint)]

    def is_known(self, namespace: str, checkpoint_id: str) -> bool:
        """Report whether a checkpoint belongs to this history, even if it has been pruned."""
        return (namespace, checkpoint_id) in self._checkpoints or checkpoint_id in self._pruned_ids

    def is_referenced(self, namespace: str, checkpoint_id: str) -> bool:
        """Like `is_known`, but a `parentId` suffices. That proves nothing: a caller can name a deleted checkpoint."""
        return (namespace, checkpoint_id) in self._sequence_numbers or checkpoint_id in self._pruned_ids

    def is_detached(self, checkpoint: Record) -> bool:
        """Report whether a checkpoint descends from one that is missing in the middle of the log."""
        return get_key(checkpoint) in self._detached_keys

    def find_checkpoints(self, namespace: str | None, checkpoint_id: str | None) -> list[Record]:
        """Return the newest checkpoint first. None matches every checkpoint."""
        records = [
            record
            for record in self._checkpoints.copy().values()
            if namespace in (None, record["namespace"]) and checkpoint_id in (None, record["checkpointId"])
        ]
        return sorted(records, key=self.get_sequence_number, reverse=True)

    def get_parent(self, record: Record) -> Record | None:
        return self._checkpoints.get((record["namespace"], record.get("parentId", "")))

    def get_ancestors(self, record: Record) -> list[Record]:
        """Return the parent first."""
        chain: dict[str, Record] = {}
        ancestor: Record | None = record
        while ancestor is not None and ancestor["checkpointId"] not in chain:
            chain[ancestor["checkpointId"]] = ancestor
            ancestor = self.get_parent(ancestor)
        return list(chain.values())[1:]

    def has_value(self, namespace: str, channel: str, version: object) -> bool:
        return (namespace, channel, version) in self._values

    def get_values(self, record: Record, versions: ChannelVersions) -> dict[str, Record]:
        """Prefer the values that `record` added, because a caller's versions need not differ between forks."""
        own_entries = {(entry["channel"], entry["version"]): entry for entry in record["values"]}
        entries = (own_entries.get(key) or self._values.get((record["namespace"], *key)) for key in versions.items())
        return {entry["channel"]: entry for entry in entries if entry}

    def get_writes(self, checkpoint_key: CheckpointKey) -> list[TaskWrite]:
        """Return the pending writes of a checkpoint in the order in which LangGraph applies them."""
        writes: dict[tuple[str, int], TaskWrite] = {}
        for record in self._writes.get(checkpoint_key, []).copy():
            for write in record["writes"]:
                key = record["taskId"], write["writeIndex"]
                # A repeated write replaces the first only on a special channel, whose index is negative.
                if write["writeIndex"] < 0 or key not in writes:
                    writes[key] = TaskWrite(record["taskPath"], *key, write["channel"], write["value"])
        return sorted(writes.values(), key=lambda write: (write.task_path, write.task_id, write.write_index))

    def _find_successor_id(self, record: Record, commit_time: datetime | None) -> str:
        other = self.get_checkpoint(record["namespace"], record.get("concurrentId", "")) or {}
        is_earlier = record.get("creationTime", math.inf) < other.get("creationTime", -math.inf)
        # After a leader with a fast clock, the commit times of a session stay constant, and so define no order.
        field = "concurrentId" if is_earlier and commit_time != self._commit_time else "successorId"
        return str(record.get(field, ""))

    def _create_sequence_number(self, record: Record, commit_time: datetime | None) -> float:
        successor_id = self._find_successor_id(record, commit_time)
        successor_number = self._sequence_numbers.get((record["namespace"], successor_id))
        if successor_number is None:
            return self._last_sequence_number
        return successor_number - 1 + self._last_sequence_number / SEQUENCE_DENOMINATOR

    def _add_checkpoint(self, record: Record, commit_time: datetime | None) -> None:
        if commit_time and "age" in record:
            creation_time = int(commit_time.timestamp() * 1000) - record["age"]
            record["creationTime"] = min(record.get("creationTime", creation_time), creation_time)
        namespace, key = record["namespace"], get_key(record)
        is_new = key not in self._checkpoints
        is_missing_parent = is_new and key in self._sequence_numbers
        if is_missing_parent:
            # The parent also precedes the branches that were stored since its first child.
            self._sequence_numbers[key] = -self._last_sequence_number
        sequence_number = self._sequence_numbers.setdefault(key, self._create_sequence_number(record, commit_time))
        self._commit_time = commit_time
        self.next_generation = max(self.next_generation, record.get("generation", 0) + 1)
        for entry in record["values"]:
            self._values[namespace, entry["channel"], entry["version"]] = entry
        self._pruned_ids.update(dict.fromkeys(record.get("prunedIds", ())))
        latest = self.latest_checkpoints.get(namespace)
        if "parentId" in record:
            parent_key = namespace, record["parentId"]
            if not self.is_referenced(*parent_key):
                self._sequence_numbers[parent_key] = -self._last_sequence_number
                if latest:
                    self._detached_keys.add(parent_key)
            if parent_key in self._detached_keys:
                self._detached_keys.add(key)
        self._records[sequence_number] = self._checkpoints[key] = self._last_checkpoint = record
        if is_missing_parent:
            self.truncated_channels = {}
        if is_new:
            self._keys_by_namespace.setdefault(namespace, []).append(key)
            if record.get("mayBeCopy"):
                self._reorder_copies(record)
        latest = self.latest_checkpoints.get(namespace)
        if latest is None or self.get_sequence_number(record) >= self.get_sequence_number(latest):
            self.latest_checkpoints[namespace] = record

    def _reorder_copies(self, record: Record) -> None:
        follows_parent = self.is_known(record["namespace"], record.get("parentId", ""))
        numbers = self._copy_order.add_checkpoint(get_key(record), record, follows_parent, self._last_sequence_number)
        moved_records = {number: self._records.pop(self._sequence_numbers[key]) for key, number in numbers.items()}
        self._records.update(moved_records)
        self._sequence_numbers.update(numbers)
        for key in numbers:
            if self.latest_checkpoints.get(key[0]) is self._checkpoints[key]:
                latest_key = max(self._keys_by_namespace[key[0]], key=self._sequence_numbers.__getitem__)
                self.latest_checkpoints[key[0]] = self._checkpoints[latest_key]


def get_key(record: Record) -> tuple[str, str]:
    return record["namespace"], record["checkpointId"]


def create_record(kind: str, namespace: str, checkpoint_id: str, **fields: object) -> Record:
    """Omit the fields that are None."""
    record = {"formatVersion": FORMAT_VERSION, "kind": kind, "namespace": namespace, "checkpointId": checkpoint_id}
    return record | {name: value for name, value in fields.items() if value is not None}


def get_stored_values(record: Record) -> list[Record]:
    if record["kind"] == "writes":
        return [write["value"] for write in record["writes"]]
    return [record["checkpoint"], record["metadata"], *(entry["value"] for entry in record["values"])]
