"""The bucket loses the settings revision that turned the retention off, and all disks are lost. The restored cluster
uses the earlier retention. --control keeps the revision."""

import time

from harness import IS_CONTROL, Cluster, Store, run_script, wait_until
from steps import log_result


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=1)
    url, flags = store.get_url("cluster"), ["--flush-interval", "500ms", "--erase-deadline", "8s"]
    cluster = Cluster(workspace, "old", url, flags)
    cluster.initialize_nodes("--partitions", "1")

    def set_retention(retention):
        earlier_keys = set(store.list_keys("cluster/settings/"))
        cluster.run_command("settings", "set", "--retention", retention, "--yes")
        return max(wait_until(lambda: set(store.list_keys("cluster/settings/")) - earlier_keys, 30, "new revision"))

    set_retention("10s")
    newest_key = set_retention("0")
    cluster.commit_messages("chat/1", ["permanent"])
    cluster.run_command("flush")
    cluster.remove_nodes()
    if not IS_CONTROL:
        store.delete_object(newest_key)
    cluster = Cluster(workspace, "new", url, flags)
    if log_result("init --restore", cluster.run_command("init", "--restore", check=False)).returncode:
        assert not IS_CONTROL, "init --restore refused an intact bucket"
        return None
    cluster.wait_until_ready()
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline:
        if cluster.read_session("chat/1") is None:
            return "init --restore succeeded with the earlier retention, which deleted chat/1"
        time.sleep(0.5)


run_script(run_scenario)
