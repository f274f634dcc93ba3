"""A run gets its whole history or fails, whatever a prune, a deletion or a restore has removed."""

import contextvars
import json
import operator
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, TypedDict

import pytest
from langgraph.checkpoint.base import empty_checkpoint
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt

import qcommit
from qcommit.langgraph import QCommitSaver, _session


class ListState(TypedDict):
    texts: Annotated[list, operator.add]


class QuestionState(TypedDict):
    question: str
    answer: list


class AgentState(QuestionState):
    memory: Annotated[list, operator.add]


@pytest.fixture
def client(endpoints):
    with qcommit.Client(endpoints) as client:
        yield client


@pytest.fixture
def saver(client):
    return QCommitSaver(client)


@pytest.fixture
def config(session_id):
    return {"configurable": {"thread_id": session_id}}


def create_graph(checkpointer, before_reply=lambda: None):
    def create_reply(state):
        before_reply()
        return {"texts": [f"re {state['texts'][-1]}"]}

    return StateGraph(ListState).add_node("model", create_reply).add_edge(START, "model").compile(checkpointer)


def create_agent_graph(checkpointer):
    """Its subgraph answers with the earlier questions, and interrupts at the question "pay"."""

    def create_answer(state):
        if state["question"] == "pay":
            interrupt("approve?")
        return {"memory": [state["question"]], "answer": state["memory"]}

    agent = StateGraph(AgentState).add_node("model", create_answer).add_edge(START, "model").compile(True)
    return StateGraph(QuestionState).add_node("agent", agent).add_edge(START, "agent").compile(checkpointer)


@pytest.mark.parametrize("durability", ["async", "exit"])
@pytest.mark.parametrize("updates_state", [False, True])
def test_replays_a_pruned_subgraph_from_its_state(saver, session_id, config, durability, updates_state):
    graph = create_agent_graph(saver)
    for question in ("1", "2", "pay"):
        graph.invoke({"question": question}, config, durability=durability)
    saver.prune([session_id])
    if updates_state:
        graph.update_state(config, {"question": "3"}, START)
        saver.prune([session_id])
    graph_input = None if updates_state else Command(resume="yes")
    assert graph.invoke(graph_input, graph.get_state(config).config)["answer"] == ["1", "2"]


def test_keeps_the_subgraph_state_before_the_parent_of_an_interrupted_call(saver, session_id, config):
    graph = create_agent_graph(saver)
    graph.invoke({"question": "1"}, config)
    agent_config = {"configurable": {"thread_id": session_id, "checkpoint_ns": "agent"}}
    expected_config = saver.get_tuple(agent_config).config
    graph.update_state(agent_config, {"memory": ["later"]}, "model")
    graph.invoke({"question": "pay"}, config, durability="exit")
    saver.prune([session_id])
    entries = saver.list(agent_config, before=saver.get_tuple(config).parent_config)
    assert [entry.config for entry in entries] == [expected_config]


def test_fails_a_replay_whose_subgraph_state_is_pruned_after_its_start(saver, session_id, config):
    graph = create_agent_graph(saver)
    for question in ("1", "pay"):
        graph.invoke({"question": question}, config)
    updated_config = graph.update_state(config, {"question": "2"}, START)
    graph.invoke({"question": "3"}, config)
    list_tuples = saver.list
    saver.list = lambda *args, **kwargs: saver.prune([session_id]) or list_tuples(*args, **kwargs)
    with pytest.raises(qcommit.HistoryChangedError, match="the state of subgraph 'agent'"):
        graph.invoke(None, updated_config)


def test_orders_the_update_of_a_subgraph_after_the_earlier_root_checkpoints(saver, session_id, config):
    graph = create_agent_graph(saver)
    graph.invoke({"question": "1"}, config)
    agent_config = {"configurable": {"thread_id": session_id, "checkpoint_ns": "agent"}}
    expected_config = saver.get_tuple(agent_config).config
    graph.update_state(agent_config, {"memory": ["later"]}, "model")
    assert next(saver.list(agent_config, before=graph.get_state(config).config)).config == expected_config


def test_refuses_a_pruned_checkpoint(saver, session_id, config):
    graph = create_graph(saver)
    graph.invoke({"texts": ["1"]}, config)
    pruned_config = graph.get_state(config).config
    expected = graph.invoke({"texts": ["2"]}, config)
    saver.prune([session_id])
    with pytest.raises(qcommit.HistoryChangedError):
        graph.invoke({"texts": ["edited"]}, pruned_config)
    with pytest.raises(qcommit.HistoryChangedError):
        graph.update_state(pruned_config, {"texts": ["edited"]}, "model")
    assert graph.get_state(config).values == expected


def test_hides_an_ancestor_whose_delta_channel_was_pruned(saver, session_id, config):
    """`texts` has a write at each step and a snapshot at step 4. `files` has one write, at step 2."""
    configs = [config]
    for step in range(5):
        versions = ({"texts": step} if step > 0 else {}) | ({"files": 1} if step > 2 else {})
        counters = {"files": (int(step > 2), step + 1)} | ({"texts": (step, step + 1)} if step < 4 else {})
        fields = {"channel_versions": versions, "channel_values": {"texts": "snapshot"} if step == 4 else {}}
        metadata = {"counters_since_delta_snapshot": counters}
        configs.append(saver.put(configs[-1], empty_checkpoint() | fields, metadata, versions))
        saver.put_writes(configs[-1], [("texts", step), *([("files", step)] if step == 2 else [])], "task")
    saver.prune([session_id])
    root_config = {"configurable": config["configurable"] | {"checkpoint_ns": ""}}
    assert [entry.config for entry in saver.list(root_config)] == configs[-1:]
    histories = saver.get_delta_channel_history(config=config, channels=["files"])
    assert histories == {"files": {"writes": [("task", "files", 2)]}}
    for pruned_config in configs[1:-1]:
        assert saver.get_tuple(pruned_config) is None
        with pytest.raises(qcommit.HistoryChangedError):
            saver.get_delta_channel_history(config=pruned_config, channels=["texts"])
        with pytest.raises(qcommit.HistoryChangedError):
            saver.put(pruned_config, empty_checkpoint(), {"counters_since_delta_snapshot": {"texts": (4, 5)}}, {})


def test_fails_a_run_whose_early_writes_a_prune_has_removed(client, saver, session_id, config):
    put, put_writes, has_stored_writes = saver.put, saver.put_writes, threading.Event()
    other_graph = create_graph(QCommitSaver(client))

    def delay_put(*arguments):
        saver.put = put
        assert has_stored_writes.wait(60)
        other_graph.invoke({"texts": ["other"]}, config)
        other_graph.checkpointer.prune([session_id])
        return put(*arguments)

    def store_writes(write_config, writes, task_id):
        put_writes(write_config, writes, task_id)
        if ("texts", ["1"]) in writes:
            has_stored_writes.set()

    saver.put, saver.put_writes = delay_put, store_writes
    with pytest.raises(qcommit.HistoryChangedError, match="pending writes"):
        create_graph(saver).invoke({"texts": ["1"]}, config)
    assert other_graph.get_state(config).values == {"texts": ["other", "re other"]}


def test_fails_a_run_after_a_deletion_although_another_run_names_its_checkpoint(client, saver, session_id, config):
    other_graph = create_graph(QCommitSaver(client))

    def recreate_thread():
        deleted_config = other_graph.get_state(config).config
        other_graph.checkpointer.delete_thread(session_id)
        create_graph(QCommitSaver(client)).invoke({"texts": ["new"]}, deleted_config)

    graph = create_graph(saver, lambda: contextvars.Context().run(recreate_thread))
    with pytest.raises(qcommit.HistoryChangedError):
        graph.invoke({"texts": ["secret"]}, config, durability="sync")
    assert other_graph.get_state(config).values == {"texts": ["new", "re new"]}


@pytest.mark.parametrize("root_durability", ["async", "exit"])
@pytest.mark.parametrize("variant", ["plain", "uuid", "executor"])
def test_stores_nothing_after_a_deletion_in_a_subgraph_with_exit_durability(client, saver, root_durability, variant):
    thread_id = uuid.uuid4() if variant == "uuid" else uuid.uuid4().hex
    run_config, agent = {"configurable": {"thread_id": thread_id}}, create_graph(True)

    def call_agent(state, config):
        QCommitSaver(client).delete_thread(str(thread_id))
        if variant != "executor":
            return agent.invoke(state, durability="exit")
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(agent.invoke, state, config, durability="exit").result()

    create_graph(saver).invoke({"texts": ["secret"]}, run_config)
    builder = StateGraph(ListState).add_sequence([("tool", lambda _: None), ("agent", call_agent)])
    graph = builder.add_edge(START, "tool").compile(saver)
    stream = graph.stream({"texts": ["2"]}, run_config, durability=root_durability)
    with pytest.raises(qcommit.HistoryChangedError):
        # A web server takes each chunk in a new context.
        list(iter(lambda: contextvars.Context().run(next, stream, None), None))
    assert list(saver.list({"configurable": {"thread_id": str(thread_id)}})) == []


@pytest.mark.parametrize("durability", ["async", "exit"])
def test_accepts_runs_whose_checkpoints_are_not_all_stored_on_the_id_of_a_deleted_thread(saver, durability):
    thread_id = uuid.uuid4()
    config, graph = {"configurable": {"thread_id": thread_id}}, create_agent_graph(saver)
    graph.invoke({"question": "deleted"}, config)
    saver.delete_thread(str(thread_id))
    graph.invoke(Command(update={"question": "1"}, goto="agent"), config, durability=durability)
    assert graph.invoke({"question": "2"}, config, durability=durability)["answer"] == ["1"]


def test_separates_the_threads_of_savers_with_nested_prefixes(client, session_id):
    outer_saver, inner_saver = (QCommitSaver(client, prefix=f"{session_id}/{name}") for name in ("", "inner/"))
    graph, config = create_graph(inner_saver), {"configurable": {"thread_id": "1"}}
    expected = graph.invoke({"texts": ["1"]}, config)
    for _ in range(2):
        assert list(outer_saver.list(None)) == []
        with pytest.raises(qcommit.InvalidArgumentError, match="prefixes"):
            outer_saver.delete_thread("inner/1")
        with pytest.raises(qcommit.InvalidArgumentError, match="prefixes"):
            outer_saver.put({"configurable": {"thread_id": "inner/1"}}, empty_checkpoint(), {}, {})
        inner_saver.prune(["1"])
    assert graph.get_state(config).values == expected


def test_prunes_an_incomplete_write_from_a_thread_with_nothing_else_to_remove(client, saver, session_id, config):
    saver.put(config, empty_checkpoint(), {}, {})
    client.commit(f"langgraph/{session_id}/log", [b'{"formatVersion":2,"kind":"begin"}', b"secret"])
    saver.prune([session_id])
    assert client.stat(f"langgraph/{session_id}/log").next_index == 1


@pytest.mark.parametrize("late_step", [-1, 0, None])
def test_orders_overlapping_runs_by_the_creation_of_their_checkpoints(client, saver, session_id, config, late_step):
    other_graph, put, is_stopped = create_graph(QCommitSaver(client)), saver.put, threading.Event()

    def run_next_turn():
        contextvars.Context().run(other_graph.invoke, {"texts": ["2"]}, config)

    def stop_run():
        is_stopped.set()
        interrupt("stopped")

    def delay_put(put_config, checkpoint, metadata, versions):
        if metadata["step"] == late_step:
            assert is_stopped.wait(60)
            run_next_turn()
        return put(put_config, checkpoint, metadata, versions)

    saver.put = delay_put
    create_graph(saver, run_next_turn if late_step is None else stop_run).invoke({"texts": ["1"]}, config)
    expected_text = "re 1" if late_step is None else "re 2"
    assert next(other_graph.get_state_history(config)).values["texts"][-1] == expected_text
    saver.prune([session_id])
    assert other_graph.get_state(config).values["texts"][-1] == expected_text


@pytest.mark.parametrize(("clock_offset", "put_delay", "expected_text"), [(3600, 0, "re 1"), (-7200, 3600, "re 2")])
def test_orders_runs_whose_clocks_differ(client, saver, config, monkeypatch, clock_offset, put_delay, expected_text):
    put, encode_record = saver.put, _session._encode_record

    def shift_id(checkpoint_id, seconds):
        digits = checkpoint_id[:8] + checkpoint_id[9:13] + checkpoint_id[15:18]
        digits = f"{int(digits, 16) + seconds * 10**7:x}"
        return f"{digits[:8]}-{digits[8:12]}-6{digits[12:]}{checkpoint_id[18:]}"

    def encode_as_other_process(record):
        if record["kind"] == "checkpoint":
            record |= {"clockId": "other", "checkpointId": shift_id(record["checkpointId"], clock_offset)}
        return encode_record(record)

    def run_other_turn():
        with monkeypatch.context() as patch:
            patch.setattr(_session, "_encode_record", encode_as_other_process)
            other_graph = create_graph(QCommitSaver(client))
            contextvars.Context().run(other_graph.invoke, {"texts": ["2"]}, config, durability="exit")

    def put_earlier_checkpoint(put_config, checkpoint, *arguments):
        return put(put_config, checkpoint | {"id": shift_id(checkpoint["id"], -put_delay)}, *arguments)

    saver.put = put_earlier_checkpoint
    graph = create_graph(saver, run_other_turn)
    graph.invoke({"texts": ["1"]}, config, durability="exit")
    assert graph.get_state(config).values["texts"][-1] == expected_text
    saver.prune([config["configurable"]["thread_id"]])
    assert graph.get_state(config).values["texts"][-1] == expected_text


def test_deletes_only_its_own_thread_while_the_object_store_is_unavailable(client, session_id, monkeypatch):
    outer_saver, inner_saver = (QCommitSaver(client, prefix=f"{session_id}/{name}") for name in ("", "inner/"))
    inner_saver.put({"configurable": {"thread_id": "1"}}, empty_checkpoint(), {}, {})

    async def fail_read(*arguments, **options):
        raise qcommit.StoreUnavailableError("the store is stopped")

    monkeypatch.setattr(qcommit.AsyncClient, "read", fail_read)
    with pytest.raises(qcommit.StoreUnavailableError):
        outer_saver.delete_thread("inner/1")
    assert client.stat(f"{session_id}/inner/1/log").next_index > 0
    inner_saver.delete_thread("1")
    with pytest.raises(qcommit.NotFoundError):
        client.stat(f"{session_id}/inner/1/log")


@pytest.mark.parametrize("strategy", ["delete", "keep_latest"])
def test_keeps_a_thread_without_an_owner_that_another_prefix_can_name(client, saver, session_id, config, strategy):
    create_graph(saver).invoke({"texts": ["1"]}, config)
    records = map(json.loads, client.read(f"langgraph/{session_id}/log").messages)
    messages = [json.dumps({name: record[name] for name in record.keys() - {"owner"}}).encode() for record in records]
    prefix = f"{uuid.uuid4()}/"
    for thread_id in ("inner/1", "2"):
        client.commit(f"{prefix}{thread_id}/log", messages)
    for other_prefix, thread_id in [(prefix, "inner/1"), (f"{prefix}inner/", "1")]:
        with pytest.raises(qcommit.InvalidArgumentError, match="owns_unmarked_threads=True"):
            QCommitSaver(client, prefix=other_prefix).prune([thread_id], strategy=strategy)
    assert client.read(f"{prefix}inner/1/log").messages == messages
    QCommitSaver(client, prefix=prefix).prune(["2"], strategy=strategy)
    QCommitSaver(client, prefix=prefix, owns_unmarked_threads=True).prune(["inner/1"], strategy=strategy)
    assert len(list(QCommitSaver(client, prefix=prefix).list(None))) == (0 if strategy == "delete" else 2)
