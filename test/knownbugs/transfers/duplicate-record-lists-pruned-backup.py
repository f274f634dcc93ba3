"""The first PUT of a backup's record or catalog key is delayed, and its retry completes the backup. The delayed PUT
arrives after backup delete --all and a new backup in the same prefix. --control drops the delayed PUT."""

import json

from harness import IS_CONTROL, Cluster, Store, get_variant, log, run_script, send_request, wait_until
from request_proxy import RequestProxy

KEY_PREFIX = {"record": "/target/backups/", "catalog-key": "/target/catalog/0"}[get_variant("record", "catalog-key")]


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=1)
    proxy = RequestProxy(store)
    url, backup_url = store.get_url("cluster"), store.get_url("target", proxy.server_port)
    backup_arguments = ["backup", "--store", url, "--to", backup_url, "--json"]
    cluster = Cluster(workspace, "node", url, ["--flush-interval", "500ms", "--erase-deadline", "8s"])
    cluster.initialize_nodes("--partitions", "1")
    cluster.commit_messages("chat/1", ["first"])
    cluster.run_command("flush")
    initial_keys = set(store.list_keys("cluster/objects/"))
    proxy.delay_first_request(lambda method, path, body: method == "PUT" and KEY_PREFIX in path)
    backup_id = json.loads(workspace.run_command(*backup_arguments).stdout)["id"]
    cluster.call_api("delete", session_id="chat/1")
    wait_until(lambda: initial_keys - set(store.list_keys("cluster/objects/")), 60, "erasure of chat/1")
    workspace.run_command("backup", "delete", "--from", backup_url, "--all", "--yes")
    workspace.run_command(*backup_arguments)
    if not IS_CONTROL:
        assert send_request(store.port, *proxy.delayed_requests[0])[0] == 200
    listed = workspace.run_command("backup", "list", "--from", backup_url, check=False)
    verified = workspace.run_command("verify", "--store", backup_url, "--backup", backup_id, check=False)
    pruned = workspace.run_command("backup", "prune", "--from", backup_url, "--keep-within", "14d", check=False)
    log(listed.returncode, listed.stdout, listed.stderr, verified.stderr[-300:], pruned.stdout, pruned.stderr)
    if pruned.returncode or backup_id in listed.stdout and verified.returncode:
        return (
            f"the pruned backup exists again without its objects: list exits with {listed.returncode}, "
            f"verify with {verified.returncode} and prune with {pruned.returncode}"
        )


run_script(run_scenario)
