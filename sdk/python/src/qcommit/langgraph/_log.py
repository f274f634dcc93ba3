"""The index of a thread's records."""

from dataclasses import dataclass
from typing import Any

from langgraph.checkpoint.base import ChannelVersions
from langgraph.checkpoint.serde.base import CipherProtocol

from ._chunks import FORMAT_VERSION, ChunkIndex, Record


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
        # The checkpoint with the greatest ID, by namespace.
        self.latest_checkpoints: dict[str, Record] = {}
        self._checkpoints: dict[tuple[str, str], Record] = {}
        self._writes: dict[tuple[str, str], list[Record]] = {}
        self._values: dict[tuple[str, str, Any], Record] = {}

    def apply_record(self, record: Record) -> bool:
        """Return False if the `formatVersion` or `kind` of `record` is unknown."""
        if record.get("formatVersion") != FORMAT_VERSION:
            return False
        match record.get("kind"):
            case "chunks":
                self.chunks.add_record(record)
            case "writes":
                self._writes.setdefault(get_key(record), []).append(record)
            case "checkpoint":
                self._add_checkpoint(record)
            case _:
                return False
        return True

    def get_records(self) -> list[Record]:
        writes = [record for records in self._writes.copy().values() for record in records]
        return [*self._checkpoints.copy().values(), *writes]

    def export_records(self, records: list[Record]) -> list[Record]:
        """Return a self-contained log: `records`, after the chunks that they use."""
        values = [value for record in records for value in _get_stored_values(record)]
        return self.chunks.export_chunks(values) + records

    def get_checkpoint(self, namespace: str, checkpoint_id: str | None) -> Record | None:
        """A `checkpoint_id` of None selects the latest checkpoint."""
        if checkpoint_id is None:
            return self.latest_checkpoints.get(namespace)
        return self._checkpoints.get((namespace, checkpoint_id))

    def has_later_checkpoint(self, namespace: str, checkpoint_id: str) -> bool:
        latest = self.latest_checkpoints.get(namespace)
        return latest is not None and latest["checkpointId"] > checkpoint_id

    def is_pruned(self, namespace: str, checkpoint_id: str) -> bool:
        return self.has_later_checkpoint(namespace, checkpoint_id) and not self.get_checkpoint(namespace, checkpoint_id)

    def find_checkpoints(self, namespace: str | None, checkpoint_id: str | None) -> list[Record]:
        """Return the newest checkpoint first. None matches every checkpoint."""
        records = [
            record
            for record in self._checkpoints.copy().values()
            if namespace in (None, record["namespace"]) and checkpoint_id in (None, record["checkpointId"])
        ]
        return sorted(records, key=lambda record: record["checkpointId"], reverse=True)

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
        namespace, checkpoint_id = get_key(record)
        for entry in record["values"]:
            self._values[namespace, entry["channel"], entry["version"]] = entry
        self._checkpoints[namespace, checkpoint_id] = record
        if checkpoint_id >= self.latest_checkpoints.get(namespace, record)["checkpointId"]:
            self.latest_checkpoints[namespace] = record


def get_key(record: Record) -> tuple[str, str]:
    return record["namespace"], record["checkpointId"]


def create_record(kind: str, namespace: str, checkpoint_id: str, **fields: object) -> Record:
    """Omit the fields that are None."""
    record = {"formatVersion": FORMAT_VERSION, "kind": kind, "namespace": namespace, "checkpointId": checkpoint_id}
    return record | {name: value for name, value in fields.items() if value is not None}


def _get_stored_values(record: Record) -> list[Record]:
    if record["kind"] == "writes":
        return [write["value"] for write in record["writes"]]
    return [record["checkpoint"], record["metadata"], *(entry["value"] for entry in record["values"])]
