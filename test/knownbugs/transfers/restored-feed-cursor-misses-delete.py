"""A feed's volume is rolled back to a snapshot, for which hard links stand. It must deliver every delete or fail.
Variant "stdout" has no output directory, and "same-volume" has it on that volume. --control restores nothing."""

import glob
import json
import os
import shutil
import time

from harness import IS_CONTROL, Cluster, Store, get_variant, log, run_script

VARIANT = get_variant("stdout", "same-volume")


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0, latency_ms=1)
    url, volume, session_ids = store.get_url("cluster"), workspace.get_path("volume"), set()
    os.mkdir(volume)
    cluster = Cluster(workspace, "node", url, ["--flush-interval", "500ms", "--erase-deadline", "8s"])
    cluster.initialize_nodes("--partitions", "1")

    def run_feed():
        cluster.run_command("flush")
        flags = [] if VARIANT == "stdout" else ["--output-dir", volume + "/changes"]
        result = workspace.run_command(
            "export", "--store", url, "--cursor-file", volume + "/cursor", "--resync", *flags, check=False
        )
        lines = result.stdout.splitlines()
        for path in sorted(glob.glob(volume + "/changes/*.jsonl")):
            with open(path) as batch:
                lines += batch.readlines()
            os.remove(path)
        for record in map(json.loads, lines):
            log(record["batch"], record["type"], record["session_id"])
            (session_ids.add if record["type"] == "commit" else session_ids.discard)(record["session_id"])
        return result.returncode

    cluster.commit_messages("chat/1", ["kept"])
    assert run_feed() == 0
    shutil.copytree(volume, volume + "-copy", ignore=shutil.ignore_patterns("cursor"))
    os.link(volume + "/cursor", volume + "-copy/cursor")
    cluster.commit_messages("chat/2", ["private"])
    assert run_feed() == 0
    assert "error" not in cluster.call_api("delete", session_id="chat/2")
    time.sleep(15)
    if not IS_CONTROL:
        shutil.rmtree(volume)
        os.rename(volume + "-copy", volume)
    cluster.commit_messages("chat/1", ["later"])
    if run_feed() == 0 and "chat/2" in session_ids:
        return "the feed exited with 0 and is up to date, but the consumer keeps the deleted session chat/2"


run_script(run_scenario)
