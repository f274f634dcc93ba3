"""A session's first commits are unflushed when the cluster is lost. After init --restore the client appends to the same
session. extract --store must output the lost messages, which nothing has removed. --control flushes the first commit."""

import time

from harness import IS_CONTROL, Cluster, Store, run_script
from steps import log_result, snapshot_disks


def run_scenario(workspace):
    url = Store(workspace, failure_rate=0, latency_ms=5).get_url("cluster")
    cluster = Cluster(workspace, "old", url)
    cluster.initialize_nodes("--partitions", "1")
    cluster.commit_messages("chat/1" if IS_CONTROL else "chat/other", ["flushed"])
    cluster.run_command("flush")
    cluster.commit_messages("chat/1", ["acknowledged"])
    time.sleep(2)
    directories = snapshot_disks(cluster)
    cluster.remove_nodes()
    cluster = Cluster(workspace, "new", url)
    cluster.initialize_nodes("--restore")
    cluster.commit_messages("chat/1", ["after the restore"])
    result = log_result("extract", workspace.run_command("extract", "--store", url, *directories, check=False))
    cluster.run_command("flush")
    result = log_result(
        "extract after a flush", workspace.run_command("extract", "--store", url, *directories, check=False)
    )
    if "chat/1" not in result.stdout:
        return f"extract exited with {result.returncode} and omitted an acknowledged message that nothing has removed"


run_script(run_scenario)
