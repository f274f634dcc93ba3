"""300 clients offer 20,000 commits/s to three nodes that run for a twentieth of the time, as under a small CPU quota.
Some commits time out with an unknown outcome, and are not refused. --control offers 200 commits/s from 3 clients."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.store import Store
from harness.workspace import IS_CONTROL, run_script

RATE, CLIENT_COUNT = (200, 3) if IS_CONTROL else (20_000, 300)


def run_scenario(workspace):
    store = Store(workspace, failure_rate=0)
    cluster = Cluster(workspace, "node", store.get_url("cluster"))
    cluster.initialize_nodes("--partitions", "1")
    nodes = cluster.get_nodes_by_role()
    command = (
        f"bench --json --endpoints {','.join(node.address for node in nodes)} --workload fleet --rate {RATE} "
        f"--clients {CLIENT_COUNT} --warmup 0s --duration 10s --request-timeout 2s --verify-share 0.001"
    )
    with ThreadPoolExecutor(1) as executor:
        bench = executor.submit(workspace.run_command, *command.split())
        end_time = time.monotonic() + 10
        while time.monotonic() < end_time:
            for signal_number, seconds in ((signal.SIGSTOP, 0.0475), (signal.SIGCONT, 0.0025)):
                for node in nodes:
                    node.process.send_signal(signal_number)
                time.sleep(seconds)
    timeout_count = json.loads(bench.result().stdout)["error_counts"].get("outcome_unknown")
    return f"{timeout_count} commits timed out" if timeout_count else None


run_script(run_scenario)
