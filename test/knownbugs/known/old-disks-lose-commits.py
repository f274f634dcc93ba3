"""All machines reboot from snapshots that precede a flush, during a store outage. They serve the old state.
--control omits the outage."""

import os
import time

from harness import IS_CONTROL, Cluster, Store, log_event, run_script


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0)
    cluster = Cluster(workspace, "node", store.get_url("cluster"))
    cluster.initialize_nodes("--partitions", "1")
    cluster.commit_messages("chat/deleted", ["deleted"])
    cluster.commit_messages("chat/live", ["first"])
    cluster.run_command("flush")
    time.sleep(3)
    node_ids = [node["node_id"] for node in cluster.get_status()["nodes"]]
    for node in cluster.nodes:
        node.create_snapshot()
    cluster.commit_messages("chat/live", ["second"])
    cluster.run_command("delete", "chat/deleted")
    cluster.run_command("flush")
    cluster.kill_nodes()
    for node_id in node_ids:
        os.remove(f"/dev/shm/qcommit-{os.geteuid()}-{node_id}")
    store.set_faults(down=not IS_CONTROL)
    for node in cluster.nodes:
        node.restore_snapshot()
        node.start_process()
    live, deleted = cluster.read_messages("chat/live", 15), cluster.read_messages("chat/deleted", 1)
    log_event(live, deleted)
    if live != ["first"] and deleted != ["deleted"]:
        return None
    log_event("commit on the old state:", cluster.commit_messages("chat/live", ["third"]))
    store.set_faults(down=False)
    time.sleep(15)
    log_event("after the outage:", cluster.read_messages("chat/live", 1))
    return f"chat/live is {live} and chat/deleted is {deleted}; status then has {cluster.get_problem_codes()}"


run_script(run_scenario)
