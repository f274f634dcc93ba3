"""In the simulation of 5 nodes at 30,000 commits/s, one node has half of its CPU for 8 s. In about 1 of 13 seeds, a few
commits with a timeout of 2 s fail, or the p99 is still high 8 s later. --control kills the node instead."""

from harness.simulation import find_failure
from harness.workspace import IS_CONTROL, run_script


def run_scenario(workspace):
    name = "TestKillAtPeakLoadFailsNoCommit" if IS_CONTROL else "TestSlowCPUAtPeakLoadFailsNoCommit"
    return find_failure(workspace, "calls fail", name, first_seed=50)


run_script(run_scenario)
