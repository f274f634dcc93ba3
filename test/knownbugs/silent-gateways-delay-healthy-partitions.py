"""The three replicas of one partition are paused, in a cluster of 18 nodes with gateway routing. Every other node then
commits to partitions whose replicas all run. --control has direct routing."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import xxhash

from harness.cluster import call_node
from harness.scenario import start_cluster
from harness.workspace import BINARY, IS_CONTROL, run_script, wait_until

NODE_COUNT, TIMEOUT_MS, SESSION_COUNT = 18, 2500, 3


def find_session_id(partition):
    hashes = range(int(partition["first_hash"], 16), int(partition["last_hash"], 16) + 1)
    return next(f"chat/{i}" for i in range(10**6) if xxhash.xxh64_intdigest(f"chat/{i}".encode()) in hashes)


def find_failing_nodes(nodes, partitions):
    """Returns the nodes that fail a commit to each of partitions."""
    for session_id in map(find_session_id, partitions):
        with ThreadPoolExecutor(NODE_COUNT) as pool:
            responses = list(pool.map(lambda node: call_node(node, "commit", TIMEOUT_MS, session_id=session_id), nodes))
        nodes = [node for node, response in zip(nodes, responses) if "error" in response]
        time.sleep(4)  # The next commit must not share a pending handshake with this one.
    return nodes


def run_scenario(workspace):
    flags = ["--client-routing", "direct" if IS_CONTROL else "gateway"]
    cluster = start_cluster(workspace, flags, 4 * NODE_COUNT, [(BINARY,)] * NODE_COUNT)
    # Gateways are chosen at random, so the replicas of a partition may be those of no node.
    for position in 0.02, 0.36, 0.70, 0.19:
        wait_until(lambda: not cluster.get_problem_codes(), 120, "healthy status")
        partitions = cluster.get_status()["partitions"]
        paused_partition, *later_partitions = partitions[int(position * len(partitions)) :]
        addresses = set(paused_partition["addresses"])
        intact_partitions = [partition for partition in later_partitions if not addresses & set(partition["addresses"])]
        paused_nodes = [node for node in cluster.nodes if node.address in addresses]
        for node in paused_nodes:
            node.process.send_signal(signal.SIGSTOP)
        time.sleep(6)  # All elections end.
        running_nodes = [node for node in cluster.nodes if node not in paused_nodes]
        if failing_nodes := find_failing_nodes(running_nodes, intact_partitions[:SESSION_COUNT]):
            assert failing_nodes != running_nodes, "the intact partitions serve through no node"
            return f"{len(failing_nodes)} running nodes fail their commits to {SESSION_COUNT} intact partitions"
        for node in paused_nodes:
            node.process.send_signal(signal.SIGCONT)


run_script(run_scenario)
