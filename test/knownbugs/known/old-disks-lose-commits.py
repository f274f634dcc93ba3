"""Two disks return to snapshots, and the partition loses a commit and a delete that the third disk or the bucket has.
--variant late-node: the snapshots are newer than the last flush, and the third node starts 15 s after the others.
--variant outage: all disks return to snapshots that precede a flush, and start during a store outage.
--control starts the third node at once, or omits the outage."""

import time

from harness import IS_CONTROL, Cluster, Store, get_variant, log_event, run_script


def run_scenario(workspace):
    is_outage = get_variant("late-node", "outage") == "outage"
    store = Store(workspace, failure_rate=0)
    cluster = Cluster(workspace, "node", store.get_url("cluster"))
    cluster.initialize_nodes("--partitions", "1")
    cluster.commit_messages("chat/deleted", ["deleted"])
    cluster.commit_messages("chat/live", ["first"])
    cluster.run_command("flush")
    time.sleep(3)
    old_nodes = cluster.nodes if is_outage else cluster.nodes[:2]
    for node in old_nodes:
        node.create_snapshot()
    cluster.commit_messages("chat/live", ["second"])
    cluster.run_command("delete", "chat/deleted")
    cluster.run_command("flush") if is_outage else time.sleep(2)
    cluster.kill_nodes()
    store.set_faults(down=is_outage and not IS_CONTROL)
    for node in old_nodes:
        node.restore_snapshot()
        node.start_process()
    if not is_outage:
        time.sleep(0 if IS_CONTROL else 15)
        cluster.nodes[2].start_process()
        time.sleep(5)
    live, deleted = cluster.read_messages("chat/live", 15), cluster.read_messages("chat/deleted", 1)
    log_event(live, deleted)
    if live != ["first"] and deleted != ["deleted"]:
        return None
    if is_outage:
        log_event("commit on the old state:", cluster.commit_messages("chat/live", ["third"]))
        store.set_faults(down=False)
        time.sleep(15)
        log_event("after the outage:", cluster.read_messages("chat/live", 1))
    return f"chat/live is {live} and chat/deleted is {deleted}; status then has {cluster.get_problem_codes()}"


run_script(run_scenario)
