"""One wrong bit in the only manifest of an idle partition makes a restore lose all its sessions. --control omits the
corruption."""

from harness import IS_CONTROL, Cluster, Store, run_script, wait_until
from steps import corrupt_object, log_result


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=5)
    url = store.get_url("cluster")
    cluster = Cluster(workspace, "old", url, ["--erase-deadline", "40s"])
    cluster.initialize_nodes("--partitions", "1")
    for index in range(50):
        cluster.commit_messages(f"chat/{index}", [index])
    cluster.run_command("flush")
    wait_until(lambda: len(store.list_keys("cluster/manifests/")) == 1, 200, "collection of the older manifests")
    cluster.remove_nodes()
    if not IS_CONTROL:
        corrupt_object(store, store.list_keys("cluster/manifests/")[-1])
    cluster = Cluster(workspace, "new", url)
    log_result("init", cluster.initialize_nodes("--restore", "--allow-missing-data"))
    if lost_count := [cluster.read_session(f"chat/{index}") for index in range(50)].count(None):
        return f"{lost_count} of 50 sessions are gone, although all index and data objects are intact"


run_script(run_scenario)
