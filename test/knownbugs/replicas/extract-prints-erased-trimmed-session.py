"""extract --store must skip a session that the restored cluster has deleted, also after its erasure.

The bucket has the session, and one unflushed commit replaces and trims its messages. --control omits the trim."""

import time

from harness import IS_CONTROL, Cluster, Store, log_event, run_script


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0)
    store_url, flags = store.get_url("cluster"), ["--erase-deadline", "20s", "--flush-interval", "500ms"]
    old_cluster = Cluster(workspace, "old", store_url, flags)
    old_cluster.initialize_nodes("--partitions", "1")
    old_cluster.commit_messages("chat/1", ["flushed"])
    assert "error" not in old_cluster.call_api("flush")
    store.set_faults(down=True)
    trim_index = 0 if IS_CONTROL else 1
    old_cluster.commit_messages("chat/1", ["trimmed", "unflushed"], truncate_from=0, trim_before=trim_index)
    time.sleep(1)
    old_cluster.kill_nodes()
    store.set_faults(down=False, failure_rate=0)
    cluster = Cluster(workspace, "new", store_url, flags)
    cluster.initialize_nodes("--restore", "--force")
    assert cluster.call_api("delete", session_id="chat/1")["deleted"]
    assert "error" not in cluster.call_api("flush")
    directories, start_time = [node.data_directory for node in old_cluster.nodes], time.monotonic()
    while (elapsed := time.monotonic() - start_time) < 25:
        result = workspace.run_command("extract", "--store", store_url, *directories, check=False)
        log_event(result.returncode, repr(result.stderr))
        if "unflushed" in result.stdout:
            return f"{elapsed:.0f} s after the delete, extract prints the session and exits with {result.returncode}"
        time.sleep(3)
    return None


run_script(run_scenario)
