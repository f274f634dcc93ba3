"""The only manifest of one partition is corrupt, and the target has no earlier backup. The other partitions must be
backed up. --control corrupts nothing."""

import json

from harness import IS_CONTROL, Cluster, Store, log, run_script, wait_until


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=1)
    url, backup_url = store.get_url("cluster"), store.get_url("backups")
    cluster = Cluster(workspace, "node", url)
    cluster.initialize_nodes("--partitions", "4")
    for index in range(40):
        cluster.commit_messages(f"chat/{index}", ["message"])
    cluster.run_command("flush")
    wait_until(lambda: len(store.list_keys("cluster/manifests/")) == 4, 200, "collection of the old manifests")
    cluster.kill_nodes()
    key = store.list_keys("cluster/manifests/")[-1]
    content = bytearray(store.get_object(key))
    content[len(content) // 2] ^= not IS_CONTROL
    store.put_object(key, content)
    result = workspace.run_command("backup", "--store", url, "--to", backup_url, check=False)
    log(result.returncode, result.stdout, result.stderr[-400:])
    if not json.loads(workspace.run_command("backup", "list", "--from", backup_url, "--json").stdout):
        return "no backup was stored, although 3 of 4 partitions are intact"


run_script(run_scenario)
