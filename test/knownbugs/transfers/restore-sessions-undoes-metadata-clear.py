"""After a backup, a commit without messages clears a session's metadata. restore-sessions must leave that session
unchanged. --control adds a message to that commit."""

from harness import IS_CONTROL, Cluster, Store, log, run_script


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=1)
    url, backup_url = store.get_url("cluster"), store.get_url("backups")
    cluster = Cluster(workspace, "node", url)
    cluster.initialize_nodes("--partitions", "1")
    cluster.commit_messages("chat/1", ["first"], metadata={"title": "private"})
    cluster.run_command("flush")
    workspace.run_command("backup", "--store", url, "--to", backup_url)
    cluster.commit_messages("chat/1", ["second"] if IS_CONTROL else [], clear_metadata=True)
    expected = cluster.read_session("chat/1")
    result = cluster.run_command(
        "backup", "restore-sessions", "--from", backup_url, "--backup", "latest", "--prefix", "chat/", check=False
    )
    log(result.returncode, result.stdout, result.stderr)
    if (actual := cluster.read_session("chat/1")) != expected:
        return f"the session is {actual}; expected it unchanged: {expected}"


run_script(run_scenario)
