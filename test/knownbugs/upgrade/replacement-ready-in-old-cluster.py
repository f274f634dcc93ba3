"""An empty node must not be ready before every partition has three voters on live nodes.

QCOMMIT_OLD_BINARY is the first release (73c4f65). Its three machines are replaced in turn by empty ones with the current
binary at new addresses, each after the previous replacement is ready. With --control the cluster starts with the current
binary.
"""

import signal

from upgrade_harness import IS_CONTROL, NEW_BINARY, OLD_BINARY, log_event, run_scenario, wait_until


def check_replacement(cluster):
    cluster.start_nodes(binary=NEW_BINARY if IS_CONTROL else OLD_BINARY, node_flags=["--dead-node-timeout", "20s"])
    leader = cluster.find_node(cluster.get_status()["controller"]["leader_address"])
    first, second = [node for node in cluster.nodes if node is not leader]
    first.stop_process()
    replacement = cluster.add_node(NEW_BINARY)
    log_event("started the first replacement")
    assert wait_until(replacement.is_ready, 90)
    replica_counts = {node["address"]: node["replica_count"] for node in cluster.get_status()["nodes"]}
    log_event(f"it is ready with {replica_counts[replacement.address]} replicas")
    second.stop_process(signal.SIGKILL)
    response = leader.call_api("commit", session_id="chat/1", messages=[1])
    if response[0] != 200:
        return (
            f"the replacement was ready with {replica_counts[replacement.address]} replicas, and the next replacement "
            f"stopped the cluster: status {response[0]}, {cluster.get_problem_codes()}"
        )


run_scenario(check_replacement)
