"""After all fast clocks are corrected, a new commit ID in the SDKs' format must be accepted.

All clocks are 40 s ahead for 60 s, so the corrected time repeats that of expired IDs. --control is 30 days ahead instead.
"""

import time

from harness.clock import Clock
from harness.cluster import Cluster, call_node, generate_commit_id
from harness.store import Store
from harness.workspace import IS_CONTROL, run_script

OFFSET_SECONDS = 30 * 86400 if IS_CONTROL else 40


def send_commit(cluster, offset_seconds):
    commit_id = generate_commit_id(offset_seconds)
    return call_node(cluster.nodes[0], "commit", 10_000, session_id="chat/1", messages=[1], commit_id=commit_id)


def run_scenario(workspace):
    clock, url = Clock(workspace), Store(workspace, failure_rate=0).get_url("cluster")
    cluster = Cluster(workspace, "node", url, ["--dedup-window", "5s", "--flush-interval", "1s"], clock.command)
    cluster.initialize_nodes()
    send_commit(cluster, 0)
    clock.set_offset(cluster.nodes, OFFSET_SECONDS)
    for _ in range(60):
        send_commit(cluster, OFFSET_SECONDS)
        time.sleep(1)
    clock.set_offset(cluster.nodes, 0)
    time.sleep(2)
    if "error" in (response := send_commit(cluster, 0)):
        return f"with correct clocks, a new generated ID gets {response}"


run_script(run_scenario)
