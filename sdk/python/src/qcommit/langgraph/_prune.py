"""Selects the records that a prune keeps."""

from ._chunks import Record
from ._log import get_key, get_stored_values
from ._reader import CheckpointFilter, ThreadReader, is_stateful_subgraph


def select_latest_records(reader: ThreadReader) -> list[Record]:
    """Return each namespace's latest checkpoint, and those that a replay of the root graph's latest one loads.

    They come with the ancestors that their delta channels need, and with the writes of all these.
    """
    log = reader.log
    root = reader.find_checkpoint("")
    checkpoints = {
        get_key(record): record | {"values": list(reader.find_values(record).values())}
        for latest in filter(None, map(reader.find_checkpoint, log.latest_checkpoints))
        for selected in [latest, *_find_replay_checkpoints(reader, root, latest)]
        for record in [selected, *reader.find_delta_ancestors(selected)]
    }
    records = []
    namespaces_past_latest = set()
    for record in log.get_records():
        namespace = record["namespace"]
        if record is log.latest_checkpoints.get(namespace):
            namespaces_past_latest.add(namespace)
        if get_key(record) in checkpoints:
            records.append(record if record["kind"] == "writes" else checkpoints[get_key(record)])
        elif _may_get_checkpoint(reader, record, namespace in namespaces_past_latest):
            records.append(record)
    return records


def _find_replay_checkpoints(reader: ThreadReader, root: Record | None, latest: Record) -> list[Record]:
    """A replay starts the subgraph of `latest` from its last checkpoint before `root`, or before an update's parent.

    The next checkpoint and its parent show `ThreadReader.check_replay` that no later one is missing.
    """
    if root is None or not is_stateful_subgraph(latest["namespace"]):
        return []

    def select_boundary(is_before: CheckpointFilter) -> list[Record | None]:
        previous, following = reader.find_boundary(latest["namespace"], is_before)
        return [previous, following, reader.log.get_parent(following)] if following else []

    selected = select_boundary(lambda record: reader.is_before(record, root))
    has_base = reader.load_value(root["metadata"]).get("source") in ("update", "fork")
    # With durability "exit", the replay of an interrupted call is also bounded by the parent.
    if "parentId" in root and (has_base or selected):
        boundary = select_boundary(reader.create_before_filter(root["parentId"]))
        if boundary and (has_base or boundary != selected):
            selected += [reader.log.get_parent(root), *boundary]
    # A running root graph may not have stored the checkpoint under which the subgraph runs.
    root_id = reader.get_enclosing_id(latest, "")
    is_unstored = root_id and not reader.log.is_known("", root_id)
    if is_unstored and (root_id > root["checkpointId"] or not reader.is_before(latest, root)):
        selected += select_boundary(lambda record: reader.get_enclosing_id(record, "") != root_id)
    return list(filter(None, selected))


def _may_get_checkpoint(reader: ThreadReader, writes: Record, follows_latest: bool) -> bool:
    """A running graph can store writes before their checkpoint.

    They are those of a crashed run only if the latest checkpoint is later both in the log and by its ID. If that run
    is alive, its checkpoint is refused.
    """
    if reader.log.is_referenced(*get_key(writes)) or not reader.has_chunks(get_stored_values(writes)):
        return False
    latest = reader.log.latest_checkpoints.get(writes["namespace"])
    return follows_latest or latest is None or writes["checkpointId"] > latest["checkpointId"]
