"""Graceful restarts postpone background deletion without bound.
--variant wal: one follower restarts 24 times per erase deadline (hourly with the default), and its WAL keeps deleted data.
--variant retention: each node restarts more often than the delay of the first retention scan.
--control omits the restarts."""

import os
import pathlib
import signal
import time

from harness import IS_CONTROL, Cluster, Store, encode_base64, get_variant, log_event, run_script

ERASE_DEADLINE, RETENTION = 96, 40


def find_files(cluster, marker):
    paths = []
    for node in cluster.nodes:
        for path in pathlib.Path(node.data_directory).rglob("*"):
            try:
                if marker in path.read_bytes():
                    paths.append(str(path.relative_to(cluster.workspace.directory)))
            except OSError:
                pass
    return paths


def restart_nodes(cluster, nodes, interval, duration):
    deadline, downtime, restart_count = time.monotonic() + duration, 0, 0
    while time.monotonic() < deadline + downtime:
        start_time, node = time.monotonic(), nodes[restart_count % len(nodes)]
        if not IS_CONTROL:
            node.stop_process(signal.SIGTERM)
            node.start_process()
            downtime += time.monotonic() - start_time
            cluster.wait_until_ready()
        restart_count += 1
        assert restart_count < 200
        time.sleep(max(0, start_time + interval - time.monotonic()))
    log_event(f"{restart_count} intervals; the deadline was extended by the downtime of {downtime:.1f} s")


def run_scenario(workspace):
    variant = get_variant("wal", "retention")
    flags = ["--erase-deadline", f"{ERASE_DEADLINE}s"] if variant == "wal" else ["--retention", f"{RETENTION}s"]
    cluster = Cluster(workspace, "node", Store(workspace).get_url("cluster"), [*flags, "--shutdown-delay", "1ms"])
    cluster.initialize_nodes("--partitions", "1")
    marker = os.urandom(32)
    cluster.commit_messages("chat/1", [encode_base64(marker)], encoding="base64")
    cluster.run_command("flush")
    assert len(find_files(cluster, marker)) >= 3
    if variant == "retention":
        restart_nodes(cluster, cluster.nodes, 2.5, 2 * RETENTION)
        cluster.read_messages("missing")
        if cluster.run_command("stat", "chat/1", check=False).returncode == 0:
            return f"the session exists {2 * RETENTION} s after its last commit, with a retention of {RETENTION} s"
        return None
    cluster.run_command("delete", "chat/1")
    restart_nodes(cluster, cluster.get_nodes_by_role()[-1:], ERASE_DEADLINE / 24, ERASE_DEADLINE + 8)
    log_event(cluster.run_command("status", check=False).stdout)
    if paths := find_files(cluster, marker):
        return f"the deleted message is in {paths} after the erase deadline; status has {cluster.get_problem_codes()}"


run_script(run_scenario)
