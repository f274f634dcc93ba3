"""The store refuses the PUTs of manifests while one partition makes 400 flushes, and the nodes are then lost.
With --control, the manifests are stored."""

import time

from harness.cluster import call_node
from harness.scenario import create_cluster
from harness.store import Store, StoreProxy
from harness.workspace import IS_CONTROL, run_script

FLUSH_COUNT, MAX_DURATION_SECONDS = 400, 40


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0)
    proxy = StoreProxy(store)
    cluster = create_cluster(workspace, "node", store.get_url("data", proxy.port))
    cluster.initialize_nodes("--partitions", "3")
    proxy.before_call = lambda method, path: IS_CONTROL or method != "PUT" or "/manifests/" not in path
    for index in range(FLUSH_COUNT):
        cluster.commit_messages("chat/1", [index])
        call_node(cluster.nodes[0], "flush", 120, session_id="chat/1")
    time.sleep(3)
    cluster.kill_nodes()
    proxy.before_call = lambda method, path: True
    restored, start_time = create_cluster(workspace, "restored", cluster.store_url), time.monotonic()
    restored.run_command("init", "--restore", timeout=500)
    if (duration := time.monotonic() - start_time) > MAX_DURATION_SECONDS:
        return f"the restore of one session with {FLUSH_COUNT} small commits took {duration:.0f} s"


run_script(run_scenario)
