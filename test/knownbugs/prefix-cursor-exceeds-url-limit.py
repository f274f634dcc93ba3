"""A prefix is watched in a cluster with 600 partitions, on 38 nodes. --control has 512, a power of two."""

from harness.scenario import read_first_cursor, start_cluster
from harness.workspace import BINARY, IS_CONTROL, run_script

PARTITION_COUNT = 512 if IS_CONTROL else 600
MAX_REQUEST_LINE_SIZE = 8192  # The default of nginx and Apache


def run_scenario(workspace):
    cluster = start_cluster(workspace, partition_count=PARTITION_COUNT, commands=[(BINARY,)] * 38)
    _, cursor = read_first_cursor(cluster.nodes[0], prefix="chat/", skip_existing="true")
    if len(cursor) > MAX_REQUEST_LINE_SIZE:
        return f"the cursor has {len(cursor)} characters for {PARTITION_COUNT} partitions"


run_script(run_scenario)
