"""An append with the caller's own commit_id is sent again after the deduplication window. --control keeps the
default window, which outlasts the script."""

import time

from harness import IS_CONTROL, Cluster, Store, run_script


def run_scenario(workspace):
    cluster = Cluster(workspace, "node", Store(workspace).get_url("cluster"))
    cluster.initialize_nodes("--partitions", "1")
    if not IS_CONTROL:
        cluster.run_command("settings", "set", "--dedup-window", "1s")
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        cluster.commit_messages("chat/1", ["message"], commit_id="turn-1")
        if (messages := cluster.read_messages("chat/1")) == ["message", "message"]:
            return f"one commit_id stored {messages}"
        assert messages == ["message"], messages
        cluster.commit_messages("chat/2", ["other"], commit_id="")
        cluster.run_command("flush")
        time.sleep(1)


run_script(run_scenario)
