"""extract --store reads disk snapshots that are older than the bucket, and prints a message that a flushed removal
has removed since. The import stores it again. Variants: a truncation (truncated); a delete whose erasure has finished
(erased). --control takes the snapshots after a flush."""

import time

from harness import IS_CONTROL, Cluster, Store, run_script
from steps import get_variant, log_result, snapshot_disks

VARIANT = get_variant("truncated", "erased")


def run_scenario(workspace):
    url = Store(workspace, failure_rate=0, latency_ms=5).get_url("cluster")
    cluster = Cluster(workspace, "node", url, ["--erase-deadline", "40s"])
    cluster.initialize_nodes("--partitions", "1")
    if VARIANT == "truncated":
        cluster.commit_messages("chat/1", ["question"])
    cluster.run_command("flush")
    cluster.commit_messages("chat/1", ["removed later"])
    if IS_CONTROL:
        cluster.run_command("flush")
    time.sleep(2)
    directories = snapshot_disks(cluster)
    if VARIANT == "truncated":
        cluster.commit_messages("chat/1", [], truncate_from=1)
    else:
        cluster.run_command("delete", "chat/1")
    cluster.run_command("flush")
    time.sleep(42 if VARIANT == "erased" else 0)
    store_flags = ["--store", url] if "--store" in workspace.run_command("extract", "--help").stdout else []
    result = log_result("extract", workspace.run_command("extract", *store_flags, *directories, check=False))
    if result.stdout:
        with open(workspace.get_path("unflushed.jsonl"), "w") as output:
            output.write(result.stdout)
        log_result("import", cluster.run_command("import", "--continue-sessions", output.name, check=False))
    if "removed later" in cluster.call_api("read", session_id="chat/1").get("messages", []):
        return f"extract exited with {result.returncode}, and its import stored a removed message again"


run_script(run_scenario)
