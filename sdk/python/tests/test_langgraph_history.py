"""Deletions, restores, prunes and clock skew during the runs of a graph."""

import contextvars
import gzip
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest
from chat_graph import AgentState, Chat, get_expected_texts
from conftest import BINARY, ENVIRONMENT, run_cluster
from langchain_core.runnables import RunnableLambda
from langgraph.checkpoint.base import empty_checkpoint
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import interrupt

import qcommit
from qcommit.langgraph import QCommitSaver

for_each_durability = pytest.mark.parametrize("durability", ["sync", "async", "exit"])


@pytest.fixture
def client(endpoints):
    with qcommit.Client(endpoints) as client:
        yield client


@pytest.fixture
def thread_id(session_id):
    return session_id


def read_log(client, thread_id):
    try:
        return client.read(f"langgraph/{thread_id}/log").messages
    except qcommit.NotFoundError:
        return None


def create_config(thread_id, namespace=""):
    return {"configurable": {"thread_id": thread_id, "checkpoint_ns": namespace}}


@for_each_durability
@pytest.mark.parametrize("event", ["nothing", "read", "eviction", "new_conversation"])
def test_fails_a_run_after_a_deletion(client, thread_id, durability, event):
    saver = QCommitSaver(client, cache_size=1)
    chat = Chat(saver, thread_id)
    chat.run_turn("secret", durability)
    expected_log = None

    def delete_thread():
        nonlocal expected_log
        QCommitSaver(client).delete_thread(thread_id)
        if event in ("read", "eviction"):
            saver.get(create_config(thread_id if event == "read" else "other"))
        if event == "new_conversation":
            # In the context of the node, the graph would run as a subgraph.
            contextvars.Context().run(chat.run_turn, "new", durability)
            expected_log = read_log(client, thread_id)

    with pytest.raises(qcommit.HistoryChangedError, match="deleted or restored"):
        Chat(saver, thread_id, delete_thread).run_turn("interrupted", durability)
    assert read_log(client, thread_id) == expected_log
    chat.run_turn("next", durability)
    names = ["new", "next"] if expected_log else ["next"]
    assert Chat(QCommitSaver(client), thread_id).read_texts() == get_expected_texts(*names)


@for_each_durability
def test_fails_an_interrupt_after_a_deletion(client, thread_id, durability):
    def delete_and_interrupt():
        saver.delete_thread(thread_id)
        interrupt("secret")

    saver = QCommitSaver(client)
    Chat(saver, thread_id).run_turn("secret")
    with pytest.raises(qcommit.HistoryChangedError):
        Chat(saver, thread_id, delete_and_interrupt).run_turn("2", durability)
    assert read_log(client, thread_id) is None


@for_each_durability
def test_runs_a_recreated_thread_during_continuous_prunes(client, thread_id, durability):
    saver = QCommitSaver(client)
    chat = Chat(saver, thread_id)
    chat.run_turn("deleted")
    saver.delete_thread(thread_id)
    with ThreadPoolExecutor(1) as pool:
        turns = pool.submit(lambda: [chat.run_turn(name, durability) for name in "123"])
        while not turns.done():
            saver.prune([thread_id])
        turns.result()
    assert chat.read_texts() == get_expected_texts(*"123")


def test_workers_continue_after_a_restore(tmp_path_factory):
    def connect(nodes):
        return qcommit.Client([node["grpc_address"] for node in nodes])

    def run_command(*arguments):
        subprocess.run([BINARY, *arguments], env=ENVIRONMENT, check=True)

    directory = tmp_path_factory.mktemp("original")
    with run_cluster(directory) as nodes, connect(nodes) as client:
        store_url = json.loads((directory / "cluster" / "cluster.json").read_text())["store"]["url"]
        backup_url, restored_url = (store_url.replace("/dev?", f"/{prefix}?") for prefix in ("backups", "restored"))
        saver = QCommitSaver(client)
        chats = {thread_id: Chat(saver, thread_id) for thread_id in ("idle", "overtaken", "running")}
        for chat in chats.values():
            chat.run_turn("1")
        client.flush()
        run_command("backup", "--store", store_url, "--to", backup_url)
        for chat in chats.values():
            chat.run_turn("2")
        run_command("backup", "restore", "--from", backup_url, "--backup", "latest", "--to", restored_url)
        restored = run_cluster(tmp_path_factory.mktemp("restored"), dev_flags=["--restore", "--store", restored_url])
        with restored as restored_nodes, connect(restored_nodes) as restored_client:

            def switch_cluster():
                """The restored cluster has other ports, so the saver's client gets the connections to it."""
                client._async_client._executor = restored_client._async_client._executor

            with pytest.raises(qcommit.HistoryChangedError):
                Chat(saver, "running", switch_cluster).run_turn("3")
            other_saver = QCommitSaver(restored_client)
            for name in "34":
                Chat(other_saver, "overtaken").run_turn(name)
            for thread_id, names in {"idle": "15", "overtaken": "1345", "running": "15"}.items():
                chats[thread_id].run_turn("5")
                assert Chat(other_saver, thread_id).read_texts() == get_expected_texts(*names)


def test_orders_checkpoints_under_falling_clocks_like_the_reference(client, thread_id, monkeypatch):
    def list_steps(checkpointer):
        before = list(checkpointer.list(create_config(thread_id)))[5].config
        queries = [("", None), ("", before), ("agent", before)]
        listings = [checkpointer.list(create_config(thread_id, namespace), before=key) for namespace, key in queries]
        return [[entry.metadata["step"] for entry in listing] for listing in listings]

    saver, reference = QCommitSaver(client), InMemorySaver()
    for name in "123":
        Chat(reference, thread_id).run_turn(name)
    for index, name in enumerate("123"):
        clock = SimpleNamespace(time_ns=lambda index=index: time.time_ns() - index * 5 * 10**9)
        monkeypatch.setattr("langgraph.checkpoint.base.id.time", clock)
        monkeypatch.setattr("langgraph.checkpoint.base.id._last_v6_timestamp", None)
        Chat(QCommitSaver(client), thread_id).run_turn(name)
    assert list_steps(saver) == list_steps(reference)
    saver.prune([thread_id])
    assert Chat(QCommitSaver(client), thread_id).read_texts() == get_expected_texts(*"123")


def test_orders_a_subgraph_checkpoint_after_the_root_checkpoint_that_it_has_overtaken(client, thread_id):
    saver, root = QCommitSaver(client), empty_checkpoint()
    saver.put(create_config(thread_id, "agent"), empty_checkpoint(), {"parents": {"": root["id"]}}, {})
    before = saver.put(create_config(thread_id), root, {}, {})
    assert list(saver.list(create_config(thread_id, "agent"), before=before)) == []


def test_orders_a_subgraph_checkpoint_after_the_initial_stub_of_its_run(client, thread_id):
    saver, stub, unstored = QCommitSaver(client), empty_checkpoint(), empty_checkpoint()
    saver.put(create_config(thread_id, "agent"), empty_checkpoint(), {"parents": {"": unstored["id"]}}, {})
    stub_config = saver.put(create_config(thread_id), stub, {"step": -2}, {})
    final_config = saver.put(stub_config, empty_checkpoint(), {"step": 1}, {})
    assert list(saver.list(create_config(thread_id, "agent"), before=stub_config)) == []
    assert len(list(saver.list(create_config(thread_id, "agent"), before=final_config))) == 1


def test_keeps_the_order_of_a_thread_that_is_copied_newest_first(client, thread_id):
    saver, source, config = QCommitSaver(client), InMemorySaver(), create_config(thread_id)
    Chat(source, thread_id).run_turn("1")
    for entry in source.list(config):
        saver.put(entry.parent_config or config, entry.checkpoint, entry.metadata, entry.checkpoint["channel_versions"])
    assert [entry.config for entry in saver.list(config)] == [entry.config for entry in source.list(config)]
    assert Chat(saver, thread_id).read_texts() == get_expected_texts("1")


@pytest.mark.parametrize("prunes_first", [False, True])
@pytest.mark.parametrize(("name", "turn_names"), [("intact", "12"), ("pruned", "12"), ("corrupted", "1")])
def test_opens_a_thread_of_release_51fb73e(client, thread_id, name, turn_names, prunes_first):
    """The thread `corrupted` has a third turn that refers to a second one, which a restore had lost."""
    sessions = json.loads(gzip.decompress((Path(__file__).parent / "fixtures" / "51fb73e.json.gz").read_bytes()))
    client.commit(f"langgraph/{thread_id}/log", [message.encode() for message in sessions[f"langgraph/{name}/log"]])
    saver = QCommitSaver(client, owns_unmarked_threads=True)
    chat = Chat(saver, thread_id)
    if prunes_first:
        saver.prune([thread_id])
    history = list(chat.graph.get_state_history(chat.config))
    assert chat.read_texts() == history[0].values["texts"] == get_expected_texts(*turn_names)
    chat.run_turn("4")
    assert Chat(QCommitSaver(client), thread_id).read_texts() == get_expected_texts(*turn_names, "4")


@pytest.mark.parametrize("has_integer_id", [False, True])
def test_fails_a_run_that_names_a_pruned_checkpoint_of_a_piped_subgraph(client, thread_id, has_integer_id):
    builder = StateGraph(AgentState).add_sequence([("draft", lambda _: {}), ("confirm", lambda _: interrupt("?"))])
    node = RunnableLambda(lambda state: state) | builder.add_edge(START, "draft").compile(True)
    saver = QCommitSaver(client, prefix=f"{thread_id}/")
    graph = StateGraph(AgentState).add_node("agent", node).add_edge(START, "agent").compile(saver)
    graph.invoke({"history": ["first"]}, create_config("7"))
    config = graph.get_state(create_config("7"), subgraphs=True).tasks[0].state.parent_config
    config["configurable"]["thread_id"] = 7 if has_integer_id else "7"
    saver.prune(["7"])
    with pytest.raises(qcommit.HistoryChangedError):
        graph.invoke(None, config)


def test_copies_an_updated_thread_newest_first(client, thread_id):
    source, saver = Chat(InMemorySaver(), thread_id), QCommitSaver(client)
    source.run_turn("1")
    source.graph.update_state(source.config, {"texts": ["correction"]})
    source.run_turn("2")
    for entry in source.graph.checkpointer.list(create_config(thread_id)):
        config = entry.parent_config or create_config(thread_id)
        saver.put(config, entry.checkpoint, entry.metadata, entry.checkpoint["channel_versions"])
    assert Chat(saver, thread_id).read_texts() == source.read_texts()


def test_runs_a_graph_on_another_thread_from_a_node(client, thread_id):
    def run_turns(saver):
        nested = Chat(saver, f"{thread_id}/nested")

        def invoke_nested(state, config):
            fields = config["configurable"] | create_config(f"{thread_id}/nested")["configurable"]
            nested.graph.invoke({"texts": state["history"]}, {"configurable": fields})

        graph = StateGraph(AgentState).add_node("agent", invoke_nested).add_edge(START, "agent").compile(saver)
        for name in "12":
            graph.invoke({"history": [name]}, create_config(thread_id))
        return nested.read_texts()

    assert run_turns(QCommitSaver(client)) == run_turns(InMemorySaver())
