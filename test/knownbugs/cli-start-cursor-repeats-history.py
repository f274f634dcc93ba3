"""qcommit watch --last-count 0 stops before its first page, and resumes after a turn was replaced.
With --control, it has printed a page."""

import json
import os

from harness.scenario import start_cluster
from harness.workspace import IS_CONTROL, run_script, wait_until

MESSAGE_COUNT = 100


def run_scenario(workspace):
    cluster, cursor_path = start_cluster(workspace), workspace.get_path("cursor")
    for index in range(MESSAGE_COUNT):
        cluster.commit_messages("chat/1", [f"message {index}"])
    arguments = ["watch", "chat/1", "--json", "--with-truncations", "--cursor-file", cursor_path]
    if IS_CONTROL:
        cluster.run_command(*arguments, "--last-count", "1", "--limit", "1")
    else:
        endpoints = cluster.get_endpoints()
        process = workspace.start_process("watch", *arguments, "--last-count", "0", "--endpoints", endpoints)
        wait_until(lambda: os.path.exists(cursor_path), 30, "creation of the cursor file")
        process.terminate()
        process.wait(30)
    cluster.commit_messages("chat/1", ["Hel", "lo"])
    cluster.commit_messages("chat/1", ["Hello"], truncate_from=MESSAGE_COUNT, close=True)
    pages = [json.loads(line) for line in cluster.run_command(*arguments).stdout.splitlines()]
    if (messages := [message for page in pages for message in page["messages"]]) != ["Hello"]:
        return f"the resumed watch printed {len(messages)} messages; expected 1"


run_script(run_scenario)
