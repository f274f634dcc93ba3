"""One DeleteObjects request is delayed. Its retry succeeds, the next backup copies the same keys again, and the delayed
request then deletes them. The variant names the origin of the deleted objects. --control drops the delayed request."""

import json

from harness import IS_CONTROL, Cluster, Store, get_variant, log, run_script, send_request
from request_proxy import RequestProxy

VARIANT = get_variant("delete-newest", "delete-all")


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=1)
    proxy = RequestProxy(store)
    url, backup_url = store.get_url("cluster"), store.get_url("target", proxy.server_port)
    backup_arguments = ["backup", "--store", url, "--to", backup_url, "--json"]
    cluster = Cluster(workspace, "node", url)
    cluster.initialize_nodes()
    workspace.run_command(*backup_arguments)
    for index in range(50):
        cluster.commit_messages(f"chat/{index}", [index])
    cluster.run_command("flush")
    backup_id = json.loads(workspace.run_command(*backup_arguments).stdout)["id"]
    proxy.delay_first_request(lambda method, path, body: method == "POST" and b"/objects/" in body)
    if VARIANT == "delete-all":
        workspace.run_command("backup", "delete", "--from", backup_url, "--all", "--yes")
    else:
        workspace.run_command("backup", "delete", "--from", backup_url, "--backup", backup_id)
        workspace.run_command("backup", "prune", "--from", backup_url, "--keep-within", "14d")
    result = workspace.run_command(*backup_arguments, check=False)
    log(result.stdout, result.stderr, len(proxy.delayed_requests), "delayed requests")
    if result.returncode != 0:
        return None
    if proxy.delayed_requests and not IS_CONTROL:
        assert send_request(store.port, *proxy.delayed_requests[0])[0] == 200
    exported = workspace.run_command("export", "--store", backup_url, "--backup", "latest", check=False)
    if (session_count := len(exported.stdout.splitlines())) != 50:
        return f"every command exited with 0, but the latest backup has {session_count} of 50 sessions"


run_script(run_scenario)
