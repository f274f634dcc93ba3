"""A token expires, and then one node's clock jumps back by an hour. With --control, the clock stays correct."""

import time

from harness.secured_cluster import SecuredCluster
from harness.workspace import IS_CONTROL, run_script


def run_scenario(workspace):
    cluster = SecuredCluster(workspace)
    assert "error" not in cluster.call_api(cluster.nodes[1], "commit", session_id="chat/1", messages=["secret"])
    token = cluster.add_token("temporary", "--expires-in", "4s")
    time.sleep(6)
    for node in cluster.nodes:
        assert "expired" in cluster.call_api(node, "read", token, session_id="chat/1")["error"]["message"]
    cluster.set_offset(0 if IS_CONTROL else -3600)
    if "messages" in cluster.call_api(cluster.nodes[0], "read", token, session_id="chat/1"):
        return "an expired token reads a session through the slow node"


run_script(run_scenario)
