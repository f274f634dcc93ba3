"""All nodes of a cluster with new certificates restart with clocks that are 2 days slow. --control uses 20 hours."""

from harness.secured_cluster import SecuredCluster
from harness.workspace import IS_CONTROL, run_script, wait_until


def run_scenario(workspace):
    cluster = SecuredCluster(workspace, adjustable_node_count=3)
    for node in cluster.nodes:
        node.stop_process()
    cluster.clock.write_offset(-20 * 3600 if IS_CONTROL else -2 * 86400)
    for node in cluster.nodes:
        node.start_process()
    for node in cluster.nodes:
        wait_until(
            lambda: node.process.poll() is not None or cluster.send_request(node, "/readyz").status == 200,
            90,
            f"exit or readiness of {node.name}",
        )
    if any(exit_statuses := [node.process.poll() for node in cluster.nodes]):
        return f"the nodes exit with {exit_statuses}"


run_script(run_scenario)
