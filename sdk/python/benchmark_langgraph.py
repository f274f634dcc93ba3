"""Measures the LangGraph checkpointer on a chat with two messages of 2,200 bytes per turn.

Usage: python benchmark_langgraph.py ENDPOINT TURN_COUNT
"""

import secrets
import statistics
import sys
import time

from langchain_core.messages import AIMessage, HumanMessage
from langgraph.checkpoint.base import BaseCheckpointSaver
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph

import qcommit
from qcommit.langgraph import QCommitSaver

THREAD_ID = secrets.token_hex()


def create_reply(state: MessagesState) -> MessagesState:
    return {"messages": [AIMessage(secrets.token_urlsafe(1650))]}


def measure_turn_ms(saver: BaseCheckpointSaver[str]) -> float:
    graph = StateGraph(MessagesState).add_node("reply", create_reply).add_edge(START, "reply").compile(saver)
    start = time.perf_counter()
    graph.invoke({"messages": [HumanMessage(secrets.token_urlsafe(1650))]}, {"configurable": {"thread_id": THREAD_ID}})
    return 1000 * (time.perf_counter() - start)


def run_benchmark(client: qcommit.Client, turn_count: int) -> None:
    for saver in (InMemorySaver(), QCommitSaver(client)):
        durations = [measure_turn_ms(saver) for _ in range(turn_count - 1)]
        print(f"{type(saver).__name__}, median of the last 9 turns: {statistics.median(durations[-9:]):.1f} ms")
    print(f"QCommitSaver, uncached: {measure_turn_ms(QCommitSaver(client)):.1f} ms")
    session_id = f"langgraph/{THREAD_ID}/log"
    print("stored bytes:", sum(len(message) for page in client.read_pages(session_id) for message in page.messages))
    client.delete(session_id)


if __name__ == "__main__":
    run_benchmark(qcommit.Client(sys.argv[1]), int(sys.argv[2]))
