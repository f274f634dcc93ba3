"""A clone runs on a copy of the bucket in another store whose URL is equal, such as http://minio:9000 in two Kubernetes
namespaces. A proxy stands for the name resolution. --control gives the clone's store a different URL."""

from harness import IS_CONTROL, Cluster, Store, log, run_script
from request_proxy import RequestProxy


def run_scenario(workspace):
    original_store, clone_store, backup_store = (Store(workspace, failure_rate=0, latency_ms=1) for _ in range(3))
    proxy, backup_url = RequestProxy(original_store), backup_store.get_url("backups")

    def run_backup(store):
        proxy.store_port = store.port
        port = store.port if IS_CONTROL else proxy.server_port
        result = workspace.run_command(
            "backup", "--store", store.get_url("cluster", port), "--to", backup_url, check=False
        )
        log(result.returncode, result.stdout, result.stderr)
        return result.returncode

    original = Cluster(workspace, "original", original_store.get_url("cluster"))
    original.initialize_nodes("--partitions", "1")
    original.commit_messages("chat/1", ["before the copy"])
    original.run_command("flush")
    for key in original_store.list_keys("cluster/"):
        if (content := original_store.get_object(key)) is not None:
            clone_store.put_object(key, content)
    Cluster(workspace, "clone", clone_store.get_url("cluster")).initialize_nodes("--restore")
    original.commit_messages("chat/2", ["only in the original"])
    original.run_command("flush")
    assert run_backup(original_store) == 0
    clone_status, original_status = run_backup(clone_store), run_backup(original_store)
    pruned = workspace.run_command("backup", "prune", "--from", backup_url, "--keep-last", "1", check=False)
    log(pruned.returncode, pruned.stdout, pruned.stderr)
    latest = workspace.run_command("export", "--store", backup_url, "--backup", "latest").stdout
    if original_status or "chat/2" not in latest:
        return (
            f"the clone's backup exited with {clone_status}, the original's next backup with {original_status}, "
            f"and the latest backup has chat/2: {'chat/2' in latest}"
        )


run_script(run_scenario)
