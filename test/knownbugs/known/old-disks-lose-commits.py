"""Nodes start from disk snapshots, and serve the old state.
--variant all-disks: all machines reboot from snapshots that precede a flush, during a store outage.
--variant two-disks: after a commit in a store outage, two machines reboot from snapshots of a clean shutdown,
and the third stays down.
--variant one-disk: two nodes acknowledge a commit in a store outage. One of them returns to a snapshot of its disk
and position file, and the other stays down.
--control omits the outage."""

import os
import pathlib
import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, Store, get_variant, log_event, run_script


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0)
    cluster = Cluster(workspace, "node", store.get_url("cluster"))
    cluster.initialize_nodes("--partitions", "1")
    cluster.commit_messages("chat/deleted", ["deleted"])
    cluster.commit_messages("chat/live", ["first"])
    cluster.run_command("flush")
    time.sleep(3)
    position_files = {
        node["address"]: pathlib.Path(f"/dev/shm/qcommit-{os.geteuid()}-{node['node_id']}")
        for node in cluster.get_status()["nodes"]
    }
    variants = {"all-disks": roll_back_all_disks, "two-disks": roll_back_two_disks, "one-disk": roll_back_one_disk}
    run_variant = variants[get_variant("all-disks", "two-disks", "one-disk")]
    return run_variant(store, cluster, position_files)


def roll_back_two_disks(store, cluster, position_files):
    rolled_back_nodes = cluster.nodes[:2]
    for node in rolled_back_nodes:
        node.stop_process(signal.SIGTERM)
        shutil.copytree(node.data_directory, node.data_directory + ".snapshot")
    store.set_faults(down=not IS_CONTROL)
    for node in rolled_back_nodes:
        node.start_process()
    commit_and_kill_nodes(cluster)
    for node in rolled_back_nodes:
        node.restore_snapshot()
        position_files[node.address].unlink()
    return detect_lost_commit(store, cluster, rolled_back_nodes)


def roll_back_one_disk(store, cluster, position_files):
    _, rolled_back_node, lagging_node = cluster.get_nodes_by_role()
    store.set_faults(down=not IS_CONTROL)
    lagging_node.stop_process()
    position_file = position_files[rolled_back_node.address]
    saved_position = position_file.read_bytes()
    rolled_back_node.create_snapshot()
    commit_and_kill_nodes(cluster)
    rolled_back_node.restore_snapshot()
    position_file.write_bytes(saved_position)
    return detect_lost_commit(store, cluster, [rolled_back_node, lagging_node])


def commit_and_kill_nodes(cluster):
    log_event("acknowledged:", cluster.commit_messages("chat/live", ["second"]))
    time.sleep(3)  # Without an outage, the nodes write their witness records in this interval.
    cluster.kill_nodes()


def detect_lost_commit(store, cluster, restarted_nodes):
    store.set_faults(down=False)
    for node in restarted_nodes:
        node.start_process()
    live = cluster.read_messages("chat/live", 25)
    log_event(live, cluster.get_problem_codes())
    if live != ["first"]:
        return None
    log_event("commit on the old state:", cluster.commit_messages("chat/live", ["third"]))
    return f"chat/live is {live}; expected the acknowledged message 'second' too"


def roll_back_all_disks(store, cluster, position_files):
    for node in cluster.nodes:
        node.create_snapshot()
    cluster.commit_messages("chat/live", ["second"])
    cluster.run_command("delete", "chat/deleted")
    cluster.run_command("flush")
    cluster.kill_nodes()
    for position_file in position_files.values():
        position_file.unlink()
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
