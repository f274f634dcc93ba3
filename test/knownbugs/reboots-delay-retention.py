"""The time across a reboot of all machines does not count toward the retention. A private mount namespace gives the
nodes a new boot ID at each start, which needs root. --control keeps the boot ID."""

import pathlib
import signal
import subprocess
import time
import uuid

from harness.cluster import Cluster
from harness.store import Store
from harness.workspace import IS_CONTROL, enter_mount_namespace, run_script

RETENTION_SECONDS, DOWNTIME_SECONDS, UPTIME_SECONDS = 40, 30, 15


def run_scenario(workspace):
    url = Store(workspace, failure_rate=0, latency_ms=1).get_url("cluster")
    cluster = Cluster(workspace, "node", url, ["--shutdown-delay", "0s", "--retention", f"{RETENTION_SECONDS}s"])
    cluster.initialize_nodes("--partitions", "1")
    cluster.commit_messages("chat/1", ["message"])
    cluster.run_command("flush")
    flush_time = time.monotonic()
    for boot_index in range(2):
        for node in cluster.nodes:
            node.process.send_signal(signal.SIGTERM)
        for node in cluster.nodes:
            node.process.wait(60)
        time.sleep(DOWNTIME_SECONDS)
        if not IS_CONTROL:
            path = pathlib.Path(workspace.directory) / f"boot-{boot_index}"
            path.write_text(f"{uuid.uuid4()}\n")
            subprocess.run(["mount", "--bind", path, "/proc/sys/kernel/random/boot_id"], check=True)
        for node in cluster.nodes:
            node.start_process()
        cluster.wait_until_ready()
        time.sleep(UPTIME_SECONDS)
    if cluster.read_messages("chat/1") != "not_found":
        return (
            f"the session is readable {time.monotonic() - flush_time:.0f} s after its flush, "
            f"with a retention of {RETENTION_SECONDS} s"
        )


enter_mount_namespace()
run_script(run_scenario)
