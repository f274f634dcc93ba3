"""Beside a dead node, a node is stopped gracefully, its machine reboots, and it starts in a store outage. One more graceful
restart follows before the store returns. --control omits that restart.

process: the first shutdown is in the outage, and the second restart keeps /dev/shm.
reboot: the first shutdown precedes the outage, and the second restart also empties /dev/shm, as a container's does."""

import signal
import time

from harness import IS_CONTROL, Cluster, Store, get_variant, log_event, run_script
from machines import reboot_machine, wait_for_commit


def run_scenario(workspace):
    variant = get_variant("process", "reboot")
    store = Store(workspace, failure_rate=0)
    cluster = Cluster(workspace, "node", store.get_url("cluster"))
    cluster.initialize_nodes("--partitions", "1")
    _, follower, dead_node = cluster.get_nodes_by_role()
    time.sleep(2)
    dead_node.stop_process()
    cluster.commit_messages("chat/1", ["with two nodes"])
    store.set_faults(down=variant != "reboot", failure_rate=0)
    follower.stop_process(signal.SIGTERM)
    store.set_faults(down=True)
    reboot_machine(follower)
    follower.start_process()
    time.sleep(5)
    if not IS_CONTROL:
        follower.stop_process(signal.SIGTERM)
        if variant == "reboot":
            reboot_machine(follower)
        follower.start_process()
        time.sleep(3)
    store.set_faults(down=False, failure_rate=0)
    if not wait_for_commit(cluster, 75):
        log_event(cluster.run_command("status", check=False).stdout)
        return "no commit for 75 s after the outage, although every shutdown was graceful and reached a peer"


run_script(run_scenario)
