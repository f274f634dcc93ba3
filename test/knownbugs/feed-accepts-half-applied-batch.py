"""The destination is restored to the middle of a batch whose file is deleted. The feed must refuse or repeat it.
--control restores it to the start of that batch."""

import glob
import json
import os

from harness.cluster import Cluster
from harness.store import Store
from harness.workspace import IS_CONTROL, log_result, run_script


def run_scenario(workspace):
    url = Store(workspace, failure_rate=0).get_url("data")
    cluster = Cluster(workspace, "node", url)
    cluster.initialize_nodes("--partitions", "1")
    directory = workspace.get_path("changes")
    # The destination has its session IDs and the batch of its last record. states holds it after each record.
    states = [(frozenset(), 0)]

    def consume_changes():
        cluster.run_command("flush")
        arguments = ["--cursor-file", workspace.get_path("cursor"), "--output-dir", directory]
        result = workspace.run_command(
            "export", "--store", url, *arguments, "--last-batch", str(states[-1][1]), check=False
        )
        for path in sorted(glob.glob(directory + "/*.jsonl")):
            with open(path) as lines:
                for record in map(json.loads, lines):
                    update = frozenset.difference if record["type"] == "delete" else frozenset.union
                    states.append((update(states[-1][0], {record["session_id"]}), record["batch"]))
            os.remove(path)
        return log_result("export", result).returncode

    for index in range(10):
        cluster.commit_messages(f"chat/{index}", ["text"])
    assert consume_changes() == 0
    cluster.run_command("delete", "--prefix", "chat/")
    assert consume_changes() == 0
    del states[-10 if IS_CONTROL else -5 :]
    if consume_changes() == 0 and states[-1][0]:
        return f"the feed accepts --last-batch {states[-1][1]}, and the destination keeps {len(states[-1][0])} deleted sessions"
    return None


run_script(run_scenario)
