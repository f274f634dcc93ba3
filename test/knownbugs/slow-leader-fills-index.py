"""One node's clock is a day slow, while a client commits to 30 sessions at a steady rate. A small --index-limit and
deduplication window stand in for a disk and for hours of load. With --control, the clock is correct."""

import time

from harness.clock import start_cluster_with_clock
from harness.scenario import send_commits
from harness.workspace import IS_CONTROL, run_script

COMMIT_COUNT = 180_000


def run_scenario(workspace):
    cluster, clock = start_cluster_with_clock(workspace, ["--dedup-window", "5s", "--flush-interval", "1s"])
    cluster.run_command("settings", "set", "--index-limit", "2MiB")
    clock.set_offset(cluster.nodes[:1], 0 if IS_CONTROL else -86400)
    send_commits(cluster, [f"chat/{index}" for index in range(30)], 1, COMMIT_COUNT, batch_interval_seconds=0.1)
    time.sleep(20)
    responses = [cluster.call_api("commit", session_id=f"new/{index}") for index in range(12)]
    if refused_count := sum(response.get("error", {}).get("code") == "buffer_full" for response in responses):
        return f"20 s after the last of {COMMIT_COUNT} commits, {refused_count} of 12 new sessions get buffer_full"


run_script(run_scenario)
