"""Beside a dead node and in a store outage, a node shuts down gracefully, its machine reboots, and it starts.
Its process then restarts twice on the running machine, after SIGTERM and after SIGKILL. Commits must resume when the
store returns. --control omits the restart after SIGTERM."""

import shutil
import signal
import time

from machines import get_shared_memory_directory, wait_for_commit

from harness import IS_CONTROL, Cluster, Store, log_event, run_script


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0)
    cluster = Cluster(workspace, "node", store.get_url("cluster"))
    cluster.initialize_nodes("--partitions", "1")
    _, follower, dead_node = cluster.get_nodes_by_role()
    time.sleep(2)
    dead_node.stop_process()
    cluster.commit_messages("chat/1", ["with two nodes"])
    store.set_faults(down=True)
    follower.stop_process(signal.SIGTERM)
    shutil.rmtree(get_shared_memory_directory(follower))
    follower.start_process()
    for signal_number in [signal.SIGKILL] if IS_CONTROL else [signal.SIGTERM, signal.SIGKILL]:
        time.sleep(5)
        follower.stop_process(signal_number)
        follower.start_process()
    store.set_faults(down=False, failure_rate=0)
    if not wait_for_commit(cluster, 45):
        log_event(cluster.run_command("status", check=False).stdout)
        return "no commit for 45 s after the outage, although a peer recorded the shutdown before the only reboot"


run_script(run_scenario)
