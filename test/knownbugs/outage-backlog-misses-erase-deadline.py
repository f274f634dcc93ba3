"""A store outage leaves 80 MB of backlog, the store returns with 1 MB/s, and a later delete waits behind that backlog.
--control has no bandwidth limit."""

import os
import time

from harness.cluster import Cluster, encode_base64
from harness.store import Store
from harness.workspace import IS_CONTROL, run_script

ERASE_DEADLINE = 30


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0)
    url = store.get_url("cluster")
    cluster = Cluster(workspace, "node", url, ["--erase-deadline", f"{ERASE_DEADLINE}s", "--flush-interval", "2s"])
    cluster.initialize_nodes("--partitions", "1")
    cluster.commit_messages("chat/deleted", ["deleted"])
    cluster.run_command("flush")
    store.set_faults(down=True)
    for index in range(200):
        cluster.commit_messages(f"load/{index}", [encode_base64(os.urandom(400_000))], encoding="base64")
    store.set_faults(down=False, total_bytes_per_s=0 if IS_CONTROL else 1_000_000)
    cluster.run_command("delete", "chat/deleted")
    time.sleep(ERASE_DEADLINE)
    cluster.kill_nodes()
    store.set_faults(total_bytes_per_s=0)
    exported = workspace.run_command("export", "--store", url, "--prefix", "chat/")
    if '"messages":["deleted"]' in exported.stdout:
        return f"export returns the deleted session after the erase deadline of {ERASE_DEADLINE} s"


run_script(run_scenario)
