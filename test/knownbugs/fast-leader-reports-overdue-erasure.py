"""One node's clock is 2 days ahead, and sessions are deleted. With --control, the clock is correct."""

import time

from harness.clock import start_cluster_with_clock
from harness.workspace import IS_CONTROL, run_script


def run_scenario(workspace):
    cluster, clock = start_cluster_with_clock(workspace, partition_count=6)
    clock.set_offset(cluster.nodes[:1], 0 if IS_CONTROL else 2 * 86400)
    time.sleep(3)
    for index in range(30):
        cluster.commit_messages(f"chat/{index}", ["hello"])
        assert cluster.call_api("delete", session_id=f"chat/{index}")["deleted"]
    time.sleep(3)
    if "erasure_overdue" in cluster.get_problem_codes():
        return "3 s after the first deletes, with a deadline of 1 day, status reports erasure_overdue"


run_script(run_scenario)
