"""The fields by which a worker of release 0.4.0 orders a shared thread, or refuses it."""

import json

import pytest
from langgraph.checkpoint.base import empty_checkpoint
from test_langgraph_clocks import CONFIG, copy_thread, create_graph, list_ids, store_checkpoints

import qcommit
from qcommit.langgraph import QCommitSaver


@pytest.fixture
def create_thread(endpoints, session_id):
    def create_saver(name):
        prefix = f"{session_id}/{name}/"

        def read_fields(field_name):
            records = map(json.loads, client.read(f"{prefix}thread/log").messages)
            return [record.get(field_name) for record in records if record["kind"] == "checkpoint"]

        return QCommitSaver(client, prefix=prefix), read_fields

    with qcommit.Client(endpoints) as client:
        yield create_saver


@pytest.mark.parametrize(("order_entries", "expected_versions"), [(list, {2, 3}), (reversed, {2})])
def test_only_an_unordered_log_has_format_version_3(create_thread, order_entries, expected_versions):
    (source, read_source_fields), (target, read_target_fields) = map(create_thread, ("source", "target"))
    graph = create_graph(source)
    graph.invoke({"history": ["first"]}, CONFIG, durability="sync")
    fork_config = graph.get_state(CONFIG).config
    for text in ("abandoned", "edited"):
        graph.invoke({"history": [text]}, fork_config, durability="exit")
    graph.update_state(fork_config, {"history": ["updated"]})
    assert set(read_source_fields("formatVersion")) == {2}
    assert set(read_source_fields("generation")) == {1, 2, 3, 4}
    copy_thread(source, target, order_entries, is_serialized=True)
    assert set(read_target_fields("formatVersion")) == expected_versions
    assert list_ids(target) == list_ids(source)
    for saver in (source, target):
        saver.prune(["thread"])
    assert set(read_target_fields("formatVersion")) == {2}
    assert read_source_fields("generation")[-1] == 4


def test_a_late_parent_with_a_greater_id_has_format_version_3(create_thread):
    saver, read_fields = create_thread("source")
    store_checkpoints(saver, {"1": "2", "2": None})
    assert read_fields("formatVersion") == [2, 3]


def test_an_overtaken_run_names_its_successor(create_thread):
    saver, read_fields = create_thread("source")
    put_checkpoint, successor_ids = saver.put, []

    def put_after_another_writer(*arguments):
        if not successor_ids:
            successor_ids.append(put_checkpoint(CONFIG, empty_checkpoint(), {}, {})["configurable"]["checkpoint_id"])
        return put_checkpoint(*arguments)

    saver.put = put_after_another_writer
    create_graph(saver).invoke({"history": ["first"]}, CONFIG)
    assert read_fields("successorId")[1] == successor_ids[0]
    assert set(read_fields("formatVersion")) == {2}
