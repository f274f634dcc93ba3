"""Builds LangGraph's objects from the log of a thread."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from langgraph.checkpoint.base import ChannelVersions, CheckpointTuple, PendingWrite
from langgraph.checkpoint.serde.base import SerializerProtocol

from .._errors import HistoryChangedError
from ._arguments import create_config
from ._chunks import Record
from ._log import TaskWrite, ThreadLog, get_key
from ._order import FOLLOWS_FIELD
from ._versions import add_padding, convert_versions

CheckpointFilter = Callable[[Record], bool]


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
            record = self.log.get_checkpoint(namespace, checkpoint_id)
            return record if record and not self._is_truncated_ancestor(record) else None
        latest = self.log.latest_checkpoints.get(namespace)
        if latest is None or self._check_completeness(latest, set()):
            return latest
        return next(self.list_checkpoints(namespace, None, None), None)

    def list_checkpoints(
        self, namespace: str | None, checkpoint_id: str | None, before_id: str | None
    ) -> Iterator[Record]:
        """Yield the complete checkpoints, newest first. None matches every checkpoint.

        Without a `namespace`, include the truncated ancestors, which a copy of the thread needs. LangGraph passes a
        namespace whenever it loads the state of the listed checkpoints.
        """
        is_before = None if before_id is None else self.create_before_filter(before_id)
        damaged_channels: set[str] = set()
        for record in filter(is_before, self.log.find_checkpoints(namespace, checkpoint_id)):
            is_complete = self._check_completeness(record, damaged_channels)
            if is_complete and (namespace is None or not self._is_truncated_ancestor(record)):
                yield record

    def create_before_filter(self, before_id: str) -> CheckpointFilter:
        bounds = self.log.find_checkpoints(None, before_id)
        # Only its ID relates a checkpoint of another thread, or a pruned one, to this log.
        return lambda record: self.is_before(record, bounds[0]) if bounds else record["checkpointId"] < before_id

    def find_boundary(self, namespace: str, is_before: CheckpointFilter) -> tuple[Record | None, Record | None]:
        """Return the newest checkpoint of `namespace` for which `is_before` holds, and the next newer one."""
        following = None
        for record in self.list_checkpoints(namespace, None, None):
            if is_before(record):
                return record, following
            following = record
        return None, following

    def check_replay(self, namespace: str, before_id: str) -> None:
        """Raise `HistoryChangedError` if the last checkpoint of a subgraph before `before_id` may have been pruned."""
        if not is_stateful_subgraph(namespace):
            return
        _, following = self.find_boundary(namespace, self.create_before_filter(before_id))
        if following and "parentId" in following and not self.find_checkpoint(namespace, following["parentId"]):
            raise HistoryChangedError(f"the state of subgraph {namespace!r} before checkpoint {before_id} was pruned")

    def find_truncated_channels(self, record: Record, channels: Sequence[str]) -> set[str]:
        """Return the `channels` whose history at `record` leads to a missing ancestor."""
        if not channels:
            return set()
        cache = self.log.truncated_channels
        truncated: set[str] | None = None
        chain: dict[str, Record] = {}
        entry: Record | None = record
        while entry is not None and entry["checkpointId"] not in chain:
            truncated = cache.get(get_key(entry)) if "parentId" in entry else set()
            if truncated is not None:
                break
            chain[entry["checkpointId"]] = entry
            entry = self.log.get_parent(entry)
        for entry in reversed(chain.values()):
            if truncated is None:
                truncated = self._find_unresolved_channels(entry)
            elif truncated:
                truncated = truncated & self._find_unresolved_channels(entry)
            cache[get_key(entry)] = truncated
        return set(channels).intersection(truncated or ())

    def load_tuple(self, thread_id: str, record: Record) -> CheckpointTuple:
        checkpoint = self.load_value(record["checkpoint"])
        entries = self.log.get_values(record, checkpoint["channel_versions"])
        checkpoint["channel_values"] = {channel: self.load_value(entry["value"]) for channel, entry in entries.items()}
        if follows := self.log.get_position(record)[:-1]:
            checkpoint[FOLLOWS_FIELD] = list(follows)
        parent_id = record.get("parentId")
        return CheckpointTuple(
            config=create_config(thread_id, *get_key(record)),
            checkpoint=convert_versions(checkpoint, add_padding),
            metadata=self.load_value(record["metadata"]),
            parent_config=create_config(thread_id, record["namespace"], parent_id) if parent_id else None,
            pending_writes=self._load_writes(self.log.get_writes(get_key(record))),
        )

    def load_delta_histories(self, record: Record | None, channels: Sequence[str]) -> dict[str, Any]:
        if record and (truncated := self.find_truncated_channels(record, channels)):
            raise HistoryChangedError(
                f"the history of channel {min(truncated)!r} before checkpoint {record['checkpointId']} was pruned"
            )
        ancestors = self.log.get_ancestors(record) if record else []
        return {channel: self._load_delta_history(ancestors, channel) for channel in channels}

    def _load_delta_history(self, ancestors: list[Record], channel: str) -> dict[str, Any]:
        history = self._find_history(ancestors, channel)
        seed_field = {"seed": self.load_value(history.seed["value"])} if history.seed else {}
        return {"writes": self._load_writes(history.writes), **seed_field}

    def is_before(self, record: Record, bound: Record) -> bool:
        bound = self.log.get_checkpoint(record["namespace"], bound["checkpointId"]) or bound
        return self.log.get_position(record) < self.log.get_position(bound)

    def get_enclosing_id(self, record: Record, namespace: str) -> str:
        return get_enclosing_ids(self.load_value(record["metadata"])).get(namespace, "")

    def _is_truncated_ancestor(self, record: Record) -> bool:
        """Report whether a prune kept `record` for one delta channel of a descendant, but removed another's history.

        It then counts as pruned. A latest checkpoint never does, because its thread would appear to be empty.
        """
        if record is self.log.latest_checkpoints.get(record["namespace"]):
            return False
        return bool(self.find_truncated_channels(record, get_delta_channels(self.load_value(record["metadata"]))))

    def _find_unresolved_channels(self, record: Record) -> set[str]:
        """Return the written channels for which `record` has no value. A delta channel among them needs the parent."""
        versions = self.load_value(record["checkpoint"])["channel_versions"]
        written_channels = get_written_channels(versions, self.load_value(record["metadata"]))
        return written_channels.difference(self.log.get_values(record, versions))

    def _check_completeness(self, record: Record, damaged_channels: set[str]) -> bool:
        """Report whether the log has all that `record` refers to. SDK 0.1.0 could refer to what a restore had lost.

        A lost value looks like an empty channel. So this adds the channels that lack a chunk to `damaged_channels`,
        and an earlier checkpoint after the same gap in the log is incomplete if it has no value for one of them.
        """
        if not self.has_chunks([record["checkpoint"], record["metadata"]]):
            return False
        versions = self.load_value(record["checkpoint"])["channel_versions"]
        entries = self.log.get_values(record, versions)
        own_damaged_channels = {channel for channel, entry in entries.items() if not self.has_chunks([entry["value"]])}
        damaged_channels |= own_damaged_channels
        if own_damaged_channels or not self._has_complete_writes(record):
            return False
        if not self.log.is_detached(record):
            return True
        if damaged_channels & (versions.keys() - entries.keys()):
            return False
        has_deltas = bool(get_delta_channels(self.load_value(record["metadata"])))
        return not has_deltas or all(map(self._has_complete_writes, self.find_delta_ancestors(record)))

    def _has_complete_writes(self, checkpoint: Record) -> bool:
        return self.has_chunks(write.value for write in self.log.get_writes(get_key(checkpoint)))

    def has_chunks(self, values: Iterable[Record]) -> bool:
        return all(map(self.log.chunks.has_chunks, values))

    def find_delta_ancestors(self, record: Record) -> list[Record]:
        ancestors = self.log.get_ancestors(record)
        channels: set[str] = set()
        for checkpoint in [record, *ancestors]:
            channels.update(get_delta_channels(self.load_value(checkpoint["metadata"])))
        channels.difference_update(self.find_values(record))
        histories = {channel: self._find_history(ancestors, channel) for channel in channels}
        count = max((history.ancestor_count for history in histories.values()), default=0)
        # The oldest one must show that a channel without a snapshot has no earlier write.
        unseeded_channels = {channel for channel, history in histories.items() if not history.seed}
        chain = [record, *ancestors]
        while count < len(ancestors) and unseeded_channels & self._find_unresolved_channels(chain[count]):
            count += 1
        return ancestors[:count]

    def _find_history(self, ancestors: list[Record], channel: str) -> _StoredHistory:
        history = _StoredHistory(None, [], 0)
        for ancestor_count, record in enumerate(ancestors, 1):
            writes = [write for write in self.log.get_writes(get_key(record)) if write.channel == channel]
            history.writes.extend(reversed(writes))
            history.seed = self.find_values(record).get(channel)
            if writes or history.seed:
                history.ancestor_count = ancestor_count
            if history.seed:
                break
        history.writes.reverse()
        return history

    def find_values(self, record: Record) -> dict[str, Record]:
        return self.log.get_values(record, self.load_value(record["checkpoint"])["channel_versions"])

    def _load_writes(self, writes: list[TaskWrite]) -> list[PendingWrite]:
        return [(write.task_id, write.channel, self.load_value(write.value)) for write in writes]


def get_delta_channels(metadata: Mapping[str, Any]) -> list[str]:
    """Return the channels that LangGraph rebuilds from the ancestors of a checkpoint."""
    return list(metadata.get("counters_since_delta_snapshot") or ())


def get_written_channels(versions: ChannelVersions, metadata: Mapping[str, Any]) -> set[str]:
    """Return the channels that were written before a checkpoint."""
    counters = metadata.get("counters_since_delta_snapshot") or {}
    return {*versions, *(channel for channel, (update_count, _) in counters.items() if update_count > 0)}


def get_enclosing_ids(metadata: Mapping[str, Any]) -> dict[str, str]:
    """Return the checkpoints under which a subgraph ran, by namespace. An update or a fork only copies `parents`."""
    return {} if metadata.get("source") in ("update", "fork") else metadata.get("parents") or {}


def is_stateful_subgraph(namespace: str) -> bool:
    """Report whether a subgraph keeps its state between invocations. The namespace of any other has a task ID."""
    return namespace != "" and ":" not in namespace
