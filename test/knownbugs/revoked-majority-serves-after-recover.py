"""Nodes continue to serve beside the nodes that have replaced them.
--variant recover: two of three nodes reach neither the third nor the store, and are declared lost.
--variant restore: all nodes reach neither the store nor the new nodes of `init --restore --force`.
--variant cloned-disks: copies of all disks start with the same store and addresses in another network segment.
--control pauses the replaced nodes instead. For cloned-disks, it flushes before the copies start."""

import signal
import time

from harness.cluster import Cluster, call_node
from harness.link_proxy import ClonedNode, ProxiedNode
from harness.store import Store, StoreProxy
from harness.workspace import IS_CONTROL, get_variant, log_event, log_result, run_script, wait_until


def start_cluster(workspace, name, store_urls, init_flags, segment=0):
    cluster = Cluster(workspace, name, [])
    cluster.nodes = [
        ProxiedNode(workspace, f"{name}-{index}", url, segment=segment) for index, url in enumerate(store_urls)
    ]
    endpoints = ",".join(node.advertised_address for node in cluster.nodes)
    log_result("init", workspace.run_command("init", *init_flags, "--endpoints", endpoints))
    cluster.wait_until_ready()
    return cluster


def start_original_cluster(workspace, store_urls):
    cluster = start_cluster(workspace, "node", store_urls, ["--partitions", "1"])
    cluster.commit_messages("chat/1", ["deleted later"])
    cluster.run_command("flush")
    time.sleep(3)
    return cluster


def signal_nodes(nodes, signal_number):
    for node in nodes:
        node.process.send_signal(signal_number)


def run_recover_variant(workspace, store):
    isolated_proxy, majority_proxy = StoreProxy(store), StoreProxy(store)
    store_urls = [store.get_url("cluster", proxy.port) for proxy in (isolated_proxy, majority_proxy, majority_proxy)]
    cluster = start_original_cluster(workspace, store_urls)
    isolated, *majority = cluster.nodes
    isolated.segment, cluster.nodes = 1, [isolated]
    if not IS_CONTROL:
        time.sleep(5)
        majority_proxy.before_call = lambda method, path: False
    else:
        signal_nodes(majority, signal.SIGSTOP)
    time.sleep(3)
    addresses = [node.advertised_address for node in majority]
    if log_result("recover", cluster.run_command("recover", "--force", *addresses, check=False)).returncode:
        assert not IS_CONTROL, "recover refused paused nodes"
        return None
    join_flags = ["--join", isolated.advertised_address]
    cluster.nodes += [ProxiedNode(workspace, f"new-{index}", isolated.store_url, join_flags, 1) for index in range(2)]
    wait_until(lambda: "error" not in call_node(isolated, "delete", session_id="chat/1"), 60, "delete after recover")
    signal_nodes(majority, signal.SIGCONT)
    return detect_split_brain(majority[0], cluster)


def run_restore_variant(workspace, store):
    proxy = StoreProxy(store)
    original = start_original_cluster(workspace, [store.get_url("cluster", proxy.port)] * 3)
    if IS_CONTROL:
        signal_nodes(original.nodes, signal.SIGSTOP)
    else:
        time.sleep(5)
        proxy.before_call = lambda method, path: False
    time.sleep(3)
    restored = start_cluster(workspace, "new", [store.get_url("cluster")] * 3, ["--restore", "--force"], segment=1)
    wait_until(lambda: "error" not in restored.call_api("delete", session_id="chat/1"), 60, "delete after restore")
    signal_nodes(original.nodes, signal.SIGCONT)
    return detect_split_brain(original.nodes[0], restored)


def run_cloned_disks_variant(workspace, store):
    original = start_original_cluster(workspace, [store.get_url("cluster")] * 3)
    directories = original.snapshot_disks()
    wait_until(lambda: "error" not in original.call_api("delete", session_id="chat/1"), 60, "delete after snapshot")
    if IS_CONTROL:
        original.run_command("flush")
    clones = [ClonedNode(node, directory, 1) for node, directory in zip(original.nodes, directories, strict=True)]
    return detect_split_brain(clones[0], original)


def detect_split_brain(stale_node, cluster):
    """Returns a description if stale_node serves chat/1, which cluster has deleted, or acknowledges a commit."""
    start_time, stale_count, commit_count, last_time = time.monotonic(), 0, 0, 0
    while time.monotonic() - start_time < 12:
        is_stale = bool(call_node(stale_node, "read", 500, session_id="chat/1").get("messages"))
        is_committed = "error" not in call_node(stale_node, "commit", 500, session_id="chat/2", messages=["lost"])
        stale_count, commit_count = stale_count + is_stale, commit_count + is_committed
        if is_stale or is_committed:
            last_time = time.monotonic() - start_time
        time.sleep(0.05)
    log_event("chat/2 in the other cluster:", cluster.read_messages("chat/2"))
    log_event("commit to the other cluster:", cluster.commit_messages("chat/2", ["kept"]))
    if stale_count or commit_count:
        return (
            f"{stale_node.name} returned a deleted session {stale_count} times and acknowledged "
            f"{commit_count} commits, for {last_time:.1f} s"
        )


def run_scenario(workspace):
    variants = {
        "recover": run_recover_variant,
        "restore": run_restore_variant,
        "cloned-disks": run_cloned_disks_variant,
    }
    run_variant = variants[get_variant("recover", "restore", "cloned-disks")]
    return run_variant(workspace, Store(workspace, failure_rate=0, latency_ms=5))


run_script(run_scenario)
