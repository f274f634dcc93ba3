"""A saver with the prefix "app/" deletes its thread "acme/42". The thread "42" of a saver with the prefix "app/acme/"
must remain. --variant old-thread creates it with SDK 0.3.0. --variant store-outage deletes while its first record is
only in an unavailable store. --control uses the current SDK and an available store."""

import contextlib
import os
import signal
import subprocess
import sys
import time

from node_harness import IS_CONTROL, Cluster, Store, get_variant, log_event, run_script
from old_release import extract_release

sys.path.insert(0, "sdk/python/src")
import qcommit
from qcommit.langgraph import QCommitSaver

VARIANT = get_variant("old-thread", "store-outage")
WORKER_SOURCE = """
import sys, qcommit
from langgraph.graph import START, MessagesState, StateGraph
from qcommit.langgraph import QCommitSaver
saver = QCommitSaver(qcommit.Client(sys.argv[1].split(",")), prefix="app/acme/")
graph = StateGraph(MessagesState).add_node("model", lambda _: {}).add_edge(START, "model").compile(saver)
graph.invoke({"messages": ["hello"]}, {"configurable": {"thread_id": "42"}})
"""


def run_scenario(workspace):
    store = Store(workspace)
    cluster = Cluster(workspace, "node", store.get_url("cluster"), ["--disk-cache", "0"])
    cluster.initialize_nodes("--partitions", "1")
    root = extract_release(workspace.get_path("release")) if VARIANT == "old-thread" and not IS_CONTROL else "."
    subprocess.run(
        [sys.executable, "-c", WORKER_SOURCE, cluster.get_endpoints()],
        check=True,
        env=os.environ | {"PYTHONPATH": f"{root}/sdk/python/src"},
    )
    with qcommit.Client(cluster.get_endpoints().split(",")) as client:
        client.flush()
        if VARIANT == "store-outage" and not IS_CONTROL:
            for node in cluster.nodes:
                node.stop_process(signal.SIGTERM)
                node.start_process()
                cluster.wait_until_ready()
            store.process.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        with contextlib.suppress(qcommit.InvalidArgumentError):
            QCommitSaver(client, prefix="app/").delete_thread("acme/42")
        log_event(f"delete_thread took {time.monotonic() - start_time:.2f} s")
        store.process.send_signal(signal.SIGCONT)
        if QCommitSaver(client, prefix="app/acme/").get_tuple({"configurable": {"thread_id": "42"}}) is None:
            return 'the saver of "app/" has deleted a thread of "app/acme/"'


run_script(run_scenario)
