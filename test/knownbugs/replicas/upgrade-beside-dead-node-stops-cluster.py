"""One of three nodes of release 0.3.0 is down, and the operator upgrades another after a graceful stop or a kill.
Commits stop until the command that status names has run, which must succeed.
QCOMMIT_OLD_BINARY names the binary of that release; without it, the script builds it. --control restarts the node with the old binary."""

import os
import re
import signal
import subprocess

from harness import BINARY, IS_CONTROL, Cluster, Store, get_variant, log_event, run_script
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
    variant = get_variant("stop", "kill")
    release_binary = os.environ.get("QCOMMIT_OLD_BINARY") or build_release(workspace)
    store = Store(workspace, failure_rate=0)
    cluster = Cluster(workspace, "node", store.get_url("cluster"), binary=release_binary)
    cluster.initialize_nodes("--partitions", "1")
    _, follower, dead_node = cluster.get_nodes_by_role()
    dead_node.stop_process()
    cluster.commit_messages("chat/1", ["with two nodes"])
    follower.stop_process(signal.SIGTERM if variant == "stop" else signal.SIGKILL)
    follower.binary = release_binary if IS_CONTROL else BINARY
    follower.start_process()
    if wait_for_commit(cluster, TIMEOUT):
        return None
    status = cluster.run_command("status", check=False).stdout
    arguments = re.search(r"qcommit (recover [0-9a-f]{16} --endpoints [0-9.:]+)", status).group(1).split()
    log_event(workspace.run_command(*arguments, "--force").stdout)
    assert wait_for_commit(cluster, TIMEOUT), "no commit after recover"
    assert cluster.read_messages("chat/1")[0] == "with two nodes"
    return f"the cluster accepted no commit for {TIMEOUT} s after the upgrade of one node, until recover"


run_script(run_scenario)
