"""Status reports a lagging voter behind a failed link. After a restart of the controller leader, it must not report
"No problems" while that link is down. --control leaves out the restart."""

import time

from link_proxy import LinkProxy, block_link
from upgrade_harness import IS_CONTROL, log_event, run_scenario, wait_until


def check_status(cluster):
    cluster.start_nodes(5, init_flags=["--partitions", "16"], configure_node=lambda _, node: LinkProxy(node))
    time.sleep(5)
    controller = cluster.get_status()["controller"]
    log_event(controller)
    block_link(*[node for node in cluster.nodes if node.address not in str(controller)])
    assert wait_until(lambda: "partition_underreplicated" in cluster.get_problem_codes(), 30), "no voter lags"
    time.sleep(5)
    if not IS_CONTROL:
        leader = cluster.find_node(controller["leader_address"])
        leader.stop_process()
        leader.start_process()
    samples, start_time = [], time.monotonic()
    while time.monotonic() < start_time + 15:
        samples.append((cluster.run_command("status").returncode, round(time.monotonic() - start_time, 1)))
        time.sleep(0.2)
    log_event(f"exit statuses and times: {samples}")
    assert "lags" in cluster.run_command("status").stdout, "the lag has ended"
    if healthy_times := [elapsed for exit_status, elapsed in samples if exit_status == 0]:
        return f"status had no problem from {healthy_times[0]} s to {healthy_times[-1]} s after the restart, while a voter lagged"


run_scenario(check_status)
