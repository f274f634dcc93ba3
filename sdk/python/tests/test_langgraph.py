import asyncio
import itertools
import multiprocessing
import operator
import random
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, TypedDict

import pytest
from intercepting_client import InterceptingClient
from langgraph.checkpoint.base import empty_checkpoint
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.serde.encrypted import EncryptedSerializer
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, Send, interrupt

import qcommit
from qcommit.langgraph import QCommitSaver

THREAD_ID = "user-7/a@example.com"
CONFIG = {"configurable": {"thread_id": THREAD_ID}}
CONSTANT = random.Random(0).randbytes(5000)


class State(TypedDict):
    steps: Annotated[list, operator.add]


@pytest.fixture
def prefix(session_id):
    return f"{session_id}/"


@pytest.fixture
def blocking_client(endpoints):
    with qcommit.Client(endpoints) as client:
        yield client


@pytest.fixture
def saver(blocking_client, prefix):
    return QCommitSaver(blocking_client, prefix=prefix)


def create_config(step, thread_id=THREAD_ID):
    return {"configurable": {"thread_id": thread_id, "checkpoint_id": f"{step:04}" if step else None}}


def create_put_arguments(step, thread_id=THREAD_ID, constant=CONSTANT):
    """Every checkpoint but the first inherits the channel `constant`."""
    versions = {"constant": 1, "step": step}
    fields = {"id": f"{step:04}", "channel_values": {"constant": constant, "step": step}, "channel_versions": versions}
    return create_config(step - 1, thread_id), empty_checkpoint() | fields, {}, {"step": step} if step > 1 else versions


async def read_step(saver):
    """Return the step of the latest checkpoint, or 0, and check that it has all its values."""
    checkpoint = await saver.aget(CONFIG)
    if checkpoint is None:
        return 0
    assert checkpoint["channel_values"] == {"constant": CONSTANT, "step": int(checkpoint["id"])}
    return int(checkpoint["id"])


def read_log(client, prefix):
    return b"".join(message for page in client.read_pages(f"{prefix}{THREAD_ID}/log") for message in page.messages)


def compile_graph(checkpointer):
    subgraph = StateGraph(State).add_node("negate", lambda state: {"steps": [-step for step in state["steps"]]})
    builder = StateGraph(State).add_node("subgraph", subgraph.add_edge(START, "negate").compile())
    builder.add_node("review", lambda _: {"steps": [interrupt("approve?")]})
    builder.add_conditional_edges(START, lambda _: [Send("subgraph", {"steps": [step]}) for step in range(1, 20)])
    return builder.add_edge("subgraph", "review").compile(checkpointer)


@pytest.mark.parametrize(
    ("durability", "thread_id"), [("sync", 7), ("async", THREAD_ID), ("exit", uuid.UUID(int=1))], ids=str
)
@pytest.mark.parametrize("is_async", [False, True])
def test_runs_resumes_and_forks_like_the_reference(saver, durability, thread_id, is_async):
    def run_graph(checkpointer):
        graph = compile_graph(checkpointer)
        config = {"configurable": {"thread_id": thread_id, "user": "a"}}
        for graph_input in ({"steps": []}, Command(resume=1000)):
            if is_async:
                asyncio.run(graph.ainvoke(graph_input, config, durability=durability))
            else:
                graph.invoke(graph_input, config, durability=durability)
        parent = graph.get_state(config, subgraphs=True).config
        for step in (1, 2):
            graph.update_state(parent, {"steps": [step]})
        graph.update_state(config, {"steps": [3]})
        queries = [{}, {"limit": 2}, {"before": parent}, {"filter": {"source": "loop", "user": "a"}}]
        return [[(state.values, state.next) for state in graph.get_state_history(config, **query)] for query in queries]

    assert run_graph(saver) == run_graph(InMemorySaver())


@pytest.mark.parametrize("variant", ["plain", "subgraph", "encrypted"])
def test_stores_in_proportion_to_the_conversation(blocking_client, prefix, variant):
    texts = [random.Random(index).randbytes(1100).hex() for index in range(80)]
    builder = StateGraph(MessagesState).add_edge(START, "reply")
    builder.add_node("reply", lambda state: {"messages": [("ai", texts[len(state["messages"])])]})
    if variant == "subgraph":
        builder = StateGraph(MessagesState).add_node("agent", builder.compile()).add_edge(START, "agent")
    serde = EncryptedSerializer.from_pycryptodome_aes(key=bytes(16)) if variant == "encrypted" else None
    saver, other_saver = (QCommitSaver(blocking_client, prefix=prefix, serde=serde) for _ in range(2))
    graph = builder.compile(saver)
    for text in texts[::2]:
        graph.invoke({"messages": [("user", text)]}, CONFIG)
    chat_size = sum(map(len, texts))
    assert len(read_log(blocking_client, prefix)) < 10 * chat_size
    other_saver.prune([THREAD_ID])
    assert len(read_log(blocking_client, prefix)) < (5 if variant == "subgraph" else 2) * chat_size
    [state] = graph.get_state_history(CONFIG)
    assert [message.content for message in state.values["messages"]] == texts
    if serde:
        log = read_log(blocking_client, prefix)
        assert b'"text"' not in log
        assert log.count(b'"base64"') == log.count(b'"cipher":"aes"')
        with pytest.raises(ValueError, match="encrypted with 'aes'"):
            QCommitSaver(blocking_client, prefix=prefix).get(CONFIG)


OPERATIONS = {
    "put3": lambda saver: saver.aput(*create_put_arguments(3)),
    "put4": lambda saver: saver.aput(create_config(2), *create_put_arguments(4)[1:]),
    "prune": lambda saver: saver.aprune([THREAD_ID]),
    "delete": lambda saver: saver.aprune([THREAD_ID], strategy="delete"),
}


@pytest.mark.parametrize("max_message_count", [1, 10_000])
@pytest.mark.parametrize(
    ("first", "second", "expected_step"),
    [
        ("put3", "delete", 0),
        ("put3", "prune", 3),
        ("put3", "put4", 4),
        ("put3", "crash", 2),
        ("prune", "put3", 3),
        ("prune", "prune", 2),
        ("prune", "delete", 0),
        ("prune", "crash", 2),
    ],
)
async def test_is_atomic_before_each_commit(
    client, endpoints, monkeypatch, max_message_count, first, second, expected_step
):
    monkeypatch.setattr("qcommit.langgraph._session.MAX_MESSAGE_COUNT", max_message_count)
    for commit_index in itertools.count():
        prefix = f"{uuid.uuid4()}/"
        saver = QCommitSaver(client, prefix=prefix)
        for step in (1, 2):
            await saver.aput(*create_put_arguments(step))

        async def run_second(saver=saver):
            assert await read_step(saver) == 2
            if second == "crash":
                raise InterruptedError
            await OPERATIONS[second](saver)

        async with InterceptingClient(endpoints, commit_index, run_second) as other_client:
            other_saver = QCommitSaver(other_client, prefix=prefix)
            try:
                await OPERATIONS[first](other_saver)
            except InterruptedError:
                assert second == "crash"
            except qcommit.HistoryChangedError:
                assert (first, second) == ("put3", "delete")
            if other_client.remaining_count >= 0:
                assert commit_index > 0
                return
            savers = [saver, QCommitSaver(client, prefix=prefix)]
            assert [await read_step(reader) for reader in savers] == [expected_step] * 2
            for step in range(expected_step + 1, 6):
                await other_saver.aput(*create_put_arguments(step))
            savers += [other_saver, QCommitSaver(client, prefix=prefix)]
            assert [await read_step(reader) for reader in savers] == [5] * 4
            assert len({len(list(reader.list(CONFIG))) for reader in savers}) == 1


def test_stores_and_prunes_a_value_that_exceeds_a_commit(saver, blocking_client, prefix):
    constant = random.randbytes(13 << 20)
    for step in (1, 2):
        saver.put(*create_put_arguments(step, constant=constant))
    QCommitSaver(blocking_client, prefix=prefix).prune([THREAD_ID])
    [checkpoint_tuple] = saver.list(CONFIG)
    assert checkpoint_tuple.checkpoint["channel_values"] == {"constant": constant, "step": 2}


def test_prune_keeps_delta_history_and_early_writes(saver):
    for step in range(1, 6):
        fields = {"channel_values": {"delta": "seed"} if step == 3 else {}, "channel_versions": {"delta": step}}
        metadata = {} if step == 3 else {"counters_since_delta_snapshot": {"delta": (1, 1)}}
        checkpoint = empty_checkpoint() | fields | {"id": f"{step:04}"}
        config = saver.put(create_config(step - 1), checkpoint, metadata, {"delta": step})
        saver.put_writes(config, [("delta", step)], "task")
    saver.put_writes(create_config(6), [("delta", 6)], "task")
    saver.prune([THREAD_ID])
    assert [entry.checkpoint["id"] for entry in saver.list(CONFIG)] == ["0005", "0004", "0003"]
    assert saver.get_delta_channel_history(config=CONFIG, channels=["delta"]) == {
        "delta": {"seed": "seed", "writes": [("task", "delta", 3), ("task", "delta", 4)]}
    }
    with pytest.raises(qcommit.HistoryChangedError, match="checkpoint 0001 was pruned"):
        saver.put(create_config(1), empty_checkpoint(), metadata, {})
    assert saver.get_tuple(saver.put(*create_put_arguments(6))).pending_writes == [("task", "delta", 6)]


def test_keeps_every_checkpoint_of_concurrent_workers(saver, blocking_client, prefix):
    savers = [QCommitSaver(blocking_client, prefix=prefix, cache_size=1) for _ in range(8)]
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda step: savers[step % 8].put(*create_put_arguments(step)), range(1, 161)))
    expected_values = [{"constant": CONSTANT, "step": step} for step in range(160, 0, -1)]
    values = [entry.checkpoint["channel_values"] for entry in saver.list(CONFIG)]
    assert sorted(values, key=lambda value: -value["step"]) == expected_values


def test_stores_the_writes_of_a_task_whose_record_exceeds_a_commit(saver, blocking_client, prefix):
    config = saver.put(*create_put_arguments(1))
    writes = [("a", str(index) + "\U0001f600" * 240) for index in range(14_000)]
    saver.put_writes(config, writes, "task")
    pending_writes = QCommitSaver(blocking_client, prefix=prefix).get_tuple(config).pending_writes
    assert pending_writes == [("task", *write) for write in writes]


def test_stores_a_whole_checkpoint_after_another_worker_has_pruned_its_parent(saver, blocking_client, prefix):
    saver.put(*create_put_arguments(1))
    for checkpoint_id in ("0001a", "0001b"):
        saver.put(CONFIG, empty_checkpoint() | {"id": checkpoint_id}, {}, {})
        QCommitSaver(blocking_client, prefix=prefix).prune([THREAD_ID])
    saver.put(*create_put_arguments(2))
    assert asyncio.run(read_step(saver)) == 2


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_works_in_a_forked_child(saver):
    saver.put(*create_put_arguments(1))
    child = multiprocessing.get_context("fork").Process(target=saver.put, args=create_put_arguments(2), daemon=True)
    child.start()
    child.join(60)
    assert asyncio.run(read_step(saver)) == 2


def test_deletes_the_threads_of_one_user_by_prefix(saver, blocking_client, prefix):
    other_ids = {"user-70/a", "user-7%2Fa", "a\n\x85b/log"}
    for thread_id in ["user-7", THREAD_ID, *other_ids]:
        saver.put(*create_put_arguments(1, thread_id))
    for session in blocking_client.list_all(f"{prefix}user-7/"):
        blocking_client.delete(session.session_id)
    assert saver.get(CONFIG) is None
    assert {entry.config["configurable"]["thread_id"] for entry in saver.list(None)} == other_ids


def test_refuses_an_unknown_format(saver, blocking_client, prefix):
    blocking_client.commit(f"{prefix}{THREAD_ID}/log", [b'{"formatVersion":4,"kind":"checkpoint"}'])
    with pytest.raises(ValueError, match=r"message 0 .* formatVersion 4"):
        saver.put(*create_put_arguments(1))


@pytest.mark.parametrize(
    ("message", "call"),
    [
        ("client has type str", lambda _: QCommitSaver("127.0.0.1:7400")),
        ("thread_id of config has type NoneType", lambda saver: next(saver.list(create_config(1, None)))),
        ("config has type str", lambda saver: saver.get_tuple(THREAD_ID)),
        ("limit has type str", lambda saver: next(saver.list(CONFIG, limit="1"))),
        ("checkpoint has type NoneType", lambda saver: saver.put(CONFIG, None, {}, {})),
        ("task_id has type int", lambda saver: saver.put_writes(create_config(1), [], 1)),
        ("thread_id has type float", lambda saver: saver.delete_thread(7.0)),
        ("thread_ids has type str", lambda saver: saver.prune(THREAD_ID)),
        ("strategy is 'all'", lambda saver: saver.prune([], strategy="all")),
    ],
)
def test_refuses_an_invalid_argument_by_name(saver, message, call):
    with pytest.raises((TypeError, qcommit.InvalidArgumentError), match=message):
        call(saver)
