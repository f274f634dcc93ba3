"""One backup is made with a clock that is a year ahead. A second backup and the prune have a correct clock.
With --control, the first backup has one too."""

import subprocess
import time

from harness.clock import Clock
from harness.scenario import start_cluster
from harness.workspace import ENVIRONMENT, IS_CONTROL, run_script


def run_scenario(workspace):
    cluster, clock = start_cluster(workspace), Clock(workspace)
    clock.write_offset(0 if IS_CONTROL else 365 * 86400)
    backup_url = cluster.store.get_url("backups")
    arguments = ["backup", "--store", cluster.store_url, "--to", backup_url]
    cluster.commit_messages("chat/1", ["secret"])
    cluster.run_command("flush")
    subprocess.run([*clock.command, *arguments], env=ENVIRONMENT, check=True)
    assert cluster.call_api("delete", session_id="chat/1")["deleted"]
    cluster.run_command("flush")
    time.sleep(10)
    workspace.run_command(*arguments)
    result = workspace.run_command("backup", "prune", "--from", backup_url, "--keep-within", "3s", check=False)
    if result.returncode == 0 and len(cluster.store.list_keys("backups/backups/")) > 1:
        return "prune --keep-within 3s exits with 0, and keeps a backup that the store has had for over 10 s"


run_script(run_scenario)
