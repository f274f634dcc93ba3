"""The store's URL leads to a copy that lacks another node's last flush, and then to the original again. A flush in
between is only in the copy. --control delays that flush by 5 s, so that its leader knows the missing one."""

import itertools
import time
import types

from qcommit._call import hash_session_id

from harness.cluster import Cluster, call_node
from harness.store import Store, StoreProxy
from harness.workspace import IS_CONTROL, log_event, run_script


def find_session_id(partition):
    hashes = range(int(partition["first_hash"], 16), int(partition["last_hash"], 16) + 1)
    return next(name for name in map(str, itertools.count()) if hash_session_id(name) in hashes)


def run_scenario(workspace):
    original, copy = (Store(workspace, failure_rate=0, latency_ms=1) for _ in range(2))
    target = types.SimpleNamespace(port=original.port)
    url = original.get_url("cluster", StoreProxy(target).port)
    cluster = Cluster(workspace, "node", [url] * 4, ["--flush-interval", "1h"])
    cluster.initialize_nodes()
    cluster.run_command("flush")
    time.sleep(15)  # The first publications and moves of a new cluster end.
    pairs = itertools.permutations(cluster.get_status()["partitions"], 2)
    pair = next((first, second) for first, second in pairs if second["leader_address"] not in first["addresses"])
    first_id, second_id = map(find_session_id, pair)

    def flush_session(session_id):
        return "error" not in call_node(cluster.nodes[0], "flush", session_id=session_id)

    cluster.commit_messages(first_id, ["first commit"])
    cluster.commit_messages(second_id, ["second commit"])
    original.copy_objects(copy)
    assert flush_session(first_id)
    target.port = copy.port
    time.sleep(5 if IS_CONTROL else 0)
    log_event("the flush into the copy has succeeded:", flush_session(second_id))
    target.port = original.port
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        flush_session(second_id)
        if "second commit" in workspace.run_command("export", "--store", url, check=False).stdout:
            return None
    return f"the bucket lacks an acknowledged commit; status reports {cluster.get_problem_codes()}"


run_script(run_scenario)
