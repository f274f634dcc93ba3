"""In a rolling upgrade, an upgraded node executes a prefix delete while the leader has release 0.3.0. One session gets
commits continuously, and its earlier history must still be deleted. --control sends the request to a 0.3.0 follower."""

import json
import signal
import time

from node_harness import BINARY, IS_CONTROL, Cluster, Store, log_event, run_script, send_request
from old_release import build_release

WRITER_SOURCE = """
import { QcommitClient } from "./sdk/typescript/dist/index.js";
const client = await QcommitClient.connect({ endpoints: process.argv[1].split(",") });
setInterval(() => client.commit("user-7/chat", ["1"]), 1);
"""


def run_scenario(workspace):
    old_binary = build_release(workspace.get_path("release"))
    cluster = Cluster(workspace, "node", Store(workspace).get_url("cluster"), binary=old_binary)
    cluster.initialize_nodes("--partitions", "1")
    _, upgraded_node, old_follower = cluster.get_nodes_by_role()
    upgraded_node.stop_process(signal.SIGTERM)
    upgraded_node.binary = BINARY
    upgraded_node.start_process()
    cluster.wait_until_ready()
    assert cluster.get_nodes_by_role()[0] is not upgraded_node
    cluster.commit_messages("user-7/chat", ["SECRET-4111"])
    for index in range(3):
        workspace.start_process(
            f"writer-{index}", "--input-type=module", "-e", WRITER_SOURCE, cluster.get_endpoints(), binary="node"
        )
    time.sleep(2)
    node = old_follower if IS_CONTROL else upgraded_node
    start_time = time.monotonic()
    status, body = send_request(
        node.http_port,
        "POST",
        "/v1/delete_prefix",
        json.dumps({"prefix": "user-7/"}),
        {"Content-Type": "application/json"},
    )
    duration = time.monotonic() - start_time
    log_event(f"status {status} after {duration:.2f} s: {body[:200]}")
    if status != 200 or duration > 2:
        return f"the prefix delete of one session ended with status {status} after {duration:.1f} s"


run_script(run_scenario)
