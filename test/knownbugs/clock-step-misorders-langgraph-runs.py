"""A LangGraph worker is cut off between its read and its first commit. Another worker completes the next turn, and the
nodes' clocks then step forward. With --control, they do not. It needs nftables."""

import subprocess
import time

from harness.clock import Clock
from harness.scenario import start_cluster, start_program
from harness.workspace import IS_CONTROL, run_script

GROUP_ID = 4242
RULES = f"table inet cut {{ chain output {{ type filter hook output priority 0; meta skgid {GROUP_ID} drop; }}; }}"
SOURCE = f"""
import operator, os, time
from typing import Annotated, TypedDict
from langgraph.graph import START, StateGraph
from qcommit.langgraph import QCommitSaver

class State(TypedDict):
    messages: Annotated[list, operator.add]

class Saver(QCommitSaver):
    def get_tuple(self, config):
        result = super().get_tuple(config)
        if args[1] == "first":
            print("has read", flush=True)
            time.sleep(3)
        return result

if args[1] == "first":
    os.setgid({GROUP_ID})
builder = StateGraph(State).add_node("model", lambda state: {{"messages": ["reply"]}}).add_edge(START, "model")
graph, config = builder.compile(Saver(qcommit.Client(args[0]))), {{"configurable": {{"thread_id": "chat"}}}}
print(graph.get_state(config).values if args[1] == "read" else graph.invoke({{"messages": [args[1]]}}, config))
"""


def run_scenario(workspace):
    clock = Clock(workspace)
    cluster = start_cluster(workspace, partition_count=1, commands=[clock.command] * 3)

    def start_worker(question):
        return start_program(workspace, "python", SOURCE, cluster.get_endpoints(), question).stdout

    first_output = start_worker("first")
    assert first_output.readline() == "has read\n"
    subprocess.run(["nft", RULES], check=True)
    time.sleep(4)
    second_state = start_worker("second").read().strip()
    assert "second" in second_state and "first" not in second_state, second_state
    clock.set_offset(cluster.nodes, 0 if IS_CONTROL else 60)
    subprocess.run(["nft", "delete table inet cut"], check=True)
    assert "first" in first_output.read(), "the first run has failed"
    if (state := start_worker("read").read().strip()) != second_state:
        return f"the later turn returned {second_state}, and the thread now has {state}"


run_script(run_scenario)
