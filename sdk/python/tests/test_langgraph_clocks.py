"""The order of copies and replays if the checkpoint IDs come from unequal clocks."""

import asyncio
import json
import operator
import pickle
import threading
import time
from types import SimpleNamespace
from typing import Annotated, TypedDict

import pytest
from langgraph.checkpoint.base import empty_checkpoint
from langgraph.graph import START, StateGraph

import qcommit
from qcommit.langgraph import QCommitSaver, _overlap

CONFIG = {"configurable": {"thread_id": "thread"}}
for_each_order = pytest.mark.parametrize("order_entries", [list, reversed])
for_each_transfer = pytest.mark.parametrize("is_serialized", [False, True])


class AgentState(TypedDict):
    history: Annotated[list, operator.add]


@pytest.fixture
def savers(endpoints, session_id):
    with qcommit.Client(endpoints) as client:
        yield [QCommitSaver(client, prefix=f"{session_id}/{name}/") for name in ("source", "target")]


def store_checkpoints(saver, parent_ids):
    for checkpoint_id, parent_id in parent_ids.items():
        config = {"configurable": {"thread_id": "thread", "checkpoint_id": parent_id}}
        saver.put(config, empty_checkpoint() | {"id": checkpoint_id}, {}, {})


def copy_thread(source, target, order_entries, is_serialized):
    entries = list(source.list(CONFIG))
    for entry in order_entries(pickle.loads(pickle.dumps(entries)) if is_serialized else entries):
        config = entry.parent_config or {"configurable": entry.config["configurable"] | {"checkpoint_id": None}}
        target.put(config, entry.checkpoint, entry.metadata, entry.checkpoint["channel_versions"])


def list_ids(saver):
    return [entry.checkpoint["id"] for entry in [saver.get_tuple(CONFIG), *saver.list(CONFIG)]]


def create_graph(saver):
    """Each turn appends the memory of a stateful subgraph."""
    agent = StateGraph(AgentState).add_node("think", lambda _: {}).add_edge(START, "think").compile(True)

    def call_agent(state):
        return {"history": ["".join(agent.invoke({"history": state["history"][-1:]})["history"])]}

    return StateGraph(AgentState).add_node("agent", call_agent).add_edge(START, "agent").compile(saver)


def run_until_interrupt(saver, texts):
    for text in texts:
        nodes = ["agent"] if text == texts[-1] else None
        create_graph(saver).invoke({"history": [text]}, CONFIG, durability="exit", interrupt_before=nodes)


def run_from_latest_id(saver, graph_input=None):
    return create_graph(saver).invoke(graph_input, saver.get_tuple(CONFIG).config, durability="exit")["history"][-1]


@for_each_transfer
def test_repeats_an_oldest_first_copy_of_a_pruned_thread(savers, is_serialized):
    source, target = savers
    for parent_ids in ({"8": None, "9": "8"}, {"1": "9", "2": "1"}):
        store_checkpoints(source, parent_ids)
        source.prune(["thread"])
        copy_thread(source, target, reversed, is_serialized)
    assert target.get(CONFIG)["id"] == "2"


@for_each_order
@pytest.mark.parametrize(
    ("parent_ids", "is_serialized"),
    [
        ({"1": None, "2": None, "3": "2"}, True),
        ({"5": None, "8": "5", "9": "8", "1": "5"}, True),
        ({"2": None, "3": None, "1": None}, False),
    ],
)
def test_copies_abandoned_branches(savers, order_entries, parent_ids, is_serialized):
    source, target = savers
    store_checkpoints(source, parent_ids)
    copy_thread(source, target, order_entries, is_serialized)
    assert list_ids(target) == list_ids(source)
    store_checkpoints(source, {"a": source.get(CONFIG)["id"], "b": "a"})
    copy_thread(source, target, order_entries, is_serialized)
    assert list_ids(target) == list_ids(source)


@for_each_order
@for_each_transfer
def test_copies_the_memory_of_a_subgraph(savers, order_entries, is_serialized):
    source, target = savers
    run_until_interrupt(source, "123")
    copy_thread(source, target, order_entries, is_serialized)
    assert run_from_latest_id(target) == "123"


@for_each_order
def test_copies_serialized_branches_without_parents(savers, order_entries):
    source, target = savers
    store_checkpoints(source, {"1": None, "2": None})
    copy_thread(source, target, order_entries, is_serialized=True)
    assert list_ids(target) == ["2", "2", "1"]


def test_orders_a_child_with_a_lower_id_after_a_copy(savers):
    source, target = savers
    store_checkpoints(source, {"8": None, "9": "8"})
    copy_thread(source, target, list, is_serialized=False)
    store_checkpoints(target, {"1": "9"})
    assert target.get(CONFIG)["id"] == "1"


@for_each_order
def test_replays_the_serialized_copy_of_a_pruned_thread(savers, order_entries):
    source, target = savers
    run_until_interrupt(source, "12")
    source.prune(["thread"])
    copy_thread(source, target, order_entries, is_serialized=True)
    assert run_from_latest_id(target) == "12"


def test_keeps_the_memory_of_a_subgraph_on_a_slow_clock(savers, monkeypatch):
    create_graph(savers[0]).invoke({"history": ["1"]}, CONFIG)
    slow_clock = SimpleNamespace(time_ns=lambda: time.time_ns() - 3600 * 10**9)
    monkeypatch.setattr("langgraph.checkpoint.base.id.time", slow_clock)
    monkeypatch.setattr("langgraph.checkpoint.base.id._last_v6_timestamp", None)
    assert run_from_latest_id(savers[0], {"history": ["2"]}) == "12"


def test_omits_the_memory_of_a_later_replay_of_an_earlier_checkpoint(savers):
    graph = create_graph(savers[0])
    for text in "123":
        graph.invoke({"history": [text]}, CONFIG)
    configs = [state.config for state in graph.get_state_history(CONFIG) if state.next == ("agent",)]
    assert graph.invoke(None, configs[-1])["history"][-1] == "1"
    assert graph.invoke(None, configs[0])["history"][-1] == "123"


@pytest.mark.parametrize("clock_owner", ["worker", "leader"])
def test_stalled_checkpoint_hides_no_turn_after_a_clock_step(endpoints, session_id, monkeypatch, clock_owner):
    def create_chat(client, reply):
        builder = StateGraph(AgentState).add_node("model", reply).add_edge(START, "model")
        return builder.compile(QCommitSaver(client, prefix=f"{session_id}/"))

    def reply_to_first(_):
        time.sleep(0.002)
        is_replying.set()
        return {"history": ["re 1"]}

    def run_other_turn():
        # The stall exceeds the transit time of the run's last commit, which is the error of its estimate.
        time.sleep(time.monotonic() - start_time + 0.1)
        with monkeypatch.context() as patch:
            patch.setattr(_overlap, "_CLOCK_ID", "other")
            create_chat(other_client, lambda _: {"history": ["re 2"]}).invoke({"history": ["2"]}, CONFIG)

    async def commit_after_stall(stored_id, messages, **options):
        records = [json.loads(message) for message in messages]
        if is_replying.is_set() and any(record["kind"] == "checkpoint" for record in records):
            ages.append(records[-1]["age"])
            if len(ages) == 1:
                await asyncio.get_running_loop().run_in_executor(None, run_other_turn)
                if clock_owner == "worker":
                    monkeypatch.setattr(_overlap, "_get_local_time", lambda: time.time_ns() // 1_000_000 - 60_000)
            elif clock_owner == "leader":
                # A lower age has the effect of a later commit time.
                messages = [json.dumps(record | {"age": -60_000}).encode() for record in records]
        return await commit(stored_id, messages, **options)

    ages, is_replying, start_time = [], threading.Event(), time.monotonic()
    with qcommit.Client(endpoints) as client, qcommit.Client(endpoints) as other_client:
        commit = client._async_client.commit
        monkeypatch.setattr(client._async_client, "commit", commit_after_stall)
        create_chat(client, reply_to_first).invoke({"history": ["1"]}, CONFIG, durability="sync")
        assert ages[-1] >= 100
        assert create_chat(other_client, reply_to_first).get_state(CONFIG).values["history"][-2:] == ["2", "re 2"]
