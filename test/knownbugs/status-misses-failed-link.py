"""The link between two nodes fails, and both are restarted up to five times. With --control, neither is restarted."""

import signal
import time

from harness.cluster import Cluster
from harness.link_proxy import ProxiedNode
from harness.scenario import SMALL_CACHES
from harness.store import Store
from harness.workspace import IS_CONTROL, run_script, send_request, wait_until

failed_link = set()


class Segment:
    """ProxiedNode drops the traffic between segments that are unequal."""

    def __ne__(self, other):
        return {self, other} == failed_link


def run_scenario(workspace):
    url, flags = Store(workspace, failure_rate=0).get_url("cluster"), [*SMALL_CACHES, "--shutdown-delay", "0s"]
    cluster = Cluster(workspace, "node", [])
    cluster.nodes = [ProxiedNode(workspace, f"node-{index}", url, flags, Segment()) for index in range(3)]
    for node in cluster.nodes:
        wait_until(lambda: send_request(node.http_port, "GET", "/readyz"), 60, f"start of {node.name}")
    cluster.initialize_nodes("--partitions", "3")
    leader_address = cluster.get_status()["controller"]["leader_address"]
    ends = [node for node in cluster.nodes if node.advertised_address != leader_address]
    failed_link.update(node.segment for node in ends)
    wait_until(cluster.get_problem_codes, 30, "a problem in the status")
    time.sleep(6)
    # The bug needs a placement of the leaders in which no follower lags.
    for _ in range(5):
        if not IS_CONTROL:
            for node in ends:
                node.stop_process(signal.SIGTERM)
            for node in ends:
                node.start_process()
        start_time = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < 15:
            if cluster.run_command("status", check=False).returncode == 0:
                return f"with a failed link, status exits with 0, {elapsed_seconds:.1f} s after the restarts"
            time.sleep(0.1)


run_script(run_scenario)
