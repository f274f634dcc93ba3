"""One node's clock is 30 days ahead when it issues a watch ticket for 2 s. With --control, the clock is correct."""

import time
import urllib.parse

from harness.secured_cluster import SecuredCluster
from harness.workspace import IS_CONTROL, run_script


def run_scenario(workspace):
    cluster = SecuredCluster(workspace)
    cluster.set_offset(0 if IS_CONTROL else 30 * 86400)
    issued = cluster.call_api(cluster.nodes[0], "watch_ticket", session_id="chat/1", expires_in_ms=2000)
    cluster.set_offset(0)
    time.sleep(5)
    assert "error" not in cluster.call_api(cluster.nodes[1], "commit", session_id="chat/1", messages=["secret"])
    path = "/v1/watch?" + urllib.parse.urlencode({"session_id": "chat/1", "ticket": issued["ticket"]})
    if accepting_count := sum(cluster.send_request(node, path).status == 200 for node in cluster.nodes):
        return f"with correct clocks, {accepting_count} of 3 nodes accept the ticket after 5 s"


run_script(run_scenario)
