"""In the simulation of 5 nodes, 10,000 tokens offer four times the capacity. In about half of the seeds, the balancer
takes the first queues for slow nodes and moves leaderships, so up to 0.5% of the commits time out instead of being
refused. --control hides the latencies from the balancer, and permits the single timeouts that remain."""

from harness.simulation import find_failure
from harness.workspace import IS_CONTROL, run_script


def run_scenario(workspace):
    name, flags = "TestOverloadOfManyTokensAtPeakLoadKeepsGoodput", [] if IS_CONTROL else ["-known-bugs"]
    return find_failure(workspace, "calls timed out; expected only refusals", name, *flags)


run_script(run_scenario)
