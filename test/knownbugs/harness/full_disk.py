"""A node whose disk is a small tmpfs in a private mount namespace, which needs root."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster, call_node, encode_base64
from harness.store import Store
from harness.workspace import wait_until


def start_cluster_with_backlog(workspace, disk_size="48m"):
    """Commits 130 MB in a store outage, kills the last node and ends the outage. The first node has disk_size."""
    store, disk_path = Store(workspace, failure_rate=0), workspace.get_path("node-0")
    subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "-o", f"size={disk_size}", "tmpfs", disk_path], check=True)
    cluster = Cluster(workspace, "node", store.get_url("cluster"), ["--shutdown-delay", "0s"])
    cluster.initialize_nodes("--partitions", "6")
    _, healthy_node, dead_node = cluster.nodes
    store.set_faults(down=True)

    def commit_session(index):
        messages = [encode_base64(os.urandom(100_000))]
        call_node(healthy_node, "commit", 500, session_id=f"chat/{index}", encoding="base64", messages=messages)
        time.sleep(0.03)

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(commit_session, range(1300)))
    dead_node.stop_process()
    store.set_faults(down=False)
    time.sleep(15)
    return cluster


def find_flush_failure(cluster):
    """Returns a description if no flush succeeds within 40 s, or None."""
    try:
        wait_until(lambda: "error" not in call_node(cluster.nodes[1], "flush"), 40, "flush")
    except TimeoutError:
        return f"no flush succeeded within 40 s; status has {cluster.get_problem_codes()}"
