"""Sessions with a TTL are flushed and then idle. Before their TTL ends, their partitions get new replicas.
--control has a rolling restart instead."""

import shutil
import signal
import time

from harness.cluster import Node
from harness.scenario import count_sessions_at, start_cluster
from harness.workspace import IS_CONTROL, get_variant, run_script

TTL_SECONDS, MAX_DELAY_SECONDS = 70, 15


def run_scenario(workspace):
    variant = get_variant("split", "add-nodes", "replace-disks")
    cluster = start_cluster(workspace, ["--flush-interval", "2s"])
    session_ids = [f"turn/{index}" for index in range(12)]
    for session_id in session_ids:
        cluster.commit_messages(session_id, ["a"], ttl_ms=TTL_SECONDS * 1000)
    expiry_time = time.monotonic() + TTL_SECONDS
    cluster.run_command("flush")
    time.sleep(40)
    if IS_CONTROL or variant == "replace-disks":
        for node in cluster.nodes:
            node.stop_process(signal.SIGTERM)
            if not IS_CONTROL:
                shutil.rmtree(node.data_directory)
            node.start_process()
            cluster.wait_until_ready()
    elif variant == "split":
        for session_id in session_ids[:3]:
            cluster.run_command("split", "--session", session_id)
    else:
        cluster.nodes += [Node(workspace, f"new-{i}", cluster.store_url, cluster.nodes[0].flags) for i in range(3)]
        cluster.wait_until_ready()
    if late_count := count_sessions_at(cluster, "turn/", max(expiry_time, time.monotonic()) + MAX_DELAY_SECONDS):
        return f"{late_count} of {len(session_ids)} sessions exist {MAX_DELAY_SECONDS} s after their TTL"


run_script(run_scenario)
