"""The nodes lose their path to the store between a flush's index file and its manifest, for 100 s. export --follow
reports a lost manifest and exits. --control starts the outage between two flushes."""

import time

from harness import IS_CONTROL, Cluster, Store, log, run_script
from store_proxy import StoreProxy


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=5)
    proxy = StoreProxy(store)
    cluster = Cluster(workspace, "node", store.get_url("cluster", proxy.port), ["--flush-interval", "2s"])
    cluster.initialize_nodes("--partitions", "1")
    cluster.commit_messages("chat/1", ["first"])
    cluster.run_command("flush")
    feed = workspace.start_process(
        "feed", "export", "--store", store.get_url("cluster"), "--follow", "--cursor-file", workspace.get_path("cursor")
    )
    time.sleep(3)
    assert feed.poll() is None, open(workspace.get_path("feed.log")).read()

    def start_outage(method, path):
        if IS_CONTROL or method == "PUT" and "/manifests/" in path:
            proxy.before_call = lambda method, path: False
            return False

    proxy.before_call = start_outage
    cluster.commit_messages("chat/1", ["second"])
    time.sleep(100)
    log(open(workspace.get_path("feed.log")).read())
    if feed.poll() is not None:
        return f"the feed exited with {feed.returncode}, although no object is lost"


run_script(run_scenario)
