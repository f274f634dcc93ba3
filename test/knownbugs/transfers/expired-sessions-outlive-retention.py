"""A session must expire within the documented bound. Variant "restore" restores a backup after the session has expired.
Variant "restarts" stops the cluster repeatedly, as a development machine does each night.
--control leaves out each of these."""

import signal
import time

from harness import IS_CONTROL, Cluster, Store, get_variant, run_script

VARIANT = get_variant("restore", "restarts")
RETENTION_SECONDS = 40
SCAN_INTERVAL_SECONDS = RETENTION_SECONDS / 4


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=1)
    url, backup_url, restored_url = map(store.get_url, ["cluster", "backups", "restored"])
    cluster = Cluster(workspace, "node", url, ["--shutdown-delay", "0s"])
    cluster.initialize_nodes("--partitions", "1")
    cluster.run_command("settings", "set", "--retention", f"{RETENTION_SECONDS}s", "--yes")
    cluster.commit_messages("chat/1", ["message"])
    cluster.run_command("flush")
    flush_time = time.monotonic()
    deadline = flush_time + 2 * RETENTION_SECONDS + SCAN_INTERVAL_SECONDS
    if IS_CONTROL:
        time.sleep(RETENTION_SECONDS + 3 * SCAN_INTERVAL_SECONDS)
    elif VARIANT == "restore":
        workspace.run_command("backup", "--store", url, "--to", backup_url)
        cluster.remove_nodes()
        time.sleep(RETENTION_SECONDS + 2)
        workspace.run_command("backup", "restore", "--from", backup_url, "--backup", "latest", "--to", restored_url)
        cluster = Cluster(workspace, "restored", restored_url)
        cluster.initialize_nodes("--restore")
        time.sleep(2.5 * SCAN_INTERVAL_SECONDS)
    else:
        while time.monotonic() < deadline:
            for node in cluster.nodes:
                node.process.send_signal(signal.SIGTERM)
            for node in cluster.nodes:
                node.process.wait(60)
            time.sleep(30)
            for node in cluster.nodes:
                node.start_process()
            cluster.wait_until_ready()
            time.sleep(1.5 * SCAN_INTERVAL_SECONDS)
    if cluster.read_session("chat/1"):
        return (
            f"the session is readable {time.monotonic() - flush_time:.0f} s after its flush, "
            f"with a retention of {RETENTION_SECONDS} s"
        )


run_script(run_scenario)
