"""A cluster with 1,000 partitions on 63 nodes is restored, and a watch of a prefix resumes. --control has 512."""

from harness.scenario import create_cluster, read_first_cursor
from harness.store import Store
from harness.workspace import BINARY, IS_CONTROL, run_script

PARTITION_COUNT = 512 if IS_CONTROL else 1000
COMMANDS = [(BINARY,)] * ((PARTITION_COUNT + 15) // 16)


def run_scenario(workspace):
    url = Store(workspace, latency_ms=1, slow_rate=0, failure_rate=0).get_url("cluster")
    original = create_cluster(workspace, "original", url, commands=COMMANDS)
    original.initialize_nodes("--partitions", str(PARTITION_COUNT))
    original.commit_messages("chat/1", ["hello"])
    original.run_command("flush")
    original.kill_nodes()
    restored = create_cluster(workspace, "restored", url, commands=COMMANDS)
    restored.initialize_nodes("--restore")
    _, cursor = read_first_cursor(restored.nodes[0], prefix="chat/")
    assert cursor, "the watch has no first page"
    if (status := read_first_cursor(restored.nodes[0], prefix="chat/", cursor=cursor)[0]) != 200:
        return f"the node answers its own cursor of {len(cursor)} characters with status {status}"


run_script(run_scenario)
