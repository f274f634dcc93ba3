"""One of three nodes of release 0.3.0 is down, and the operator upgrades another with a graceful restart.
QCOMMIT_RELEASE_BINARY names the binary of that release; without it, the script builds it. --control restarts the node with the old binary."""

import os
import re
import signal
import subprocess

from harness import BINARY, IS_CONTROL, Cluster, Store, log_event, run_script
from machines import wait_for_commit

TIMEOUT = 30


def build_release(workspace):
    directory = workspace.get_path("release")
    subprocess.run(
        [
            "sh",
            "-c",
            'mkdir "$1" && git archive bd29a1d | tar -x -C "$1" && go build -C "$1" -o qcommit ./cmd/qcommit',
            "-",
            directory,
        ],
        check=True,
    )
    return os.path.join(directory, "qcommit")


def run_scenario(workspace):
    release_binary = os.environ.get("QCOMMIT_RELEASE_BINARY") or build_release(workspace)
    store = Store(workspace, failure_rate=0)
    cluster = Cluster(workspace, "node", store.get_url("cluster"), binary=release_binary)
    cluster.initialize_nodes("--partitions", "1")
    _, follower, dead_node = cluster.get_nodes_by_role()
    dead_node.stop_process()
    cluster.commit_messages("chat/1", ["with two nodes"])
    follower.stop_process(signal.SIGTERM)
    follower.binary = release_binary if IS_CONTROL else BINARY
    follower.start_process()
    if wait_for_commit(cluster, TIMEOUT):
        return None
    node_id = re.search(r"qcommit recover ([0-9a-f]{16})", cluster.run_command("status", check=False).stdout).group(1)
    result = cluster.run_command("recover", node_id, "--force", check=False)
    log_event("recover:", result.returncode, result.stderr.strip())
    if not wait_for_commit(cluster, TIMEOUT):
        return f"the cluster accepts no commit after the upgrade of one node, and the command that status names exits with {result.returncode}"


run_script(run_scenario)
