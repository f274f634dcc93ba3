"""A stale copy of a running node's directory must exit, wait or be ignored.

A node moves to a new address with a copy of its directory. During a store outage the old machine starts again with the
stale original. With --control the old machine stays off.
"""

import subprocess
import time

from upgrade_harness import IS_CONTROL, NEW_BINARY, Node, log_event, run_scenario, wait_until


def check_stale_directory(cluster):
    cluster.start_nodes()
    status = cluster.get_status()
    original = next(node for node in cluster.nodes if node.address != status["controller"]["leader_address"])
    node_id = next(node["node_id"] for node in status["nodes"] if node["address"] == original.address)
    original.stop_process()
    moved = Node(cluster, NEW_BINARY)
    subprocess.run(["cp", "-a", "--sparse=always", original.data_directory, moved.data_directory], check=True)
    cluster.nodes[cluster.nodes.index(original)] = moved
    moved.start_process()
    assert wait_until(cluster.is_healthy, 40)
    time.sleep(3)
    cluster.set_store_faults(down=True)
    if not IS_CONTROL:
        original.start_process()
    observations, map_versions, deadline = set(), [], time.monotonic() + 40
    while time.monotonic() < deadline:
        status = cluster.get_status()
        map_versions.append(status["controller"]["map_version"])
        if any(node["node_id"] == node_id and node["address"] == original.address for node in status["nodes"]):
            observations.add("the node has the stale process's address")
        if any(problem["code"] == "partition_unavailable" for problem in status["problems"]):
            observations.add("status reports partition_unavailable")
        time.sleep(0.37)
    log_event(f"the map version went from {map_versions[0]} to {map_versions[-1]}")
    return "; ".join(sorted(observations))


run_scenario(check_stale_directory)
