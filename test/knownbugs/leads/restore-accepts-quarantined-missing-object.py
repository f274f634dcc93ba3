"""A data object is lost, and the scrub quarantines it. init --restore without --allow-missing-data must then refuse the
bucket. --control loses the object after the nodes, so that it is not quarantined."""

import time

from harness import IS_CONTROL, Cluster, Store, log, run_script, wait_until


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=1)
    cluster = Cluster(workspace, "old", store.get_url("cluster"))
    cluster.initialize_nodes()
    cluster.commit_messages("chat/1", ["lost"])
    cluster.run_command("flush")
    time.sleep(2)
    cluster.kill_nodes()
    for key in store.list_keys("cluster/objects/"):
        if key.endswith(".data"):
            store.delete_object(key)
    if not IS_CONTROL:
        manifest_keys = set(store.list_keys("cluster/manifests/"))
        for node in cluster.nodes:
            node.start_process()
        wait_until(
            lambda: set(store.list_keys("cluster/manifests/")) - manifest_keys, 150, "manifest of the quarantine"
        )
        time.sleep(2)
        log(cluster.run_command("status", check=False).stdout[-500:])
    cluster.remove_nodes()
    cluster = Cluster(workspace, "new", store.get_url("cluster"))
    result = cluster.run_command("init", "--restore", check=False)
    log(result.returncode, result.stdout, result.stderr)
    if result.returncode == 0:
        cluster.wait_until_ready()
        return f"init --restore exited with 0, and a read gives {cluster.call_api('read', session_id='chat/1')['error']['code']}"


run_script(run_scenario)
