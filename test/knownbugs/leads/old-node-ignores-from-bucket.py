"""The current recover --from-bucket --force reaches a node of 73c4f65 (QCOMMIT_OLD_BINARY). It must be refused
without effect. --control uses current nodes, which refuse it because only one node runs."""

import os
import time

import harness
from harness import IS_CONTROL, Cluster, Store, log, run_script


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=1)
    current_binary, start_process = harness.BINARY, workspace.start_process
    if not IS_CONTROL:
        harness.BINARY = os.environ["QCOMMIT_OLD_BINARY"]
        workspace.start_process = lambda *values: start_process(
            *[value for value in values if value != "--allow-tmpfs"]
        )
    cluster = Cluster(workspace, "node", store.get_url("cluster"))
    cluster.initialize_nodes()
    harness.BINARY = current_binary
    survivor, *lost_nodes = cluster.nodes
    for node in lost_nodes:
        node.stop_process()
    time.sleep(3)
    result = cluster.run_command(
        "recover", "--from-bucket", "--force", *[node.address for node in lost_nodes], check=False
    )
    log(result.returncode, result.stdout, result.stderr)
    if forced_count := open(survivor.data_directory + ".log").read().count("forced a membership"):
        return (
            f"the command exited with {result.returncode}, after an ordinary recover had forced {forced_count} groups"
        )


run_script(run_scenario)
