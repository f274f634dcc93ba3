"""One commit has the caller's own commit_id, and the session is deleted. With --control, the ID is generated."""

import time

from harness.cluster import generate_commit_id
from harness.scenario import read_first_cursor, start_cluster
from harness.workspace import IS_CONTROL, run_script

SESSION_ID = "patient/alice@example.com"


def run_scenario(workspace):
    cluster = start_cluster(workspace, ["--erase-deadline", "20s", "--dedup-window", "5s"])
    cluster.commit_messages(SESSION_ID, ["hello"], commit_id=generate_commit_id() if IS_CONTROL else "turn-1")
    # A cursor has the unkeyed XXH64 of the session ID, which anybody can compute.
    digest = bytes.fromhex(read_first_cursor(cluster.nodes[0], session_id=SESSION_ID)[1].split("-")[1])
    cluster.run_command("flush")
    assert cluster.call_api("delete", session_id=SESSION_ID)["deleted"]
    time.sleep(40)
    objects = {key: cluster.store.get_object(key) or b"" for key in cluster.store.list_keys("")}
    assert not any(SESSION_ID.encode() in content for content in objects.values()), "the erasure has not ended"
    if keys := [key for key, content in objects.items() if digest in content or digest[::-1] in content]:
        return f"after twice the erase deadline, the XXH64 of the deleted session's ID is in {keys}"


run_script(run_scenario)
