import hashlib
import operator
from typing import Annotated, TypedDict

from langgraph.graph import START, StateGraph


class ChatState(TypedDict):
    texts: Annotated[list, operator.add]


class AgentState(TypedDict):
    history: list
    reply: str


def create_text(name):
    """Return a deterministic text that is long enough to be stored in chunks."""
    return f"{name}:{hashlib.shake_256(name.encode()).hexdigest(600)}"


def get_expected_texts(*names):
    return [create_text(text) for name in names for text in (name, f"re {name}")]


class Chat:
    """Each turn calls `before_reply`, and then a subgraph that gets the whole history adds a reply."""

    def __init__(self, checkpointer, thread_id, before_reply=lambda: None):
        def create_reply(state):
            return {"reply": create_text("re " + state["history"][-1].partition(":")[0])}

        subgraph = StateGraph(AgentState).add_node("model", create_reply).add_edge(START, "model").compile(True)
        builder = StateGraph(ChatState).add_node("wait", lambda _: before_reply())
        builder.add_node("agent", lambda state: {"texts": [subgraph.invoke({"history": state["texts"]})["reply"]]})
        self.graph = builder.add_edge(START, "wait").add_edge("wait", "agent").compile(checkpointer)
        self.config = {"configurable": {"thread_id": thread_id}}

    def run_turn(self, name, durability="async"):
        self.graph.invoke({"texts": [create_text(name)]}, self.config, durability=durability)

    def read_texts(self):
        return self.graph.get_state(self.config).values.get("texts", [])
