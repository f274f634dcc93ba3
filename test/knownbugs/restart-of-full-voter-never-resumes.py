"""One node is dead and another's disk is full. The operator stops the full node, enlarges its disk and starts it.
--control enlarges the disk without a restart. The disk is a tmpfs in a private mount namespace, which needs root."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster, call_node, encode_base64
from harness.store import Store
from harness.workspace import IS_CONTROL, run_script, wait_until


def run_scenario(workspace):
    store, disk_path = Store(workspace, failure_rate=0), workspace.get_path("node-0")
    subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "-o", "size=48m", "tmpfs", disk_path], check=True)
    cluster = Cluster(workspace, "node", store.get_url("cluster"), ["--shutdown-delay", "0s"])
    cluster.initialize_nodes("--partitions", "6")
    full_node, healthy_node, dead_node = cluster.nodes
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
    assert "partition_blocked" in cluster.get_problem_codes()
    if not IS_CONTROL:
        full_node.stop_process(signal.SIGTERM)
    subprocess.run(["mount", "-o", "remount,size=600m", disk_path], check=True)
    if not IS_CONTROL:
        full_node.start_process()
    try:
        wait_until(lambda: "error" not in call_node(healthy_node, "flush"), 40, "flush")
    except TimeoutError:
        return f"no flush succeeded within 40 s of the remedy; status has {cluster.get_problem_codes()}"


if not os.environ.get("QC_TEST_IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, QC_TEST_IN_NAMESPACE="1"))
run_script(run_scenario)
