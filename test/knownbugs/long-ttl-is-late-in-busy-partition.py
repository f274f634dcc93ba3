"""Sessions with a TTL of 280 s share their partitions with a steady stream of commits. No node fails.
With --control, the stream ends after the first flushes."""

import pathlib
import random
import threading
import time

from harness.scenario import count_sessions_at, start_cluster
from harness.workspace import IS_CONTROL, run_script

TTL_SECONDS, MAX_DELAY_SECONDS, SESSION_COUNT = 280, 4, 5


def run_scenario(workspace):
    cluster, log_path = start_cluster(workspace), pathlib.Path(workspace.get_path("node-0.log"))
    stream_deadline = time.monotonic() + (30 if IS_CONTROL else 2 * TTL_SECONDS)

    def write_stream():
        while time.monotonic() < stream_deadline:
            cluster.commit_messages(f"stream/{random.randrange(300)}", ["delta"], ttl_ms=86_400_000)
            time.sleep(0.003)

    for _ in range(2):
        threading.Thread(target=write_stream, daemon=True).start()
    time.sleep(1)
    change_count = log_path.read_text().count("leader changed")
    for index in range(SESSION_COUNT):
        cluster.commit_messages(f"turn/{index}", ["a"], ttl_ms=TTL_SECONDS * 1000)
    late_count = count_sessions_at(cluster, "turn/", time.monotonic() + TTL_SECONDS + MAX_DELAY_SECONDS)
    assert log_path.read_text().count("leader changed") == change_count, "a new leader may have delayed the expiry"
    if late_count:
        return f"{late_count} of {SESSION_COUNT} sessions exist {MAX_DELAY_SECONDS} s after their TTL"


run_script(run_scenario)
