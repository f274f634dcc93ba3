"""After `settings set --retention 0` has succeeded, retention must delete no session.

QCOMMIT_OLD_BINARY is the first release (73c4f65). Three nodes keep their --retention flag during the rolling upgrade, as
the changelog requires. The setting changes after two of them are upgraded; with --control, after all three.
A refusal of the change also passes.
"""

import time

from upgrade_harness import IS_CONTROL, OLD_BINARY, log_event, run_scenario, wait_until


def check_retention(cluster):
    cluster.start_nodes(binary=OLD_BINARY, node_flags=["--retention", "15s"], init_flags=["--partitions", "6"])
    upgraded_count = 3 if IS_CONTROL else 2
    for node in cluster.nodes[:upgraded_count]:
        cluster.upgrade_node(node)
    for _ in range(10):
        # The settings exist once an upgraded node leads the controller.
        if wait_until(lambda: cluster.run_command("settings").returncode == 0, 5):
            break
        cluster.upgrade_node(cluster.nodes[2], cluster.nodes[2].binary)
    result = cluster.run_command("settings", "set", "--retention", "0")
    log_event(f"settings set --retention 0: exit status {result.returncode}, {(result.stdout + result.stderr).strip()}")
    if result.returncode != 0:
        assert not IS_CONTROL
        return None
    time.sleep(5)
    session_ids = [f"chat/{index}" for index in range(60)]
    for session_id in session_ids:
        response = cluster.nodes[2].call_api("commit", session_id=session_id, messages=["hello"])
        assert response[0] == 200, response

    def count_missing_sessions():
        return sum(cluster.nodes[2].call_api("stat", session_id=session_id)[0] == 404 for session_id in session_ids)

    if wait_until(count_missing_sessions, 40, 2):
        time.sleep(5)
    status = cluster.get_status()
    log_event(f"settings: {status.get('settings')}; problems: {[problem['message'] for problem in status['problems']]}")
    if missing_count := count_missing_sessions():
        return f"{missing_count} of 60 sessions that were created after `settings set --retention 0` are deleted"


run_scenario(check_retention)
