"""One node is down. Another stops only by SIGTERM and keeps an intact disk, but the two never serve again.
--variant second-start: after a clean reboot the node starts with a wrong store endpoint, and restarts with the correct one.
--variant store-outage: the store is down while the node shuts down for a reboot, and is back before the node starts.
--variant shared-memory: the nodes are containers with one --data-dir path and the host's /dev/shm. One restarts.
--control omits the wrong start, the outage or the sharing."""

import signal
import time

from harness import IS_CONTROL, Cluster, Node, Store, allocate_port, get_variant, log_event, run_script
from machines import reboot_machine, wait_for_commit

TIMEOUT = 45


def run_scenario(workspace):
    variant = get_variant("second-start", "store-outage", "shared-memory")
    if variant == "shared-memory":
        Node.mount_point = workspace.get_path("data")
        if not IS_CONTROL:
            Node.machine_name = "host"
    store = Store(workspace, failure_rate=0)
    cluster = Cluster(workspace, "node", store.get_url("cluster"))
    cluster.initialize_nodes("--partitions", "1")
    _, follower, dead_node = cluster.get_nodes_by_role()
    dead_node.stop_process()
    cluster.commit_messages("chat/1", ["with two nodes"])
    store.set_faults(down=variant == "store-outage" and not IS_CONTROL)
    follower.stop_process(signal.SIGTERM)
    log_event("exit status of the shutdown:", follower.process.returncode)
    store.set_faults(down=False)
    if variant == "shared-memory":
        cluster.call_api("commit", session_id="chat/1", messages=["during the restart"])
    else:
        reboot_machine(follower)
    if variant == "second-start" and not IS_CONTROL:
        follower.store_url = store.get_url("cluster", allocate_port())
        follower.start_process()
        time.sleep(3)
        follower.stop_process(signal.SIGTERM)
        follower.store_url = store.get_url("cluster")
    follower.start_process()
    if not wait_for_commit(cluster, TIMEOUT):
        log_event(cluster.run_command("status", check=False).stdout)
        return f"two running nodes with intact disks accept no commit for {TIMEOUT} s; status has {cluster.get_problem_codes()}"


run_script(run_scenario)
