"""The store fails for 25 s when a restore with full credentials writes its lease. A scheduled prune runs later in the
restore, and must not delete its backup. Variant "read-only" denies all PUTs of the restore to --from instead.
--control has neither fault."""

import json
import threading
import time

from harness import IS_CONTROL, Cluster, Store, get_variant, log, run_script, wait_until
from request_proxy import RequestProxy

VARIANT = get_variant("outage", "read-only")


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=1)
    proxy = RequestProxy(store)
    url, backup_url = store.get_url("cluster"), store.get_url("target")
    backup_arguments = ["backup", "--store", url, "--to", backup_url, "--json"]
    cluster = Cluster(workspace, "node", url, ["--flush-interval", "500ms", "--erase-deadline", "8s"])
    cluster.initialize_nodes("--partitions", "1")
    cluster.commit_messages("chat/1", ["deleted by mistake"])
    cluster.run_command("flush")
    backup_id = json.loads(workspace.run_command(*backup_arguments).stdout)["id"]
    cluster.call_api("delete", session_id="chat/1")
    wait_until(lambda: not any(key.endswith(".data") for key in store.list_keys("cluster/objects/")), 60, "erasure")
    workspace.run_command(*backup_arguments)
    cluster.kill_nodes()
    is_copying, is_pruned, outage_end = threading.Event(), threading.Event(), None

    def select_fault(request):
        nonlocal outage_end
        if request[0] == "PUT" and not IS_CONTROL:
            if VARIANT == "read-only":
                return "deny"
            outage_end = outage_end or time.monotonic() + 25
        if time.monotonic() < (outage_end or 0):
            return "close"
        if "/objects/" in request[1]:
            is_copying.set()
            is_pruned.wait(60)

    proxy.select_fault = select_fault
    restore = workspace.start_process(
        "restore",
        "backup",
        "restore",
        "--from",
        store.get_url("target", proxy.server_port),
        "--backup",
        backup_id,
        "--to",
        store.get_url("restored"),
    )
    wait_until(lambda: is_copying.is_set() or restore.poll() is not None, 120, "first GET of an object")
    if not is_copying.is_set():
        return None  # The restore refuses to run without a lease.
    pruned = workspace.run_command("backup", "prune", "--from", backup_url, "--keep-last", "1", check=False)
    is_pruned.set()
    restore.wait(120)
    with open(workspace.get_path("restore.log")) as output:
        log(pruned.returncode, pruned.stdout, pruned.stderr, output.read())
    if restore.returncode:
        return f"the prune exited with {pruned.returncode} during the restore, which then failed"


run_script(run_scenario)
