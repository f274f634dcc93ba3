"""During a rolling upgrade, every ready node must serve HTTP requests for every session.

QCOMMIT_OLD_BINARY is the first release (73c4f65). One of three nodes with default settings is upgraded as the runbook
describes, without any fault. With --control it restarts with the old binary.
"""

import concurrent.futures
import time

from upgrade_harness import IS_CONTROL, NEW_BINARY, OLD_BINARY, log_event, run_scenario, wait_until

SESSION_COUNT = 30


def send_requests(node, operation, **fields):
    """Returns the errors of one request per session."""
    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as pool:
        responses = pool.map(
            lambda index: node.call_api(operation, timeout=10, session_id=f"chat/{index}", **fields),
            range(SESSION_COUNT),
        )
    return [response for response in responses if response[0] != 200]


def check_forwarding(cluster):
    cluster.start_nodes(binary=OLD_BINARY)
    node = cluster.nodes[0]
    assert not send_requests(node, "commit", messages=["before"])
    cluster.upgrade_node(node, OLD_BINARY if IS_CONTROL else NEW_BINARY)
    time.sleep(3)
    assert wait_until(cluster.is_healthy, 30)
    log_event("all nodes are ready, and status has no problem")
    commit_errors, read_errors = send_requests(node, "commit", messages=["after"]), send_requests(node, "read")
    list_status = node.call_api("list", timeout=10)[0]
    assert not send_requests(cluster.nodes[1], "commit", messages=["through an old node"])
    if commit_errors or read_errors or list_status != 200:
        log_event((commit_errors + read_errors)[:1])
        return (
            f"on the upgraded node {len(commit_errors)} of {SESSION_COUNT} commits and {len(read_errors)} of "
            f"{SESSION_COUNT} reads failed after 10 s, and list returned status {list_status}"
        )


run_scenario(check_forwarding)
