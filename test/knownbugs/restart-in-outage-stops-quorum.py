"""During a store outage, connected nodes with intact disks do not serve.
--variant one-restart: one node is down, and another restarts.
--variant all-restart: all nodes are killed, and two start.
--variant empty-disk: all nodes are killed and start, one with an empty disk.
In the last two, an operator runs the command that the status names, which needs the store.
--control omits the store outage."""

import shutil
import time

from harness.cluster import Cluster
from harness.store import Store
from harness.workspace import IS_CONTROL, get_variant, log_event, run_script

TIMEOUT = 60


def run_advised_command(cluster):
    for problem in cluster.get_status().get("problems", []):
        _, _, arguments = problem["action"].partition("run: qcommit ")
        if problem["code"] == "replica_waiting" and arguments:
            result = cluster.run_command(*arguments.split(), "--force", "--request-timeout", "20s", check=False)
            log_event(f"qcommit {arguments} --force:", result.stdout, result.stderr)


def run_scenario(workspace):
    variant = get_variant("one-restart", "all-restart", "empty-disk")
    store = Store(workspace, failure_rate=0)
    cluster = Cluster(workspace, "node", store.get_url("cluster"))
    cluster.initialize_nodes("--partitions", "1")
    store.set_faults(down=not IS_CONTROL)
    cluster.commit_messages("chat/1", ["before"])
    leader, follower, lost_node = cluster.get_nodes_by_role()
    if variant == "one-restart":
        lost_node.stop_process()
        cluster.commit_messages("chat/1", ["with two nodes"])
        time.sleep(4)  # The two nodes exclude the third.
        follower.stop_process()
    else:
        cluster.kill_nodes()
        leader.start_process()
    follower.start_process()
    if variant == "empty-disk":
        shutil.rmtree(lost_node.data_directory)
        lost_node.start_process()
    start_time = time.monotonic()
    while time.monotonic() - start_time < TIMEOUT:
        response = cluster.call_api("commit", session_id="chat/1", messages=["after"])
        if "error" not in response:
            return log_event(f"a commit succeeded after {time.monotonic() - start_time:.1f} s")
        if variant != "one-restart":
            run_advised_command(cluster)
        time.sleep(0.5)
    problem_codes = cluster.get_problem_codes()
    store.set_faults(down=False)
    log_event("after the outage:", cluster.read_messages("chat/1", 30))
    return f"no commit succeeded for {TIMEOUT} s ({response['error']['code']}); status has {problem_codes}"


run_script(run_scenario)
