"""The store answers every call, but accepts only 4 MB/s. Sessions with a TTL are committed amid 600 MB of other
commits. --control has a fast store."""

import time

from harness.scenario import count_sessions_at, send_commits, start_cluster
from harness.workspace import IS_CONTROL, run_script

TTL_SECONDS, MAX_DELAY_SECONDS, SESSION_COUNT = 30, 15, 20


def run_scenario(workspace):
    cluster = start_cluster(workspace, partition_count=2)
    cluster.store.set_faults(total_bytes_per_s=0 if IS_CONTROL else 4_000_000)
    other_ids = [f"other/{index}" for index in range(1000)]
    send_commits(cluster, other_ids, 100_000, 4000, batch_interval_seconds=0.2)
    for index in range(SESSION_COUNT):
        cluster.commit_messages(f"turn/{index}", ["hello"], ttl_ms=TTL_SECONDS * 1000)
    expiry_time = time.monotonic() + TTL_SECONDS
    send_commits(cluster, other_ids, 100_000, 2000, batch_interval_seconds=0.2)
    if late_count := count_sessions_at(cluster, "turn/", expiry_time + MAX_DELAY_SECONDS):
        return f"{late_count} of {SESSION_COUNT} sessions exist {MAX_DELAY_SECONDS} s after their TTL"


run_script(run_scenario)
