"""A session with a TTL is created after another one of its memtable has expired. --control omits the earlier one."""

import time

from harness.scenario import start_cluster
from harness.workspace import IS_CONTROL, run_script, wait_until

TTL_SECONDS, MAX_DELAY_SECONDS = 0.5, 3


def measure_expiry_delay(cluster, session_id):
    cluster.commit_messages(session_id, ["text"], ttl_ms=int(1000 * TTL_SECONDS))
    expiry_time = time.monotonic() + TTL_SECONDS
    wait_until(lambda: cluster.read_messages(session_id) == "not_found", 90, f"expiry of {session_id}")
    return time.monotonic() - expiry_time


def run_scenario(workspace):
    cluster = start_cluster(workspace, partition_count=1)
    if not IS_CONTROL:
        measure_expiry_delay(cluster, "turn/1")
        time.sleep(0.5)
    if (delay := measure_expiry_delay(cluster, "turn/2")) > MAX_DELAY_SECONDS:
        return f"on an idle cluster, a session expired {delay:.1f} s after its TTL of {TTL_SECONDS} s"


run_script(run_scenario)
