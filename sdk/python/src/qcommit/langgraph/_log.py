"""The index of a thread's records."""

from dataclasses import dataclass
from typing import Any

from langgraph.checkpoint.base import ChannelVersions
from langgraph.checkpoint.serde.base import CipherProtocol

from ._chunks import FORMAT_VERSION, ChunkIndex, Record

# A run that continues from a pruned checkpoint beyond this count fails as after a deletion.
_MAX_PRUNED_ID_COUNT = 1000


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
        # The checkpoint with the greatest sequence number, by namespace.
        self.latest_checkpoints: dict[str, Record] = {}
        self._checkpoints: dict[tuple[str, str], Record] = {}
        self._writes: dict[tuple[str, str], list[Record]] = {}
        self._values: dict[tuple[str, str, Any], Record] = {}
        # The checkpoints and writes by their sequence numbers, which follow the order of the log.
        self._records: dict[int, Record] = {}
        # The sequence numbers of the checkpoints and their parents. Checkpoint IDs come from the workers' clocks, so
        # they define no order. A parent that is stored after its child, as by a copy of a listing, has a negative one.
        self._sequence_numbers: dict[tuple[str, str], int] = {}
        # An ordered set. It distinguishes pruned checkpoints from lost ones.
        self._pruned_ids: dict[str, None] = {}
        self._detached_keys: set[tuple[str, str]] = set()
        self._last_sequence_number = 0
        self._last_checkpoint: Record | None = None

    @property
    def checkpoint_count(self) -> int:
        return len(self._checkpoints)

    def apply_record(self, record: Record) -> bool:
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
                self._add_checkpoint(record)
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

    def get_sequence_number(self, checkpoint: Record) -> int:
        return self._sequence_numbers[get_key(checkpoint)]

    def is_known(self, namespace: str, checkpoint_id: str) -> bool:
        """Report whether a checkpoint belongs to this history, even if it has been pruned."""
        return (namespace, checkpoint_id) in self._sequence_numbers or checkpoint_id in self._pruned_ids

    def is_pruned(self, namespace: str, checkpoint_id: str) -> bool:
        return self.is_known(namespace, checkpoint_id) and not self.get_checkpoint(namespace, checkpoint_id)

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

    def get_ancestors(self, record: Record) -> list[Record]:
        """Return the parent first."""
        chain: dict[str, Record] = {}
        ancestor: Record | None = record
        while ancestor is not None and ancestor["checkpointId"] not in chain:
            chain[ancestor["checkpointId"]] = ancestor
            ancestor = self._checkpoints.get((record["namespace"], ancestor.get("parentId", "")))
        return list(chain.values())[1:]

    def has_value(self, namespace: str, channel: str, version: object) -> bool:
        return (namespace, channel, version) in self._values

    def get_values(self, record: Record, versions: ChannelVersions) -> dict[str, Record]:
        """Prefer the values that `record` added, because a caller's versions need not differ between forks."""
        own_entries = {(entry["channel"], entry["version"]): entry for entry in record["values"]}
        entries = (own_entries.get(key) or self._values.get((record["namespace"], *key)) for key in versions.items())
        return {entry["channel"]: entry for entry in entries if entry}

    def get_writes(self, checkpoint: Record) -> list[TaskWrite]:
        """Return the pending writes of `checkpoint` in the order in which LangGraph applies them."""
        writes: dict[tuple[str, int], TaskWrite] = {}
        for record in self._writes.get(get_key(checkpoint), []).copy():
            for write in record["writes"]:
                key = record["taskId"], write["writeIndex"]
                # A repeated write replaces the first only on a special channel, whose index is negative.
                if write["writeIndex"] < 0 or key not in writes:
                    writes[key] = TaskWrite(record["taskPath"], *key, write["channel"], write["value"])
        return sorted(writes.values(), key=lambda write: (write.task_path, write.task_id, write.write_index))

    def _add_checkpoint(self, record: Record) -> None:
        namespace, key = record["namespace"], get_key(record)
        sequence_number = self._sequence_numbers.setdefault(key, self._last_sequence_number)
        for entry in record["values"]:
            self._values[namespace, entry["channel"], entry["version"]] = entry
        self._pruned_ids.update(dict.fromkeys(record.get("prunedIds", ())))
        latest = self.latest_checkpoints.get(namespace)
        if "parentId" in record:
            parent_key = namespace, record["parentId"]
            if not self.is_known(*parent_key):
                self._sequence_numbers[parent_key] = -self._last_sequence_number
                if latest:
                    self._detached_keys.add(parent_key)
            if parent_key in self._detached_keys:
                self._detached_keys.add(key)
        self._records[sequence_number] = self._checkpoints[key] = self._last_checkpoint = record
        if latest is None or sequence_number >= self.get_sequence_number(latest):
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
