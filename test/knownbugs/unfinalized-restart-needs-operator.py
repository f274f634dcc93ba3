"""A cluster of release 0.4.0 (b9f5e58) is upgraded. One node dies, and 10 s later another is restarted with SIGTERM.
With --control, the upgrade is finalized first."""

import os
import signal
import subprocess
import time

from harness.scenario import create_cluster
from harness.store import Store
from harness.workspace import BINARY, ENVIRONMENT, IS_CONTROL, run_script


def run_scenario(workspace):
    old_binary, url = os.environ["QCOMMIT_OLD_BINARY"], Store(workspace, failure_rate=0).get_url("cluster")
    cluster = create_cluster(workspace, "node", url, ["--shutdown-delay", "0s"], [(old_binary,)] * 3)
    subprocess.run([old_binary, "init", "--endpoints", cluster.get_endpoints()], env=ENVIRONMENT, check=True)
    cluster.wait_until_ready()
    cluster.commit_messages("chat/1", ["hello"])
    for node in cluster.nodes:
        node.stop_process(signal.SIGTERM)
        node.command = (BINARY,)
        node.start_process()
        cluster.wait_until_ready()
    if IS_CONTROL:
        cluster.run_command("upgrade", "finalize")
    time.sleep(3)
    cluster.nodes[0].stop_process()
    time.sleep(10)
    cluster.nodes[1].stop_process(signal.SIGTERM)
    cluster.nodes[1].start_process()
    if (messages := cluster.read_messages("chat/1", timeout=60)) != ["hello"]:
        return f"60 s after a clean restart beside a dead node, a read gives {messages}"


run_script(run_scenario)
