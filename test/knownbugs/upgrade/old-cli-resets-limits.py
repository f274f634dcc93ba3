"""`settings set` must keep the settings that it does not name, also from the CLI of release 0.2.

QCOMMIT_OLD_BINARY is release 0.2 (51fb73e). All nodes run the current binary. With --control the current CLI makes
the change. A refusal of the old CLI's change also passes.
"""

import json

from upgrade_harness import IS_CONTROL, NEW_BINARY, OLD_BINARY, log_event, run_scenario


def get_limits(cluster):
    settings = json.loads(cluster.run_command("settings", "--json").stdout)
    log_event(settings)
    return int(settings["buffer_limit_bytes"]), int(settings["index_limit_bytes"])


def check_limits(cluster):
    cluster.start_nodes()
    result = cluster.run_command("settings", "set", "--buffer-limit", "400GB", "--index-limit", "550GB")
    assert result.returncode == 0, result.stderr
    expected = get_limits(cluster)
    assert all(expected)
    result = cluster.run_command(
        "settings", "set", "--dedup-window", "10m", binary=NEW_BINARY if IS_CONTROL else OLD_BINARY
    )
    log_event(f"settings set --dedup-window 10m: exit status {result.returncode}, {result.stdout + result.stderr}")
    if (actual := get_limits(cluster)) != expected:
        return f"a change of --dedup-window changed the buffer and index limits from {expected} to {actual}"


run_scenario(check_limits)
