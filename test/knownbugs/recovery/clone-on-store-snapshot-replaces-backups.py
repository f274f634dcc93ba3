"""A clone is restored on a snapshot of the store that has the original's URL, as in two Kubernetes namespaces. Proxies
replace the name resolution. The fake store has no snapshots, so the clone gets the objects with their original times,
and the original cluster continues on a copy. --control gives the clone's store a different URL."""

import types

from harness import IS_CONTROL, Cluster, Store, run_script
from steps import log_result
from store_copy import copy_store
from store_proxy import StoreProxy


def run_scenario(workspace):
    snapshot, continued, backups = (Store(workspace, failure_rate=0, latency_ms=1) for _ in range(3))
    node_target, backup_target = (types.SimpleNamespace(port=snapshot.port) for _ in range(2))
    shared_url = snapshot.get_url("cluster", StoreProxy(backup_target).port)

    def run_backup(store, url):
        backup_target.port = store.port
        result = workspace.run_command("backup", "--store", url, "--to", backups.get_url("backups"), check=False)
        return log_result("backup", result).returncode

    original = Cluster(workspace, "original", snapshot.get_url("cluster", StoreProxy(node_target).port))
    original.initialize_nodes()
    original.commit_messages("chat/1", ["before the snapshot"])
    original.run_command("flush")
    assert run_backup(snapshot, shared_url) == 0
    copy_store(snapshot, continued)
    node_target.port = continued.port
    original.commit_messages("chat/2", ["only in the original"])
    original.run_command("flush")
    Cluster(workspace, "clone", snapshot.get_url("cluster")).initialize_nodes("--restore")
    clone_status = run_backup(snapshot, snapshot.get_url("cluster") if IS_CONTROL else shared_url)
    if original_status := run_backup(continued, shared_url):
        return f"the clone's backup exited with {clone_status}, and the original's next backup with {original_status}"


run_script(run_scenario)
