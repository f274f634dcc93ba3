"""Two nodes lose their disks, and `recover` continues from the third. The store then fails, and empty nodes start.
--control leaves the store running."""

import shutil
import time

from harness.cluster import Cluster, call_node
from harness.store import Store
from harness.workspace import IS_CONTROL, log_result, run_script, wait_until


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=5)
    cluster = Cluster(workspace, "node", store.get_url("cluster"))
    cluster.initialize_nodes("--partitions", "3")
    cluster.commit_messages("chat/1", ["first"])
    time.sleep(1)
    survivor, *lost_nodes = cluster.nodes
    for node in lost_nodes:
        node.stop_process()
        shutil.rmtree(node.data_directory)
    log_result("recover", cluster.run_command("recover", "--force", *(node.address for node in lost_nodes)))
    if not IS_CONTROL:
        store.set_faults(failure_rate=1)
    for node in lost_nodes:
        node.start_process()
    try:
        wait_until(
            lambda: "error" not in call_node(survivor, "commit", session_id="chat/1", messages=["m"]), 30, "commit"
        )
    except TimeoutError:
        return "no commit succeeded within 30 s after the start of two empty nodes"


run_script(run_scenario)
