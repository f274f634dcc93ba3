"""A lost index file that the replicas still have must not stop flushes, least of all those of other partitions.

The variant upgrade deletes the newest index file after a rolling upgrade from bd29a1d, which writes no manifest copy.
The variant lost-copy deletes that file and the manifest copy without an upgrade. --control keeps the index file."""

import os
import signal
import subprocess
import threading
import time

from harness import BINARY, IS_CONTROL, Cluster, Store, get_variant, log_event, run_script

FLUSH_TIMEOUT = int(os.environ.get("FLUSH_TIMEOUT", "25"))


def build_release(workspace):
    if path := os.environ.get("QCOMMIT_OLD_BINARY"):
        return path
    directory = workspace.get_path("release")
    script = 'mkdir "$1" && git archive bd29a1d | tar -x -C "$1" && go build -C "$1" -o qcommit ./cmd/qcommit'
    subprocess.run(["sh", "-c", script, "-", directory], check=True)
    return os.path.join(directory, "qcommit")


def run_scenario(workspace):
    is_upgrade = get_variant("upgrade", "lost-copy") == "upgrade"
    store = Store(workspace, failure_rate=0)
    store_url = store.get_url("cluster")
    binary = build_release(workspace) if is_upgrade else BINARY
    cluster = Cluster(workspace, "node", store_url, binary=binary)
    cluster.initialize_nodes("--partitions", "4")
    cluster.commit_messages("chat/first", [1])
    assert "error" not in cluster.call_api("flush")
    for node in cluster.nodes if is_upgrade else []:
        node.stop_process(signal.SIGTERM)
        node.binary = BINARY
        node.start_process()
        cluster.wait_until_ready()
    cluster.connections = threading.local()
    time.sleep(15)  # Each new leader's scrub lists the objects once.
    for key in store.list_keys("cluster"):
        if key.endswith(".index0") and not IS_CONTROL or key.endswith("-manifest") and not is_upgrade:
            log_event("deleting", key)
            store.delete_object(key)
    for index in range(40):
        cluster.commit_messages(f"later/{index}", [index])
    start_time = time.monotonic()
    while time.monotonic() - start_time < FLUSH_TIMEOUT:
        response = cluster.call_api("flush")
        log_event(f"{time.monotonic() - start_time:.0f} s", response, cluster.get_status().get("problems"))
        if "error" not in response:
            return None
    log_event(store.list_keys("cluster/manifests"), len(store.list_keys("cluster/objects")), "objects")
    return f"no flush has succeeded for {time.monotonic() - start_time:.0f} s"


run_script(run_scenario)
