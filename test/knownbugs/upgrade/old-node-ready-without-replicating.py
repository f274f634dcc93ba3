"""A node of release 0.2 must not count as a healthy voter of partitions whose entries it cannot read.

QCOMMIT_OLD_BINARY is release 0.2 (51fb73e). After a complete rolling upgrade one node is started with the old binary by
mistake, and clients then begin to set metadata. With --control that node restarts with the current binary.
"""

import concurrent.futures
import time

from upgrade_harness import IS_CONTROL, NEW_BINARY, OLD_BINARY, log_event, run_scenario, wait_until

SESSION_COUNT = 24


def count_failed_commits(node, **fields):
    def send_commit(index):
        return node.call_api("commit", 8, session_id=f"chat/{index}", messages=[1], **fields)[0] != 200

    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as pool:
        return sum(pool.map(send_commit, range(SESSION_COUNT)))


def check_old_node(cluster):
    cluster.start_nodes(binary=OLD_BINARY)
    for node in cluster.nodes:
        cluster.upgrade_node(node)
    time.sleep(3)
    first, second, third = cluster.nodes
    third.stop_process()
    third.start_process(NEW_BINARY if IS_CONTROL else OLD_BINARY)
    if not wait_until(cluster.is_healthy, 20):
        assert not IS_CONTROL
        return None
    time.sleep(5)
    log_event(f"{count_failed_commits(first, metadata={'title': 'a'})} of {SESSION_COUNT} commits with metadata failed")
    for _ in range(25):
        count_failed_commits(first)
        time.sleep(1)
    result = cluster.run_command("status")
    log_event(f"readiness: {[node.get_readiness() for node in cluster.nodes]}\n{result.stdout}")
    if not all(node.is_ready() for node in cluster.nodes) and result.returncode != 0:
        return None
    second.stop_process()
    time.sleep(3)
    if failed_count := count_failed_commits(first):
        log_event(cluster.run_command("status").stdout)
        return (
            f"all nodes were ready or status had no problem, but after SIGTERM of one node {failed_count} of "
            f"{SESSION_COUNT} plain commits failed"
        )


run_scenario(check_old_node)
