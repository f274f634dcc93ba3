"""The nodes start while their clocks show the year 2160, and the clocks are then corrected. --control uses 2147."""

import time

from harness.clock import Clock
from harness.cluster import call_node
from harness.scenario import start_cluster
from harness.workspace import IS_CONTROL, run_script

SECONDS_PER_YEAR = 365.25 * 86400


def run_scenario(workspace):
    clock = Clock(workspace)
    cluster = start_cluster(workspace, commands=[clock.command] * 3)
    cluster.kill_nodes()
    clock.write_offset(int(((2147 if IS_CONTROL else 2160) - 1970) * SECONDS_PER_YEAR - time.time()))
    for node in cluster.nodes:
        node.start_process()
    cluster.wait_until_ready()
    cluster.commit_messages("chat/1", ["before the correction"], commit_id="turn-1")
    clock.set_offset(cluster.nodes, 0)
    time.sleep(5)
    response = call_node(cluster.nodes[0], "commit", 20_000, session_id="chat/1", messages=["a"], commit_id="turn-2")
    if "error" in response:
        return f"with correct clocks, a commit gets {response['error']['code']} after 20 s"
    time.sleep(40)
    if not (head := call_node(cluster.nodes[0], "stat", session_id="chat/1")).get("flushed"):
        return f"with correct clocks, a commit is not flushed after 40 s: {head}"


run_script(run_scenario)
