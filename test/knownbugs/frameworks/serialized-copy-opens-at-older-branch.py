"""A thread has two branches and no stored parent. Its listing is pickled, and then stored newest first. The copy must
have the same latest checkpoint. --control stores it oldest first."""

import pickle
import sys

from langgraph.checkpoint.base import empty_checkpoint
from node_harness import IS_CONTROL, Cluster, Store, run_script

sys.path.insert(0, "sdk/python/src")
import qcommit
from qcommit.langgraph import QCommitSaver

CONFIG = {"configurable": {"thread_id": "42"}}


def run_scenario(workspace):
    cluster = Cluster(workspace, "node", Store(workspace).get_url("cluster"), [])
    cluster.initialize_nodes("--partitions", "1")
    with qcommit.Client(cluster.get_endpoints().split(",")) as client:
        source, target = (QCommitSaver(client, prefix=prefix) for prefix in ("source/", "target/"))
        for _ in range(2):
            source.put(CONFIG, empty_checkpoint(), {}, {})
        entries = pickle.loads(pickle.dumps(list(source.list(CONFIG))))
        for entry in reversed(entries) if IS_CONTROL else entries:
            target.put(CONFIG, entry.checkpoint, entry.metadata, {})
        if target.get(CONFIG) != source.get(CONFIG):
            return "the copy opens at the older checkpoint"


run_script(run_scenario)
