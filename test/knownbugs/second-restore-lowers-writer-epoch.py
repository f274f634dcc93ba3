"""One backup is restored several times in sequence. Each writer epoch must exceed those before it.
--control restores a new backup of each predecessor."""

from harness.cluster import Cluster
from harness.store import Store
from harness.workspace import IS_CONTROL, log_event, run_script

# Each restore draws its first version at random, so 7 restores are in ascending order once in 5,040 runs.
RESTORE_COUNT = 7


def run_scenario(workspace):
    store = Store(workspace)
    url, backup_url = store.get_url("data"), store.get_url("backups")
    cluster = Cluster(workspace, "original", url)
    cluster.initialize_nodes()
    epoch = cluster.commit_messages("turn/1", ["a"], acquire_writer=True)["writer_epoch"]
    for index in range(RESTORE_COUNT):
        if index == 0 or IS_CONTROL:
            backup_url = store.get_url(f"backups-{index}")
            cluster.run_command("flush")
            workspace.run_command("backup", "--store", url, "--to", backup_url)
        cluster.kill_nodes()
        url = store.get_url(f"restored-{index}")
        workspace.run_command("backup", "restore", "--from", backup_url, "--backup", "latest", "--to", url)
        cluster = Cluster(workspace, f"restored-{index}", url)
        cluster.initialize_nodes("--restore")
        previous_epoch, epoch = epoch, cluster.commit_messages("turn/1", [], acquire_writer=True)["writer_epoch"]
        log_event(f"restore {index + 1}: epoch {epoch}")
        if epoch <= previous_epoch:
            return f"after restore {index + 1} the session's epoch is {epoch}, below the earlier epoch {previous_epoch}"
    return None


run_script(run_scenario)
