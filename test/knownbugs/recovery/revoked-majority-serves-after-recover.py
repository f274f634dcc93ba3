"""Two of three nodes reach neither the third nor the store, are declared lost, and continue to serve. --control pauses
them instead."""

import signal
import time

from harness import IS_CONTROL, Cluster, Store, call_node, log, run_script, wait_until
from link_proxy import ProxiedNode
from steps import log_result
from store_proxy import StoreProxy


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=5)
    isolated_proxy, majority_proxy = StoreProxy(store), StoreProxy(store)
    cluster = Cluster(workspace, "node", store.get_url("cluster"), node_count=0)
    cluster.nodes = [
        ProxiedNode(workspace, f"node-{index}", store.get_url("cluster", proxy.port))
        for index, proxy in enumerate([isolated_proxy, majority_proxy, majority_proxy])
    ]
    workspace.run_command(
        "init", "--partitions", "1", "--endpoints", ",".join(node.advertised_address for node in cluster.nodes)
    )
    cluster.wait_until_ready()
    cluster.commit_messages("chat/1", ["deleted later"])
    cluster.run_command("flush")
    time.sleep(3)
    isolated, *majority = cluster.nodes
    isolated.segment, cluster.nodes = 1, [isolated]

    def signal_majority(signal_number):
        for node in majority:
            node.process.send_signal(signal_number)

    if not IS_CONTROL:
        time.sleep(5)
        majority_proxy.before_call = lambda method, path: False
    else:
        signal_majority(signal.SIGSTOP)
    time.sleep(3)
    addresses = [node.advertised_address for node in majority]
    if log_result("recover", cluster.run_command("recover", "--force", *addresses, check=False)).returncode:
        assert not IS_CONTROL, "recover refused paused nodes"
        return None
    join_flags = ["--join", isolated.advertised_address]
    cluster.nodes += [ProxiedNode(workspace, f"new-{index}", isolated.store_url, join_flags, 1) for index in range(2)]
    wait_until(lambda: "error" not in call_node(isolated, "delete", session_id="chat/1"), 60, "delete after recover")
    signal_majority(signal.SIGCONT)
    start_time, stale_count, commit_count, last_time = time.monotonic(), 0, 0, 0
    while time.monotonic() - start_time < 12:
        is_stale = bool(call_node(majority[0], "read", 500, session_id="chat/1").get("messages"))
        is_committed = "error" not in call_node(majority[0], "commit", 500, session_id="chat/2", messages=["lost"])
        stale_count, commit_count = stale_count + is_stale, commit_count + is_committed
        if is_stale or is_committed:
            last_time = time.monotonic() - start_time
        time.sleep(0.05)
    log("chat/2 in the recovered cluster:", cluster.read_session("chat/2"))
    if stale_count or commit_count:
        return (
            f"revoked nodes returned a deleted session {stale_count} times and acknowledged "
            f"{commit_count} commits, for {last_time:.1f} s"
        )


run_script(run_scenario)
