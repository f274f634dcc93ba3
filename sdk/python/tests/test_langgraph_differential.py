"""Compares `QCommitSaver` with LangGraph's `InMemorySaver` on seeded sequences of one caller's operations."""

import asyncio
import contextlib
import itertools
import operator
import os
import pickle
import random
import time
import uuid
from types import SimpleNamespace
from typing import Annotated, TypedDict

import pytest
from langgraph.checkpoint.base import empty_checkpoint
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.errors import EmptyInputError, InvalidUpdateError
from langgraph.graph import START, StateGraph
from langgraph.types import Command, Send, interrupt

import qcommit
from qcommit.langgraph import QCommitSaver

SEED_COUNT = int(os.environ.get("QCOMMIT_SEED_COUNT", "4"))


class SharedState(TypedDict, total=False):
    plan: dict
    summary: str


class RootState(SharedState):
    messages: Annotated[list, operator.add]


class AgentState(SharedState):
    notes: Annotated[list, operator.add]


def create_graph(saver, is_stateful):
    """The graph has parallel tasks and two levels of subgraphs. The root and the inner subgraph can interrupt."""

    def run_tool(state):
        plan = state.get("plan", {})
        return {"notes": [interrupt("tool") if plan.get("interrupt") == "tool" else f"tool {plan.get('id')}"]}

    def run_review(state):
        is_interrupted = state.get("plan", {}).get("interrupt") == "review"
        return {"messages": [interrupt("review") if is_interrupted else state.get("summary")]}

    tool = StateGraph(AgentState).add_node("run", run_tool).add_edge(START, "run").compile()
    agent = StateGraph(AgentState).add_edge(START, "tool").add_edge("tool", "summarize")
    agent.add_node("tool", lambda state: {"notes": tool.invoke({"plan": state.get("plan", {})})["notes"]})
    agent.add_node("summarize", lambda state: {"summary": ",".join(state["notes"])})
    builder = StateGraph(RootState).add_node("agent", agent.compile(is_stateful or None)).add_node("review", run_review)
    builder.add_node("work", lambda index: {"messages": [f"work {index}"]})
    builder.add_conditional_edges("review", lambda state: [Send("work", index) for index in range(2)])
    return builder.add_edge(START, "agent").add_edge("agent", "review").compile(saver)


def summarize_state(state):
    tasks = [
        (task.name, [entry.value for entry in task.interrupts], hasattr(task.state, "next") and task.state.values)
        for task in state.tasks
    ]
    return state.values, state.next, tasks, [(state.metadata or {}).get(name) for name in ("step", "source")]


def create_operation(generator, config, index):
    """Return a name and a function of a graph."""
    kind = generator.choice(["run"] * 6 + ["fork", "replay", "update"] * 2 + ["duplicate", "history", "delete"])
    plan = {"id": index, "interrupt": generator.choice([None, None, "tool", "review"])}
    graph_input = {"plan": plan, "messages": [f"{index}" + "é" * generator.choice([0, 900])]}
    durability, is_async = generator.choice(["sync", "async", "exit"]), generator.random() < 0.5
    offset = generator.randrange(1000)

    def invoke_graph(graph, value, base):
        if is_async:
            output = asyncio.run(graph.ainvoke(value, base, durability=durability))
        else:
            output = graph.invoke(value, base, durability=durability)
        return output and output | {"__interrupt__": [entry.value for entry in output.get("__interrupt__", ())]}

    def run_operation(graph):
        states = list(graph.get_state_history(config))
        if kind == "run" or not states:
            is_interrupted = states and states[0].interrupts
            return invoke_graph(graph, Command(resume=f"reply {index}") if is_interrupted else graph_input, config)
        selected = states[offset % len(states)].config
        match kind:
            case "fork" | "replay":
                return invoke_graph(graph, graph_input if kind == "fork" else None, selected)
            case "history":
                return list(map(summarize_state, graph.get_state_history(config, before=selected, limit=offset % 9)))
            case "update":
                graph.update_state(selected, {"messages": [f"update {index}"]}, "agent")
            case "duplicate":
                graph.update_state(selected, None, "__copy__")
            case "delete":
                graph.checkpointer.delete_thread(selected["configurable"]["thread_id"])

    def observe_operation(graph):
        try:
            result = run_operation(graph)
        except (EmptyInputError, InvalidUpdateError) as error:
            result = type(error)
        return result, summarize_state(graph.get_state(config, subgraphs=True))

    return f"{kind} with durability {durability}", observe_operation


def copy_threads(source, target, generator):
    """Copy a serialized listing newest first, oldest first or in a random order, and return `target`."""
    entries = pickle.loads(pickle.dumps(list(source.list(None))))
    for entry in generator.choice([entries, entries[::-1], generator.sample(entries, len(entries))]):
        parent = entry.parent_config or {"configurable": entry.config["configurable"] | {"checkpoint_id": None}}
        config = target.put(parent, entry.checkpoint, entry.metadata, entry.checkpoint["channel_versions"])
        get_task_id = operator.itemgetter(0)
        for task_id, writes in itertools.groupby(sorted(entry.pending_writes, key=get_task_id), get_task_id):
            target.put_writes(config, [write[1:] for write in writes], task_id)
    return target


@contextlib.contextmanager
def shift_clock(seconds):
    with pytest.MonkeyPatch.context() as patch:
        clock = SimpleNamespace(time_ns=lambda: time.time_ns() + seconds * 10**9)
        patch.setattr("langgraph.checkpoint.base.id.time", clock)
        patch.setattr("langgraph.checkpoint.base.id._last_v6_timestamp", None)
        yield


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("has_clock_skew", [False, True])
def test_runs_and_copies_graphs_like_the_reference(endpoints, seed, has_clock_skew):
    """The reference always has a correct clock. Only then can the other thread also move to an `InMemorySaver`."""
    generator = random.Random(f"{seed} {has_clock_skew}")
    config = {"configurable": {"thread_id": generator.choice(["user/é%", 7, uuid.UUID(int=7)])}}
    is_stateful = generator.random() < 0.7
    with qcommit.Client(endpoints) as client:
        reference, saver = create_graph(InMemorySaver(), is_stateful), QCommitSaver(client, prefix=f"{uuid.uuid4()}/")
        for index in range(16):
            if isinstance(saver, InMemorySaver) or generator.random() < 0.15:
                saver = copy_threads(saver, QCommitSaver(client, prefix=f"{uuid.uuid4()}/"), generator)
            elif not has_clock_skew and generator.random() < 0.15:
                saver = copy_threads(saver, InMemorySaver(), generator)
            name, operation = create_operation(generator, config, index)
            expected = operation(reference)
            with shift_clock(generator.choice([-3600, 0, 3600]) if has_clock_skew else 0):
                assert operation(create_graph(saver, is_stateful)) == expected, f"operation {index}: {name}"


@pytest.mark.parametrize("seed", range(SEED_COUNT))
async def test_answers_direct_and_canceled_calls_like_the_reference(client, session_id, seed):
    generator = random.Random(seed)
    thread_id = ["a", 7, uuid.UUID(int=7)][seed % 3]
    config = {"configurable": {"thread_id": thread_id, "checkpoint_ns": ""}}
    saver, reference = QCommitSaver(client, prefix=f"{session_id}/"), InMemorySaver()
    for index in range(40):
        versions = {"a": generator.choice([index, index + 0.5, str(index), saver.get_next_version(index, None)])}
        values = {"a": generator.choice([None, b"\xff", "é" * 5000, {1: (2,)}, {3}, uuid.UUID(int=index)])}
        fields = {"id": f"{generator.randrange(50):02}", "channel_values": values, "channel_versions": versions}
        put_call = "aput", [config, empty_checkpoint() | fields, {"step": index % 2}, versions]
        method, arguments = put_call if generator.random() < 0.85 else ("adelete_thread", [thread_id])
        await getattr(reference, method)(*arguments)
        task = asyncio.create_task(getattr(saver, method)(*arguments))
        await asyncio.sleep(0)
        if generator.random() < 0.5:
            task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        query = {
            "before": generator.choice([None, {"configurable": {"checkpoint_id": f"{generator.randrange(50):02}"}}]),
            "filter": generator.choice([None, {}, {"step": 1}]),
            "limit": generator.choice([None, None, -1, 0, 2]),
        }
        actual, expected = [
            [
                await store.aget(config),
                [(entry.checkpoint, entry.metadata) async for entry in store.alist(config, **query)],
            ]
            for store in (saver, reference)
        ]
        assert actual == expected, f"operation {index}: {method}"
