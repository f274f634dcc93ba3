"""In the simulation of 5 nodes at 30,000 commits/s, a node is killed while one of its followers has half of its CPU.
In about 1 of 30 seeds, commits with a timeout of 2 s fail. --control omits the slow CPU."""

from harness.simulation import find_failure
from harness.workspace import IS_CONTROL, run_script


def run_scenario(workspace):
    name = "TestKillAtPeakLoadFailsNoCommit" if IS_CONTROL else "TestKillBesideSaturatedNodeAtPeakLoadRecovers"
    return find_failure(workspace, "calls failed; expected none", name, first_seed=450)


run_script(run_scenario)
