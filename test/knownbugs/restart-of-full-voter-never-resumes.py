"""One node is dead and another's disk is full. The operator stops the full node, enlarges its disk and starts it.
--control enlarges the disk without a restart. The disk is a tmpfs in a private mount namespace, which needs root."""

import signal
import subprocess

from harness.full_disk import find_flush_failure, start_cluster_with_backlog
from harness.workspace import IS_CONTROL, enter_mount_namespace, run_script


def run_scenario(workspace):
    cluster = start_cluster_with_backlog(workspace)
    full_node = cluster.nodes[0]
    assert "partition_blocked" in cluster.get_problem_codes()
    if not IS_CONTROL:
        full_node.stop_process(signal.SIGTERM)
    subprocess.run(["mount", "-o", "remount,size=600m", full_node.data_directory], check=True)
    if not IS_CONTROL:
        full_node.start_process()
    return find_flush_failure(cluster)


enter_mount_namespace()
run_script(run_scenario)
