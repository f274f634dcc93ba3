"""Copies of a thread by `list`, `put` and `put_writes`."""

import pytest
from langgraph.checkpoint.base import empty_checkpoint

import qcommit
from qcommit.langgraph import QCommitSaver

CONFIG = {"configurable": {"thread_id": "thread"}}
for_each_order = pytest.mark.parametrize("order_entries", [list, reversed])


@pytest.fixture
def savers(endpoints, session_id):
    with qcommit.Client(endpoints) as client:
        yield [QCommitSaver(client, prefix=f"{session_id}/{name}/") for name in ("source", "target")]


def store_steps(saver, config, steps):
    """`files` has a snapshot at step 1, and `texts` at step 4. Both have a write at each step."""
    for step in steps:
        versions = {"files": step, "texts": step} if step else {}
        values = {1: {"files": "snapshot"}, 4: {"texts": "snapshot"}}.get(step, {})
        metadata = {"counters_since_delta_snapshot": dict.fromkeys(versions.keys() - values.keys(), (1, 1))}
        checkpoint = empty_checkpoint() | {"channel_versions": versions, "channel_values": values}
        config = saver.put(config, checkpoint, metadata, versions)
        saver.put_writes(config, [("files", checkpoint["id"]), ("texts", checkpoint["id"])], "task")
    return config


def copy_entries(target, entries):
    for entry in entries:
        versions = entry.checkpoint["channel_versions"]
        config = target.put(entry.parent_config or CONFIG, entry.checkpoint, entry.metadata, versions)
        target.put_writes(config, [write[1:] for write in entry.pending_writes], "task")


def read_thread(saver):
    histories = saver.get_delta_channel_history(config=CONFIG, channels=["files", "texts"])
    return histories, [entry.config for entry in saver.list(CONFIG)]


@for_each_order
def test_copies_a_forked_thread(savers, order_entries):
    source, target = savers
    fork_config = store_steps(source, CONFIG, range(2))
    for steps in ([2, 3], [2], [2, 3]):
        store_steps(source, fork_config, steps)
    copy_entries(target, order_entries(list(source.list(CONFIG))))
    assert read_thread(target) == read_thread(source)
    for saver in savers:
        saver.prune(["thread"])
    assert read_thread(target) == read_thread(source)


@for_each_order
def test_copies_a_pruned_thread_with_two_delta_channels(savers, order_entries):
    source, target = savers
    store_steps(source, CONFIG, range(6))
    source.prune(["thread"])
    copy_entries(target, order_entries(list(source.list(CONFIG))))
    assert read_thread(target) == read_thread(source)


@pytest.mark.parametrize("resume_index", [0, 2])
def test_completes_a_partial_copy_that_was_listed(savers, resume_index):
    source, target = savers
    store_steps(source, CONFIG, range(4))
    entries = list(source.list(CONFIG))
    copy_entries(target, entries[:2])
    assert len(list(target.list({"configurable": {"thread_id": "thread", "checkpoint_ns": ""}}))) == 1
    copy_entries(target, entries[resume_index:])
    assert read_thread(target) == read_thread(source)


def test_refuses_a_new_child_of_a_deleted_checkpoint(savers):
    """It has all its values, as a copy does, but may be a late write to the deleted thread."""
    _, saver = savers
    config = store_steps(saver, CONFIG, range(2))
    saver.delete_thread("thread")
    with pytest.raises(qcommit.HistoryChangedError, match="the thread was deleted"):
        store_steps(saver, config, [2])
    assert saver.get_tuple(CONFIG) is None


@for_each_order
@pytest.mark.parametrize("is_interrupted_copy", [False, True])
def test_copies_to_a_deleted_thread(savers, is_interrupted_copy, order_entries):
    source, target = savers
    store_steps(source, CONFIG, range(5))
    entries = list(source.list(CONFIG))
    if is_interrupted_copy:
        copy_entries(target, entries[:3])
    else:
        store_steps(target, CONFIG, range(2))
    target.delete_thread("thread")
    copy_entries(target, order_entries(entries))
    assert read_thread(target) == read_thread(source)
