"""One session of 200 MB gets five small commits per second, while export reads the bucket at 12 MB/s. The short flush
interval and erase deadline only shorten the run. --control divides the data and the commits among 100 sessions."""

import os
import pathlib
import threading
import time

from harness.scenario import send_commits, start_cluster
from harness.store import StoreProxy
from harness.workspace import IS_CONTROL, get_variant, run_script

SESSION_IDS = [f"large/{index}" for index in range(100 if IS_CONTROL else 1)]
BYTES_PER_SECOND = 12e6


def run_scenario(workspace):
    cluster = start_cluster(workspace, ["--flush-interval", "200ms", "--erase-deadline", "1m"])
    send_commits(cluster, SESSION_IDS, 100_000, 2000)

    def write_stream():
        while True:
            for session_id in SESSION_IDS:
                cluster.commit_messages(session_id, [os.urandom(40).hex()])
            time.sleep(0.2)

    threading.Thread(target=write_stream, daemon=True).start()
    cluster.run_command("flush")
    time.sleep(15)
    url = cluster.store.get_url(cluster.name, StoreProxy(cluster.store, BYTES_PER_SECOND).port)
    is_feed = get_variant("export", "feed") == "feed"
    flags = ["--cursor-file", workspace.get_path("cursor"), "--last-batch", "0"] if is_feed else []
    process = workspace.start_process("export", "export", "--store", url, *flags)
    exit_status = process.wait(600)
    output = pathlib.Path(workspace.get_path("export.log")).read_text()
    if exit_status != 0:
        return f"export of an intact bucket exits with {exit_status}: {output.splitlines()[-1]}"
    assert all(f'"{session_id}"' in output for session_id in SESSION_IDS), "the output lacks a session"


run_script(run_scenario)
