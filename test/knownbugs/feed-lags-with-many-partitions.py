"""Measures how long commits take to reach export --follow, with 500 partitions on 32 nodes. --control has 32."""

import itertools
import pathlib
import threading
import time

from harness.scenario import start_cluster
from harness.workspace import BINARY, IS_CONTROL, run_script, wait_until

PARTITION_COUNT = 32 if IS_CONTROL else 500
MAX_DELAY_SECONDS = 45  # Three times the flush interval and the poll interval


def run_scenario(workspace):
    cluster = start_cluster(workspace, partition_count=PARTITION_COUNT, commands=[(BINARY,)] * 32)
    flags = ["--store", cluster.store_url, "--cursor-file", workspace.get_path("cursor"), "--last-batch", "0"]
    workspace.start_process("feed", "export", "--follow", *flags)
    output_path = pathlib.Path(workspace.get_path("feed.log"))

    def measure_delay(session_id):
        cluster.commit_messages(session_id, [1])
        commit_time = time.monotonic()
        wait_until(lambda: f'"{session_id}"' in output_path.read_text(), 300, f"the record of {session_id}")
        return time.monotonic() - commit_time

    def write_stream():
        for index in itertools.count():
            cluster.commit_messages(f"stream/{index % 2000}", [1])
            time.sleep(0.02)

    measure_delay("first")
    threading.Thread(target=write_stream, daemon=True).start()
    for index in range(8):
        if (delay := measure_delay(f"marker/{index}")) > MAX_DELAY_SECONDS:
            return f"with {PARTITION_COUNT} partitions, a commit took {delay:.0f} s to reach the feed"


run_script(run_scenario)
