"""The index of a thread's records."""

from dataclasses import dataclass
from datetime import datetime
from typing import Any

from langgraph.checkpoint.base import ChannelVersions
from langgraph.checkpoint.serde.base import CipherProtocol

from ._chunks import FORMAT_VERSION, ChunkIndex, Record
from ._legacy_order import LoggedCheckpoint, decode_positions
from ._order import CheckpointKey, Position, create_position
from ._overlap import is_created_before, set_creation_time

# Release 0.4.0 takes the order of checkpoints from the log. It refuses this version, which marks another order.
UNORDERED_FORMAT_VERSION = 3
# A run that continues from a pruned checkpoint beyond this count fails as after a deletion.
_MAX_PRUNED_ID_COUNT = 1000
# An export computes `prunedIds` again, and its `follows` replaces the other fields.
_UNEXPORTED_FIELDS = {"concurrentId", "listedAfter", "mayBeCopy", "prunedIds", "successorId"}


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
        # The greatest position in any namespace.
        self.last_position: Position = ()
        # Exceeds the `generation` of every checkpoint.
        self.next_generation = 1
        # The checkpoint with the greatest position, by namespace.
        self.latest_checkpoints: dict[str, Record] = {}
        # The cache of `ThreadReader.find_truncated_channels`. It is replaced when a missing parent is stored.
        self.truncated_channels: dict[CheckpointKey, set[str]] = {}
        self._checkpoints: dict[tuple[str, str], Record] = {}
        self._writes: dict[tuple[str, str], list[Record]] = {}
        self._values: dict[tuple[str, str, Any], Record] = {}
        self._positions: dict[CheckpointKey, Position] = {}
        self._parent_keys: set[CheckpointKey] = set()
        # The checkpoints and writes, in the order of the log.
        self._records: list[Record] = []
        self._logged_checkpoints: list[LoggedCheckpoint] = []
        # The number of `_logged_checkpoints` up to the last one without `follows`, until `finish_batch` decodes them.
        self._undecoded_count = 0
        # An ordered set. It distinguishes pruned checkpoints from lost ones.
        self._pruned_ids: dict[str, None] = {}
        self._detached_keys: set[tuple[str, str]] = set()
        self._record_count = 0
        self._last_checkpoint: Record | None = None

    @property
    def checkpoint_count(self) -> int:
        return len(self._checkpoints)

    def apply_record(self, record: Record, commit_time: datetime) -> bool:
        """Return False if the `formatVersion` or `kind` of `record` is unknown. Call `finish_batch` afterwards."""
        if record.get("formatVersion") not in (FORMAT_VERSION, UNORDERED_FORMAT_VERSION):
            return False
        self._record_count += 1
        match record.get("kind"):
            case "chunks":
                self.chunks.add_record(record)
            case "writes":
                self._writes.setdefault(get_key(record), []).append(record)
                self._records.append(record)
            case "checkpoint":
                self._add_checkpoint(record, commit_time)
            case _:
                return False
        return True

    def finish_batch(self) -> None:
        """Decode the positions of the checkpoints without `follows`, which can depend on later records."""
        count, self._undecoded_count = self._undecoded_count, 0
        if count == 0:
            return
        self._positions = self._positions | decode_positions(self._logged_checkpoints[:count])
        self.latest_checkpoints = {record["namespace"]: record for record in self.find_checkpoints(None, None)[::-1]}
        self.last_position = max(self._positions.values())

    def get_records(self) -> list[Record]:
        """Return the writes, and the last record of each checkpoint, in the order of the log."""
        records = self._records.copy()
        return [entry for entry in records if entry["kind"] == "writes" or entry is self._checkpoints[get_key(entry)]]

    def export_records(self, records: list[Record]) -> list[Record]:
        """Return a self-contained log: `records`, after the chunks that they use. Other checkpoints become pruned."""
        # An earlier SDK takes the order of the checkpoints from the log.
        checkpoints: list[Record] = [
            {name: value for name, value in record.items() if name not in _UNEXPORTED_FIELDS}
            | {"formatVersion": FORMAT_VERSION, "follows": self.get_position(record)[:-1]}
            for record in sorted((entry for entry in records if entry["kind"] == "checkpoint"), key=self.get_position)
        ]
        removed_ids = self._pruned_ids | dict.fromkeys(checkpoint_id for _, checkpoint_id in self._checkpoints)
        for checkpoint in checkpoints:
            removed_ids.pop(checkpoint["checkpointId"], None)
        if checkpoints:
            checkpoints[0]["prunedIds"] = list(removed_ids)[-_MAX_PRUNED_ID_COUNT:]
        writes = [record for record in records if record["kind"] == "writes"]
        values = [value for record in records for value in get_stored_values(record)]
        return self.chunks.export_chunks(values) + checkpoints + writes

    def get_checkpoint(self, namespace: str, checkpoint_id: str) -> Record | None:
        return self._checkpoints.get((namespace, checkpoint_id))

    def get_last_keys(self) -> list[tuple[str, str]]:
        """Return the keys of the root graph's latest checkpoint, and of the last one in any namespace."""
        return [get_key(record) for record in (self.latest_checkpoints.get(""), self._last_checkpoint) if record]

    def get_position(self, checkpoint: Record) -> Position:
        return self._positions[get_key(checkpoint)]

    def is_known(self, namespace: str, checkpoint_id: str) -> bool:
        """Report whether a checkpoint belongs to this history, even if it has been pruned."""
        return (namespace, checkpoint_id) in self._checkpoints or checkpoint_id in self._pruned_ids

    def is_referenced(self, namespace: str, checkpoint_id: str) -> bool:
        """Like `is_known`, but a `parentId` suffices. That proves nothing: a caller can name a deleted checkpoint."""
        return (namespace, checkpoint_id) in self._parent_keys or self.is_known(namespace, checkpoint_id)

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
        return sorted(records, key=self.get_position, reverse=True)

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

    def _order_by_creation(self, record: Record, concurrent: Record, commit_time: datetime) -> None:
        """Move the one of two checkpoints that was created later after the other."""
        self.finish_batch()
        is_earlier = is_created_before(record, concurrent, commit_time != self._logged_checkpoints[-1].commit_time)
        later = concurrent if is_earlier else record
        position = create_position(max(map(self.get_position, (record, concurrent))), later["checkpointId"])
        self._positions[get_key(later)] = position
        self.last_position = max(self.last_position, position)

    def _add_checkpoint(self, record: Record, commit_time: datetime) -> None:
        namespace, key = record["namespace"], get_key(record)
        is_missing_parent = key not in self._checkpoints and key in self._parent_keys
        set_creation_time(record, commit_time)
        self.next_generation = max(self.next_generation, record.get("generation", 0) + 1)
        if key not in self._positions:
            self._positions[key] = (*record.get("follows", ()), record["checkpointId"])
            if "follows" in record and (concurrent := self.get_checkpoint(namespace, record.get("concurrentId", ""))):
                self._order_by_creation(record, concurrent, commit_time)
        position = self._positions[key]
        self._logged_checkpoints.append(LoggedCheckpoint(record, self._record_count, commit_time))
        if "follows" not in record:
            self._undecoded_count = len(self._logged_checkpoints)
        for entry in record["values"]:
            self._values[namespace, entry["channel"], entry["version"]] = entry
        self._pruned_ids.update(dict.fromkeys(record.get("prunedIds", ())))
        latest = self.latest_checkpoints.get(namespace)
        if "parentId" in record:
            parent_key = namespace, record["parentId"]
            if latest and not self.is_referenced(*parent_key):
                self._detached_keys.add(parent_key)
            self._parent_keys.add(parent_key)
            if parent_key in self._detached_keys:
                self._detached_keys.add(key)
        self._checkpoints[key] = self._last_checkpoint = record
        self._records.append(record)
        if is_missing_parent:
            self.truncated_channels = {}
        self.last_position = max(self.last_position, position)
        if latest is None or position >= self.get_position(latest):
            self.latest_checkpoints[namespace] = record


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
