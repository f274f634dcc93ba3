"""Two of the controller's three voters crash in a cluster that has grown from 4 to 7 nodes. All partitions of the
third keep two replicas. With --control, only one voter crashes."""

import time

from harness.cluster import Node
from harness.scenario import start_cluster
from harness.workspace import BINARY, IS_CONTROL, run_script, send_request


def start_grown_cluster(workspace):
    """Returns a cluster in which no partition has the controller's three nodes, and those nodes."""
    for attempt in range(8):
        cluster = start_cluster(workspace, partition_count=4, commands=[(BINARY,)] * 4, name=f"cluster-{attempt}")
        for index in range(4, 7):
            cluster.nodes.append(Node(workspace, f"{cluster.name}-{index}", cluster.store_url, cluster.nodes[0].flags))
        cluster.wait_until_ready()
        time.sleep(20)
        status = cluster.get_status()
        addresses = set(status["controller"]["addresses"])
        if not any(group["is_moving"] or set(group["addresses"]) == addresses for group in status["partitions"]):
            return cluster, [node for node in cluster.nodes if node.address in addresses]
        cluster.kill_nodes()
    raise RuntimeError("in 8 clusters, a partition has the controller's three nodes")


def run_scenario(workspace):
    _, (survivor, *others) = start_grown_cluster(workspace)
    for node in others[: 1 if IS_CONTROL else 2]:
        node.stop_process()
    time.sleep(8)
    status_code, body = send_request(survivor.http_port, "GET", "/readyz")
    if status_code != 200:
        return f"all partitions of a node have a quorum, but /readyz gives {body}"


run_script(run_scenario)
