"""An export is divided into part-1.jsonl to part-12.jsonl. The first import receives part-12.jsonl, and the second one
all parts in order. Exit status 0 must mean that every message is stored. --control omits the first import."""

from harness import IS_CONTROL, Cluster, Store, log, run_script


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=1)
    url = store.get_url("cluster")
    cluster = Cluster(workspace, "node", url)
    cluster.initialize_nodes("--partitions", "1")
    for index in range(12):
        cluster.commit_messages("chat/1", [index])
    cluster.run_command("flush")
    paths = []
    for line in workspace.run_command("export", "--store", url).stdout.splitlines(keepends=True):
        paths.append(workspace.get_path(f"part-{len(paths) + 1}.jsonl"))
        with open(paths[-1], "w") as output:
            output.write(line)
    exit_statuses = []
    for arguments in ([] if IS_CONTROL else [paths[-1:]]) + [paths]:
        result = cluster.run_command("import", "--prefix", "copy/", *arguments, check=False)
        log(result.returncode, result.stdout, result.stderr)
        exit_statuses.append(result.returncode)
    message_count = len(cluster.read_session("copy/chat/1")[2])
    if exit_statuses[-1] == 0 and message_count != 12:
        return f"the imports exited with {exit_statuses}, but the session has {message_count} of 12 messages"


run_script(run_scenario)
