"""slow-leader: one node's clock is 30 days slow, and all nodes run.
fast-follower: one node's clock is 30 days ahead while another node restarts. All clocks are correct afterwards.
With --control, the clock is correct."""

import signal
import time

from harness.clock import start_cluster_with_clock
from harness.workspace import IS_CONTROL, get_variant, run_script


def run_scenario(workspace):
    is_fast = get_variant("slow-leader", "fast-follower") == "fast-follower"
    cluster, clock = start_cluster_with_clock(workspace, partition_count=6)
    clock.set_offset(cluster.nodes[:1], 0 if IS_CONTROL else 30 * 86400 * (1 if is_fast else -1))
    if is_fast:
        cluster.nodes[2].stop_process(signal.SIGTERM)
    time.sleep(4)
    for index in range(30):
        cluster.commit_messages(f"chat/{index}", ["secret"], ttl_ms=1000)
    if is_fast:
        cluster.nodes[2].start_process()
        cluster.wait_until_ready()
        clock.set_offset(cluster.nodes[:1], 0)
    deadline = time.monotonic() + 90
    while (sessions := cluster.call_api("list").get("sessions", [None])) and time.monotonic() < deadline:
        time.sleep(1)
    if sessions:
        return f"{len(sessions)} of 30 sessions with a TTL of 1 s exist after 90 s"


run_script(run_scenario)
