"""Commits of 4 MB/s outrun a store of 1 MB/s, and a delete waits behind the backlog. --control has no bandwidth limit."""

import collections
import os
import threading
import time

from harness import IS_CONTROL, Cluster, Store, encode_base64, log_event, run_script

ERASE_DEADLINE = 40


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0)
    url = store.get_url("cluster")
    cluster = Cluster(workspace, "node", url, ["--erase-deadline", f"{ERASE_DEADLINE}s", "--flush-interval", "2s"])
    cluster.initialize_nodes("--partitions", "1")
    cluster.commit_messages("chat/deleted", ["deleted"])
    cluster.run_command("flush")
    store.set_faults(total_bytes_per_s=0 if IS_CONTROL else 1_000_000)
    result_counts, is_stopped = collections.Counter(), threading.Event()

    def send_commits():
        for index in range(1200):
            response = cluster.call_api(
                "commit", session_id=f"load/{index}", encoding="base64", messages=[encode_base64(os.urandom(400_000))]
            )
            result_counts[response.get("error", {}).get("code", "acknowledged")] += 1
            if is_stopped.wait(0.09):
                return

    threading.Thread(target=send_commits, daemon=True).start()
    time.sleep(25)
    cluster.run_command("delete", "chat/deleted")
    time.sleep(ERASE_DEADLINE + 5)
    log_event(dict(result_counts), cluster.get_problem_codes())
    is_stopped.set()
    counts = dict(result_counts)
    cluster.kill_nodes()
    store.set_faults(total_bytes_per_s=0)
    exported = workspace.run_command("export", "--store", url, "--prefix", "chat/", check=False)
    if '"messages":["deleted"]' in exported.stdout:
        return f"export returns the deleted session after the erase deadline of {ERASE_DEADLINE} s; commits: {counts}"


run_script(run_scenario)
