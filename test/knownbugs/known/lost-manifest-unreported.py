"""The newest manifest of a stopped cluster is lost, and readers report nothing.
--variant follow: it is lost between two polls of export --follow.
--variant with-index: it is lost with its flush's index file, and the data object remains.
--control deletes nothing."""

import signal
import time

from harness import IS_CONTROL, Cluster, Store, get_variant, log_event, run_script, wait_until


def run_scenario(workspace):
    variant = get_variant("follow", "with-index")
    store = Store(workspace, failure_rate=0)
    url = store.get_url("cluster")
    cluster = Cluster(workspace, "node", url)
    cluster.initialize_nodes("--partitions", "1")
    cluster.commit_messages("chat/deleted", ["deleted"])
    cluster.run_command("flush")
    earlier_keys = store.list_keys("cluster/")

    def read_feed_output():
        with open(workspace.get_path("feed.log")) as output:
            return output.read()

    if variant == "follow":
        feed = workspace.start_process(
            "feed", "export", "--store", url, "--follow", "--cursor-file", workspace.get_path("cursor")
        )
        wait_until(lambda: "chat/deleted" in read_feed_output(), 30, "first record of the feed")
        time.sleep(3)
        feed.send_signal(signal.SIGSTOP)
    cluster.run_command("delete", "chat/deleted")
    cluster.commit_messages("chat/live", ["live"])
    cluster.run_command("flush")
    cluster.kill_nodes()
    for key in set(store.list_keys("cluster/")) - set(earlier_keys):
        if not IS_CONTROL and ("/manifests/" in key or variant == "with-index" and ".index" in key):
            store.delete_object(key)

    if variant == "follow":
        feed.send_signal(signal.SIGCONT)
        log_event("verify exits with", workspace.run_command("verify", "--store", url, check=False).returncode)
        for _ in range(70):
            if feed.poll() == 1 or "chat/live" in read_feed_output():
                return None
            time.sleep(1)
        return "the feed has neither delivered the flushed commit and delete nor reported their loss"
    commands = (["verify"], ["export"], ["backup", "--to", store.get_url("backups")])
    results = {command[0]: workspace.run_command(*command, "--store", url, check=False) for command in commands}
    results["init --restore"] = Cluster(workspace, "new", url).run_command("init", "--restore", check=False)
    successful_names = [name for name, result in results.items() if result.returncode == 0]
    if "chat/deleted" in results["export"].stdout and successful_names:
        return f"{successful_names} exit with 0 on a state that has the deleted session and lacks a flushed one"


run_script(run_scenario)
