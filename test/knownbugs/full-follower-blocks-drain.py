"""The backlog of a store outage fills one node's disk, another node dies, and the store returns.
With --control, the disk holds the whole backlog."""

from harness.full_disk import find_flush_failure, start_cluster_with_backlog
from harness.workspace import IS_CONTROL, enter_mount_namespace, run_script


def run_scenario(workspace):
    return find_flush_failure(start_cluster_with_backlog(workspace, "600m" if IS_CONTROL else "48m"))


enter_mount_namespace()
run_script(run_scenario)
